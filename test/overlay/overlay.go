// Package overlay builds this module's programs with a few exact edits, and leaves its files as they are.
package overlay

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

// An Edit replaces text that must occur exactly once in File, a path from the module's root. So an
// edit that no longer fits the code is an error, and never a build without it.
type Edit struct{ File, Old, New string }

// Apply returns the text of the edited files, by absolute path.
func Apply(edits []Edit) (map[string]string, error) {
	root, err := moduleRoot()
	if err != nil {
		return nil, err
	}
	files := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, e.File)
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		if n := strings.Count(files[path], e.Old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once; update the edit", e.File, e.Old, n)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files, nil
}

// Write saves the edited files in dir, and returns the file to give to the go command's -overlay.
func Write(dir string, edits []Edit) (overlay string, err error) {
	files, err := Apply(edits)
	if err != nil {
		return "", err
	}
	return Save(dir, files)
}

// Save is [Write] for whole files, by absolute path. They may be new ones.
func Save(dir string, files map[string]string) (overlay string, err error) {
	replace := map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay = filepath.Join(dir, "overlay.json")
	data, err := json.Marshal(map[string]any{"Replace": replace})
	return overlay, errors.Join(err, os.WriteFile(overlay, data, 0o600))
}

// Build builds cmd/<program> with the edits. All that it writes is in dir.
func Build(program, dir string, edits []Edit) (binary string, err error) {
	overlay, err := Write(dir, edits)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, program)
	// Without a debugger's tables a build takes a fifth less. Stack traces do not need them.
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-gcflags=intentledger/...=-dwarf=false",
		"-overlay", overlay, "-o", binary, "intentledger/cmd/"+program)
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", program, err, out)
	}
	return binary, nil
}

var moduleRoot = sync.OnceValues(func() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "intentledger").Output()
	if err != nil {
		return "", fmt.Errorf("find the module, which must hold the working directory: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
})
