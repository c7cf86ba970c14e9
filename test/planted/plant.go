package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"intentledger/test/overlay"
)

// chosenBug is the environment variable that wakes one bug, by its name.
const chosenBug = "PLANTED_BUG"

// plantedNames are added to each package that has a bug. A bug cannot add a field, so it keeps what it needs in plantedMemory.
const plantedNames = `
import ("os"; "sync")
var plantedBug = os.Getenv("` + chosenBug + `")
var plantedMemory sync.Map
`

// A site is one function, and the other bodies that bugs give it.
type site struct {
	declaration
	bugsByBody map[string][]string
}

// A declaration is a piece of a file. Only a function has a body.
type declaration struct {
	head, results, body string
	bodyAt              int
}

// plant returns source files that hold all the bugs, by absolute path. So one build serves every hunt.
// A function that a bug edits begins with
//
//	switch plantedBug { case "an old disk voting": return func() bool { the edited body }() }
func plant(all []bug) (map[string]string, error) {
	sites := map[string]map[int]*site{}
	for _, b := range all {
		edited, err := overlay.Apply(b.overlay())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", b.name, err)
		}
		for path, source := range edited {
			if sites[path] == nil {
				sites[path] = map[int]*site{}
			}
			if err := noteSites(sites[path], b.name, path, source); err != nil {
				return nil, fmt.Errorf("%s: %w", b.name, err)
			}
		}
	}
	files := map[string]string{}
	for path, inFile := range sites {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, at := range slices.Backward(slices.Sorted(maps.Keys(inFile))) {
			source = slices.Insert(source, at+len("{"), []byte(inFile[at].detour())...)
		}
		files[path] = string(source)
		folder := filepath.Dir(path)
		files[filepath.Join(folder, "planted_bug.go")] = "package " + filepath.Base(folder) + plantedNames
	}
	return files, nil
}

// noteSites adds the functions in which an edited file differs from the one at path.
func noteSites(sites map[int]*site, bugName, path, edited string) error {
	source, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	before, err := declarations(path, string(source))
	if err != nil {
		return err
	}
	after, err := declarations(path, edited)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(before, after, func(a, b declaration) bool { return a.head == b.head }) {
		return fmt.Errorf("%s: an edit must lie in the body of a function", path)
	}
	for i, d := range before {
		if body := after[i].body; body != d.body {
			if sites[d.bodyAt] == nil {
				sites[d.bodyAt] = &site{d, map[string][]string{}}
			}
			bugs := sites[d.bodyAt].bugsByBody
			bugs[body] = append(bugs[body], strconv.Quote(bugName))
		}
	}
	return nil
}

func declarations(path, source string) ([]declaration, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	text := func(from, to token.Pos) string { return source[from-file.FileStart : to-file.FileStart] }
	var all []declaration
	for _, d := range file.Decls {
		f, ok := d.(*ast.FuncDecl)
		if !ok || f.Body == nil {
			all = append(all, declaration{head: text(d.Pos(), d.End())})
			continue
		}
		all = append(all, declaration{
			head: text(f.Pos(), f.Body.Pos()), results: strings.TrimSpace(text(f.Type.Params.End(), f.Body.Pos())),
			body: text(f.Body.Pos(), f.End()), bodyAt: int(f.Body.Pos() - file.FileStart),
		})
	}
	return all, nil
}

// detour returns the statement that runs the chosen bug's body in place of the function's own.
func (s *site) detour() string {
	form := "case %s: return func() %s %s()\n"
	if s.results == "" {
		form = "case %s: func() %s %s(); return\n"
	}
	var cases strings.Builder
	for _, body := range slices.Sorted(maps.Keys(s.bugsByBody)) {
		fmt.Fprintf(&cases, form, strings.Join(s.bugsByBody[body], ", "), s.results, body)
	}
	return "\nswitch plantedBug {\n" + cases.String() + "}\n"
}
