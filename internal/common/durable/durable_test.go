package durable

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// watchSyncs has see called before each sync.
func watchSyncs(t *testing.T, see func(path string)) {
	real := sync
	t.Cleanup(func() { sync = real })
	sync = func(f *os.File) error {
		see(f.Name())
		return real(f)
	}
}

func TestMakeDirSyncsEveryFolderAboveAlsoThroughALink(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(top, link); err != nil {
		t.Fatal(err)
	}
	for _, run := range []string{"first", "second"} {
		var synced []string
		watchSyncs(t, func(path string) { synced = append(synced, path) })
		if err := MakeDir(filepath.Join(link, "a", "b")); err != nil {
			t.Fatal(err)
		}
		for _, want := range []string{filepath.Join(top, "a"), top, filepath.Dir(top)} {
			if !slices.Contains(synced, want) {
				t.Errorf("the %s run synced %v, and not %s", run, synced, want)
			}
		}
	}
}

func TestWriteFileSyncsTheBytesAndThenTheName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("old"), 0o644); err != nil {
		t.Fatal(err)
	}
	var steps []string
	watchSyncs(t, func(synced string) {
		shown, _ := os.ReadFile(path)
		held, _ := os.ReadFile(synced) // Nothing, for a folder.
		steps = append(steps, synced, string(held), string(shown))
	})
	if err := WriteFile(path, []byte("new"), 0o600); err != nil {
		t.Fatal(err)
	}
	if want := []string{path + TemporarySuffix, "new", "old", filepath.Dir(path), "", "new"}; !slices.Equal(steps, want) {
		t.Fatalf("got %q, want %q", steps, want)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatal(info, err)
	}
}
