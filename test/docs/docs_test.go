// Package docs checks the repository's Markdown against its files.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")

	fenced      = regexp.MustCompile("(?ms)^```.*?^```")
	inline      = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // With a colon it leads elsewhere.
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func glob(patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		found, _ := fs.Glob(repository, pattern)
		paths = append(paths, found...)
	}
	return paths
}

// prose returns a page without its blocks of code.
func prose(t *testing.T, page string) string {
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	return fenced.ReplaceAllString(string(text), "")
}

// anchors names a page's headings as GitHub does.
func anchors(text string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}

func TestEveryLinkAndAnchorResolves(t *testing.T) {
	links := 0
	for _, page := range glob("*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md", "journal/bugs/open/*.md", "workloads/*.md", "sdk/*/*.md", "test/*/*.md", "examples/*/*.md") {
		for _, match := range link.FindAllStringSubmatch(inline.ReplaceAllString(prose(t, page), ""), -1) {
			links++
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", page, match[1], err)
			} else if anchor != "" && !slices.Contains(anchors(prose(t, target)), anchor) {
				t.Errorf("%s links to %s, which is no heading", page, match[1])
			}
		}
	}
	if links == 0 {
		t.Error("no link was found")
	}
}

func TestTheReadmeLinksToEveryPage(t *testing.T) {
	readme := prose(t, "README.md")
	for _, page := range glob("docs/*.md") {
		if !strings.Contains(readme, "]("+page) {
			t.Errorf("README.md has no link to %s", page)
		}
	}
}

func TestTheJournalsIndexLinksToEveryEntry(t *testing.T) {
	index := prose(t, "journal/README.md")
	for _, page := range glob("journal/[a-z]*.md") {
		if !strings.Contains(index, "]("+path.Base(page)+")") {
			t.Errorf("journal/README.md has no link to %s", page)
		}
	}
}

func TestTheArchitectureMatchesTheFolders(t *testing.T) {
	page := prose(t, "docs/architecture.md")
	folders := glob("internal/*/*", "test/*")
	for _, folder := range folders {
		if info, err := fs.Stat(repository, folder); err == nil && info.IsDir() && !strings.Contains(page, "`"+folder+"`") {
			t.Errorf("docs/architecture.md leaves out %s", folder)
		}
	}
	for _, match := range regexp.MustCompile("`((?:internal/[a-z]+|test)/[a-z0-9]+)`").FindAllStringSubmatch(page, -1) {
		if !slices.Contains(folders, match[1]) {
			t.Errorf("docs/architecture.md names %s, which does not exist", match[1])
		}
	}
}
