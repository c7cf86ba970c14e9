package storage_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/internal/server/storage"
)

// usedDir returns a closed folder with one entry and some records.
func usedDir(t *testing.T, data string) string {
	dir := realDir(t)
	use(t, dir, data)
	return dir
}

func use(t *testing.T, dir, data string) {
	d := openReal(t, dir)
	write(t, d, data)
	fill(t, d.State.Group(1))
	must(t, d.Close())
}

// tree returns the contents of every file under dir.
func tree(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		b, err := os.ReadFile(filepath.Join(dir, path))
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A store that has just opened deletes its obsolete files meanwhile.
		}
		files[path] = string(b)
		return err
	}))
	return files
}

func wantRefused(t *testing.T, dir, because string) {
	t.Helper()
	before := tree(t, dir)
	_, err := storage.Open(dir, dir)
	for _, err := range []error{err, storage.Discard(dir)} {
		if err == nil || errors.Is(err, storage.ErrDamaged) || !strings.Contains(err.Error(), dir) || !strings.Contains(err.Error(), because) {
			t.Errorf("got %v, want an error that names the folder and says %q", err, because)
		}
	}
	same(t, tree(t, dir), before)
}

func TestAFolderInUseIsRefused(t *testing.T) {
	dir := realDir(t)
	d := openReal(t, dir)
	wantRefused(t, dir, "in use")
	must(t, d.Close())
	must(t, openReal(t, dir).Close())
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := usedDir(t, "a")
	must(t, os.Rename(filepath.Join(dir, "intentledger-format-2"), filepath.Join(dir, "intentledger-format-4")))
	wantRefused(t, dir, "format 4")
}

func TestAFolderOfFormat1HasBothMarkersUntilItIsMigrated(t *testing.T) {
	dir := usedDir(t, "a")
	must(t, os.Rename(filepath.Join(dir, "intentledger-format-2"), filepath.Join(dir, "intentledger-format-1")))
	for open, wantMarkers := range []int{2, 2, 1} {
		d := openReal(t, dir)
		markers, err := filepath.Glob(filepath.Join(dir, "intentledger-format-*"))
		must(t, err)
		same(t, []any{len(markers), d.HasFormat1()}, []any{wantMarkers, wantMarkers == 2})
		if open == 1 {
			must(t, d.ForgetFormat1())
		}
		must(t, d.Close())
	}
}

func TestAFolderThatIsNotOursIsRefused(t *testing.T) {
	dir := realDir(t)
	must(t, os.MkdirAll(filepath.Join(dir, "log"), 0o755))
	must(t, os.WriteFile(filepath.Join(dir, "log", "0000000001.log"), []byte("mine"), 0o644))
	wantRefused(t, dir, "not an intentledger data folder")
}

func TestAFreshVolumeIsTakenAndMadePrivateAndStaysSmall(t *testing.T) {
	dir := realDir(t)
	must(t, os.MkdirAll(filepath.Join(dir, "lost+found"), 0o755))
	d, err := storage.Open(dir, dir)
	must(t, err)
	write(t, d, "a")
	must(t, errors.Join(d.Close(), storage.Discard(dir)))
	for _, sub := range []string{".", "log", "state", "damaged", "damaged/1", "damaged/1/log", "damaged/1/state"} {
		info, err := os.Stat(filepath.Join(dir, sub))
		must(t, err)
		same(t, info.Mode().Perm(), fs.FileMode(0o700))
	}
	size := 0
	for _, contents := range tree(t, dir) {
		size += len(contents)
	}
	if size > 1<<20 {
		t.Errorf("the folder holds %d bytes", size)
	}
}

func TestAMissingOrForeignHalfIsDamage(t *testing.T) {
	other := usedDir(t, "a")
	for _, half := range []string{"log", "state"} {
		dir := usedDir(t, "a")
		must(t, os.RemoveAll(filepath.Join(dir, half)))
		for range 2 {
			d, err := storage.Open(dir, dir)
			if half == "state" {
				wantError(t, err, storage.ErrDamaged)
				continue
			}
			// A state without its log is kept, as an old disk.
			must(t, err)
			same(t, []any{d.Log.Witnessed(), d.Log.LostRecords(), len(d.Log.Damage()), d.State.Groups()}, []any{false, true, 1, []uint32{1}})
			must(t, d.Close())
		}
		must(t, os.RemoveAll(filepath.Join(dir, half)))
		must(t, os.CopyFS(filepath.Join(dir, half), os.DirFS(filepath.Join(other, half))))
		_, err := storage.Open(dir, dir)
		wantError(t, err, storage.ErrDamaged)
	}
}

func TestDiscardKeepsEveryCopyAndEveryForeignFile(t *testing.T) {
	dir := usedDir(t, "first")
	must(t, storage.Discard(dir))
	foreign := map[string]string{}
	for _, path := range []string{"notes", "log/node.log", "state/backup.tar", "damaged/report", "damaged/1/log/why.txt"} {
		foreign[path] = "not ours"
		must(t, os.WriteFile(filepath.Join(dir, path), []byte("not ours"), 0o600))
	}
	use(t, dir, "second")
	want := map[string]string{}
	for path, contents := range tree(t, dir) {
		switch {
		case foreign[path] != "" || !strings.Contains(path, "/") || strings.HasPrefix(path, "damaged/"):
			want[path] = contents
		default:
			want["damaged/2/"+path] = contents
		}
	}
	must(t, storage.Discard(dir))
	same(t, tree(t, dir), want)

	d := openReal(t, dir)
	if len(d.Log.Groups())+len(d.State.Groups()) > 0 || d.Log.Witnessed() {
		t.Error("the folder is not as new")
	}
	same(t, d.Kept(), storage.Kept{SetAside: true})
	must(t, errors.Join(d.DeleteKept(), d.Close()))
	same(t, tree(t, filepath.Join(dir, "damaged")), map[string]string{"report": "not ours", "1/log/why.txt": "not ours"})
}
