package naming

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestNamesNeverChangeWithNewerTables runs TestNamesNeverChange in a module whose copy of x/text uses
// the newest Unicode tables that it ships. The library itself keeps those for a later Go.
func TestNamesNeverChangeWithNewerTables(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	library, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "golang.org/x/text").Output()
	must(err)
	module := t.TempDir()
	for _, dir := range []string{"cases", "internal", "language", "transform", "unicode"} {
		source := filepath.Join(strings.TrimSpace(string(library)), dir)
		must(os.CopyFS(filepath.Join(module, "text", dir), os.DirFS(source)))
	}
	for _, dir := range []string{"cases", "unicode/norm", "unicode/rangetable"} {
		tables, err := filepath.Glob(filepath.Join(module, "text", dir, "tables[1-9][0-9].*[0-9].go"))
		must(err)
		newest := tables[len(tables)-1]
		source, err := os.ReadFile(newest)
		must(err)
		for _, table := range tables {
			must(os.Remove(table))
		}
		must(os.WriteFile(newest, regexp.MustCompile(`(?m)^//go:build .*$`).ReplaceAll(source, nil), 0o600))
	}
	files := map[string]string{
		"go.mod":      "module names\ngo 1.26\nrequire golang.org/x/text v0.0.0\nreplace golang.org/x/text => ./text\n",
		"text/go.mod": "module golang.org/x/text\ngo 1.26\n",
	}
	for _, name := range []string{"normalize.go", "normalize_digest_test.go"} {
		source, err := os.ReadFile(name)
		must(err)
		files[name] = string(source)
	}
	for name, text := range files {
		must(os.WriteFile(filepath.Join(module, name), []byte(text), 0o600))
	}

	test := exec.Command("go", "test", "-trimpath", "-v", ".")
	test.Dir = module
	out, err := test.CombinedOutput()
	t.Logf("%s", out)
	must(err)
	if !regexp.MustCompile(`would change [1-9]\d* more`).Match(out) {
		t.Error("the tables were no newer, so nothing was shown")
	}
}
