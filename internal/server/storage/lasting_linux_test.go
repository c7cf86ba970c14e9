package storage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/internal/server/storage"
)

// rebooted is a real folder with a lasting witness, which has had one write.
type rebooted struct {
	t       *testing.T
	dir     string
	options storage.Options
	witness string
}

func newRebooted(t *testing.T) *rebooted {
	elsewhere, err := os.MkdirTemp("/dev/shm", "witness")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(elsewhere)) })
	r := &rebooted{t: t, dir: realDir(t), options: tiny}
	r.options.WitnessDir = elsewhere
	d := r.open()
	write(t, d, "a")
	must(t, d.Close())
	files, _ := filepath.Glob(elsewhere + "/*")
	r.witness = files[0]
	return r
}

func (r *rebooted) open() *storage.Disk {
	must(r.t, storage.ForgetWitness(r.dir))
	d, err := r.options.Open(r.dir, r.dir)
	must(r.t, err)
	return d
}

func TestOnlyTheWitnessFileThatTheNodeWroteIsBelieved(t *testing.T) {
	for what, each := range map[string]struct {
		change func(path string, content []byte) error
		want   verdict
	}{
		"untouched":        {func(string, []byte) error { return nil }, proved},
		"removed":          {func(path string, _ []byte) error { return os.Remove(path) }, unproved},
		"cut short":        {func(path string, _ []byte) error { return os.Truncate(path, 20) }, unproved},
		"one slot damaged": {func(path string, b []byte) error { b[25]++; return os.WriteFile(path, b, 0o600) }, unproved},
		"the other zeroed": {func(path string, b []byte) error { clear(b[4096:]); return os.WriteFile(path, b, 0o600) }, unproved},
	} {
		r := newRebooted(t)
		content, err := os.ReadFile(r.witness)
		must(t, err)
		must(t, each.change(r.witness, content))
		wantVerdict(t, r.open(), each.want, what)
	}
}

func TestAFolderThatIsCopiedBackWithItsLastingWitnessIsNotProved(t *testing.T) {
	r := newRebooted(t)
	must(t, os.CopyFS(r.dir+"-copy", os.DirFS(r.dir)))
	stamp, err := os.ReadFile(r.witness)
	must(t, err)
	d := r.open()
	write(t, d, "b")
	must(t, d.Close())

	must(t, os.RemoveAll(r.dir))
	must(t, os.CopyFS(r.dir, os.DirFS(r.dir+"-copy")))
	must(t, os.WriteFile(r.witness, stamp, 0o600))
	d = r.open()
	if !d.Log.Copied() {
		must(t, d.Close())
		t.Skip("this file system keeps no birth times")
	}
	wantVerdict(t, d, unproved, "the copy")
}

func TestAWitnessFolderThatCouldProveNothingIsRefused(t *testing.T) {
	r := newRebooted(t)
	running := r.open()
	defer func() { must(t, running.Close()) }()
	for dir, want := range map[string]string{
		t.TempDir(): "choose another disk", r.witness + "-unmounted": "no such file", r.options.WitnessDir: "another process",
	} {
		_, err := storage.Options{WitnessDir: dir}.Open(realDir(t), r.dir)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", dir, err, want)
		}
	}
}
