package durable

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestNoOtherPackageOfTheProductMakesLastingFilesByItself(t *testing.T) {
	unsynced := regexp.MustCompile(`\bos\.(WriteFile|Create|Rename|Mkdir|MkdirAll)\(`)
	root := os.DirFS("../../..")
	for _, top := range []string{"cmd/intentledger", "client", "internal/common", "internal/server", "internal/tools"} {
		err := fs.WalkDir(root, top, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && slices.Contains([]string{"durable", "clustertest", "testdata"}, entry.Name()) {
				return fs.SkipDir
			}
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			if call := unsynced.Find(source); call != nil {
				t.Errorf("%s calls %s), which syncs nothing; use package durable", path, call)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
