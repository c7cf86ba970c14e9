package storage_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
)

// The tests here run the real folder code and Pebble on faulty files.

// crashes records what a power cut would leave before each change to a file system. Most changes
// leave what an earlier one left, and each outcome is kept once.
type crashes struct {
	mem   *vfs.MemFS
	mu    sync.Mutex
	stage int // How many stages of the test have returned.
	left  []crash
	seen  map[crashKey]bool
}

// A crashKey is the same for two crashes only if they leave the same names and bytes in one stage.
type crashKey struct {
	files [sha256.Size]byte
	stage int
}

func newCrashes() *crashes {
	return &crashes{mem: vfs.NewCrashableMem(), seen: map[crashKey]bool{}}
}

type crash struct {
	fs    *vfs.MemFS
	stage int
}

func (c *crashes) watch(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		c.record(0)
	}
	return nil
}

func (c *crashes) record(stages int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stage += stages
	// Nothing unsynced survives, or all of it does, as after a kill.
	for _, percent := range []int{0, 100} {
		fs := c.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: newRand(1)})
		sum := sha256.New()
		if err := dump(sum, fs, "/"); err != nil {
			panic(err)
		}
		if key := (crashKey{[sha256.Size]byte(sum.Sum(nil)), c.stage}); !c.seen[key] {
			c.seen[key] = true
			c.left = append(c.left, crash{fs, c.stage})
		}
	}
}

// dump writes out every name and byte at or under a path.
func dump(w io.Writer, fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	fmt.Fprintln(w, path, info.IsDir(), info.Size())
	if !info.IsDir() {
		file, err := fs.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(w, file)
		return errors.Join(err, file.Close())
	}
	names, err := fs.List(path)
	slices.Sort(names)
	for _, name := range names {
		err = errors.Join(err, dump(w, fs, fs.PathJoin(path, name)))
	}
	return err
}

func TestACrashAtEveryStepOfAFoldersLife(t *testing.T) {
	t.Parallel()
	pages := func() [][]byte {
		d, err := storage.OpenOn(vfs.NewMem(), "/data", tiny)
		must(t, err)
		defer func() { must(t, d.Close()) }()
		fill(t, d.State.Group(1))
		return exportPages(t, d.State.Group(1), 4000)
	}()
	c := newCrashes()
	fs := errorfs.Wrap(c.mem, errorfs.InjectorFunc(c.watch))
	var d *storage.Disk
	open := func() (err error) { d, err = storage.OpenOn(fs, "/data", tiny); return err }
	stages := []struct {
		do    func() error
		after string
	}{
		{open, "0 entries, 0 records"},
		{func() error { write(t, d, strings.Repeat("a", 600)); return nil }, "1 entries, 0 records"},
		{func() error { write(t, d, "b"); return nil }, "2 entries, 0 records"},
		{func() error { return errors.Join(put(d.State.Group(1), 1, "a", "b"), d.State.Flush()) }, "2 entries, 1 records"},
		{func() error { return install(d.State.Group(1), pages, mark(7)) }, "2 entries, 23 records"},
		{func() error { return errors.Join(d.Close(), open(), d.Close()) }, "2 entries, 23 records"},
		{func() error { return storage.DiscardOn(fs, "/data") }, "0 entries, 0 records"},
	}
	for _, s := range stages {
		must(t, s.do())
		c.record(1)
	}
	for _, crash := range c.left {
		d, err := storage.OpenOn(crash.fs, "/data", tiny)
		if err != nil {
			t.Fatalf("in stage %d: %v", crash.stage, err)
		}
		got := fmt.Sprintf("%d entries, %d records", len(payloads(d)), len(records(d.State.Group(1))))
		if got != stages[max(crash.stage-1, 0)].after && got != stages[min(crash.stage, len(stages)-1)].after {
			t.Fatalf("in stage %d: %s", crash.stage, got)
		}
		must(t, d.Close())
	}
}

func TestAFullDiskIsAnErrorAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"log/", ".sst", ".blob", "MANIFEST", ".sst.parity", ".blob.parity"} {
		t.Run(files, func(t *testing.T) {
			var full atomic.Bool
			mem := vfs.NewCrashableMem()
			d, err := storage.OpenOn(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.Contains(op.Path, files) {
					return syscall.ENOSPC
				}
				return nil
			})), "/data", tiny)
			must(t, err)
			write(t, d, "kept")
			want := fill(t, d.State.Group(1))
			must(t, d.State.Flush())

			full.Store(true)
			for i := 0; err == nil && i < 100; i++ {
				d.Log.Group(2).SetStanding(make([]byte, 100))
				err = errors.Join(syncLog(d.Log), put(d.State.Group(2), 1, "a", strings.Repeat("x", 5000)), d.State.Flush())
			}
			if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrDamaged) {
				t.Fatalf("got %v, want a full disk", err)
			}
			left := mem.CrashClone(vfs.CrashCloneCfg{})
			_ = d.Close() // It must return.

			d, err = storage.OpenOn(left, "/data", tiny)
			must(t, err)
			same(t, payloads(d), []string{"kept"})
			same(t, records(d.State.Group(1)), want)
			must(t, d.Close())
		})
	}
}

// filledFolder has a closed /data, with the entry "kept" and these records in group 1.
func filledFolder(t *testing.T) (*vfs.MemFS, map[string]string) {
	mem := vfs.NewCrashableMem()
	d, err := storage.OpenOn(mem, "/data", tiny)
	must(t, err)
	write(t, d, "kept")
	want := fill(t, d.State.Group(1))
	must(t, d.Close())
	return mem, want
}

func TestAnIOErrorAtOpenIsNotDamage(t *testing.T) {
	t.Parallel()
	mem, want := filledFolder(t)

	for step := int32(0); ; step++ {
		fs := mem.CrashClone(vfs.CrashCloneCfg{})
		var steps atomic.Int32
		d, err := storage.OpenOn(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if steps.Add(1) == step+1 {
				return syscall.EMFILE
			}
			return nil
		})), "/data", tiny)
		reached := steps.Load() > step
		if errors.Is(err, storage.ErrDamaged) {
			t.Fatalf("step %d: %v", step, err)
		} else if err == nil {
			_ = d.Close()
		}
		d, err = storage.OpenOn(fs.CrashClone(vfs.CrashCloneCfg{}), "/data", tiny)
		must(t, err)
		same(t, records(d.State.Group(1)), want)
		must(t, d.Close())
		if !reached {
			break
		}
	}
}

func TestDamageThatACompactionFindsFailsTheNextWrite(t *testing.T) {
	t.Parallel()
	dir := usedDir(t, "a")
	d := openReal(t, dir)
	must(t, errors.Join(put(d.State.Group(1), 8, "key1", "find me"), d.State.Flush()))
	for name, contents := range tree(t, dir) {
		if strings.HasSuffix(name, ".sst") && strings.Contains(contents, "find me") {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.Replace(contents, "find me", "find it", 1)), 0o600))
		}
	}
	var err error
	for i := 0; err == nil && i < 500; i++ {
		err = errors.Join(put(d.State.Group(1), 9, "key1", "x"), d.State.Flush())
	}
	wantError(t, err, storage.ErrDamaged)
	_ = d.Close()
	d = openReal(t, dir)
	same(t, []int{len(d.Damage()), d.State.Holes()}, []int{1, 0})
	must(t, errors.Join(d.CompactAll(), d.Close()))
}
