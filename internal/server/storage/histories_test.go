package storage_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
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

// smallFiles makes a few chunks fill a history file.
var smallFiles = storage.Options{Retention: 1500, SegmentSize: 500, HistoryFileSize: 24 << 10}

func taskPrefix(task int) string {
	name := fmt.Sprint("task-", task)
	return fmt.Sprintf("T%08x\x02ns%c%s", uint32(task*2654435761), len(name), name)
}

func chunkKey(task, offset int) string { return fmt.Sprintf("%sh%08d", taskPrefix(task), offset) }

const tombstone = "\xffclosed"

// A shop writes tasks to a group as a partition does, and knows what the group must hold.
type shop struct {
	rng    *rand.Rand
	want   map[string]string
	chunks map[int]int // Of each task that has no tombstone.
	tasks  int
	index  uint64
}

func newShop(seed int) *shop {
	return &shop{rng: newRand(seed), want: map[string]string{}, chunks: map[int]int{}}
}

// Each payload names its task, so that a search of the files shows whose are left.
var payloadText = regexp.MustCompile(`<of \d+>`)

func payloadOf(task int) string { return fmt.Sprintf("<of %d>", task) }

// checkpoint adds chunks to new and old tasks, and makes tombstones of some.
func (s *shop) checkpoint(g *storage.GroupState, chunks, tombstones int) error {
	b := g.NewBatch()
	set := func(key, value string) { b.Put([]byte(key), []byte(value)); s.want[key] = value }
	for range tombstones {
		if task := s.rng.IntN(s.tasks + 1); s.chunks[task] > 0 {
			prefix := taskPrefix(task)
			b.Erase([]byte(prefix), []byte(prefix+"\xff"))
			maps.DeleteFunc(s.want, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
			delete(s.chunks, task)
			set(chunkKey(task, 0), tombstone)
		}
	}
	for range chunks {
		task := s.rng.IntN(s.tasks + 1)
		if s.chunks[task] == 0 || s.rng.IntN(2) == 0 {
			s.tasks++
			task = s.tasks
		}
		size := []int{5, 100, 100, 400, 400, 6000}[s.rng.IntN(6)]
		set(chunkKey(task, s.chunks[task]), payloadOf(task)+string(randomBytes(s.rng, size)))
		if s.chunks[task]++; s.chunks[task] > 3 { // A big task has other records too, which change.
			set(taskPrefix(task)+"z", fmt.Sprint(payloadOf(task), s.index))
		}
	}
	s.index++
	b.Reaches(s.index)
	return g.Write(b, mark(s.index))
}

// wantErased fails if any file has a payload of a task that has a tombstone.
func (s *shop) wantErased(t *testing.T, fs vfs.FS, dir string) {
	t.Helper()
	live := map[string]bool{}
	for _, value := range s.want {
		live[payloadText.FindString(value)] = true
	}
	names, err := fs.List(filepath.Join(dir, "state"))
	must(t, err)
	for _, name := range names {
		file, err := fs.Open(filepath.Join(dir, "state", name))
		if err != nil {
			continue // A compaction has removed it.
		}
		data, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		for _, payload := range payloadText.FindAll(data, -1) {
			if !live[string(payload)] {
				t.Fatalf("%s still holds %s", name, payload)
			}
		}
	}
}

func openWithFiles(t testing.TB, fs vfs.FS, dir string) *storage.Disk {
	t.Helper()
	d, err := storage.OpenOn(fs, dir, smallFiles)
	must(t, err)
	must(t, d.State.UseHistoryFiles())
	return d
}

func historyFiles(t *testing.T, dir string) map[string]string {
	files := tree(t, filepath.Join(dir, "state"))
	maps.DeleteFunc(files, func(name, _ string) bool {
		return !strings.HasPrefix(name, "history-") || !strings.HasSuffix(name, ".blob")
	})
	return files
}

func TestChunksReadBackThroughErasuresRestartsAndCopies(t *testing.T) {
	t.Parallel()
	for seed := range 12 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, fs := newShop(seed), vfs.NewCrashableMem()
			d, err := storage.OpenOn(fs, "/data", smallFiles)
			must(t, err)
			for range seed % 3 * 5 { // In format 2.
				must(t, s.checkpoint(d.State.Group(1), 20, 3))
			}
			must(t, d.State.UseHistoryFiles())
			for range 60 {
				g := d.State.Group(1)
				must(t, s.checkpoint(g, s.rng.IntN(30), s.rng.IntN(12)))
				switch s.rng.IntN(10) {
				case 0, 1:
					settleErasure(t, d)
					s.wantErased(t, fs, "/data")
				case 2: // A kill keeps the files' ends, but not the pointers to them.
					must(t, d.State.Flush())
					must(t, put(g, s.index, chunkKey(s.tasks+1, 0), payloadOf(s.tasks+1)))
					left := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: s.rng})
					must(t, d.Close())
					fs, d = left, openWithFiles(t, left, "/data")
				case 3: // The sender goes on erasing while it is copied.
					other, export, frozen := vfs.NewCrashableMem(), g.Export(), *s
					frozen.want, frozen.chunks = maps.Clone(s.want), maps.Clone(s.chunks)
					to, err := storage.OpenOn(other, "/data", smallFiles)
					must(t, err)
					im := to.State.Group(1).Import()
					for cursor, first := []byte(nil), true; first || len(cursor) > 0; first = false {
						var page []byte
						page, cursor, err = export.Page(cursor, 5000)
						must(t, errors.Join(err, im.Add(page)))
						if s.rng.IntN(40) == 0 {
							erased := d.State.Erasure.Begin(0)
							must(t, errors.Join(s.checkpoint(g, 5, 20), storage.RewriteHistories(d)))
							same(t, erased(), false)
						}
					}
					must(t, errors.Join(im.Install(export.Mark()), export.Close(), d.Close()))
					fs, d, *s = other, to, frozen
				}
				same(t, maps.Equal(records(d.State.Group(1)), s.want), true)
			}
			for key, value := range s.want {
				same(t, string(d.State.Group(1).Get([]byte(key))), value)
			}
			_, err = scrubState(d)
			must(t, errors.Join(err, errors.Join(d.Damage()...), d.Close()))
		})
	}
}

func TestErasingASmallTaskRewritesOnlyItsFiles(t *testing.T) {
	t.Parallel()
	dir, s := realDir(t), newShop(1)
	d := openWithFiles(t, vfs.Default, dir)
	g := d.State.Group(1)
	for round := range 40 {
		if must(t, s.checkpoint(g, 20, 0)); round == 20 {
			must(t, put(g, s.index, chunkKey(0, 0), "passport"))
		}
	}
	must(t, errors.Join(d.State.Flush(), d.CompactAll(), d.Close()))
	d = openWithFiles(t, vfs.Default, dir)
	g = d.State.Group(1)
	before := tree(t, filepath.Join(dir, "state"))
	must(t, erase(g, taskPrefix(0)))
	settleErasure(t, d)
	after, rewritten := tree(t, filepath.Join(dir, "state")), 0
	for name, contents := range before {
		if len(contents) > 20<<10 && !strings.HasSuffix(name, ".parity") && !strings.HasPrefix(name, "MANIFEST") && after[name] != contents {
			t.Log(name, "was rewritten")
			rewritten++
		}
	}
	same(t, []any{rewritten, filesWith(t, dir, "passport"), maps.Equal(records(g), s.want)}, []any{1, []string(nil), true})
	must(t, d.Close())
}

func TestASnapshotHoldsUpOnlyTheErasureOfWhatItShows(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openWithFiles(t, vfs.Default, dir)
	g := d.State.Group(1)
	must(t, errors.Join(put(g, 1, chunkKey(1, 0), "passport", chunkKey(2, 0), "visa"), erase(g, taskPrefix(1))))
	blocker := g.Export()
	erased, later := d.State.Erasure.Begin(0), g.Export()
	must(t, errors.Join(erase(g, taskPrefix(2)), blocker.Close()))
	await(t, erased)
	value, err := later.Get([]byte(chunkKey(2, 0)))
	same(t, []any{string(value), filesWith(t, dir, "passport")}, []any{"visa", []string(nil)})
	must(t, errors.Join(err, later.Close(), d.State.Erasure.Finish()))
	settleErasure(t, d)
	same(t, filesWith(t, dir, "visa"), []string(nil))
	must(t, d.Close())
}

func TestACopyOfErasedBytesOwesTheirErasure(t *testing.T) {
	t.Parallel()
	from, to := openWithFiles(t, vfs.NewMem(), "/data"), openWithFiles(t, vfs.NewMem(), "/data")
	g := from.State.Group(1)
	must(t, errors.Join(put(g, 1, chunkKey(1, 0), "passport", chunkKey(2, 0), "visa"), erase(g, taskPrefix(1))))
	must(t, install(to.State.Group(1), exportPages(t, g, 4000), mark(1)))
	_, owed := to.State.Erasure.Advance(1000)
	same(t, owed, true)
	must(t, errors.Join(from.Close(), to.Close()))
}

func TestReadsBesideRewritesFindEveryChunk(t *testing.T) {
	t.Parallel()
	s, d := newShop(1), openWithFiles(t, vfs.NewMem(), "/data")
	g := d.State.Group(1)
	var readers sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				if err := caught(func() { g.Scan(nil, nil, func(key, _ []byte) bool { g.Get(key); return true }) }); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 30 {
		must(t, errors.Join(s.checkpoint(g, 40, 30), storage.RewriteHistories(d)))
	}
	done.Store(true)
	readers.Wait()
	must(t, d.Close())
}

func TestADroppedGroupsFilesGoAtOnce(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openWithFiles(t, vfs.Default, dir)
	must(t, errors.Join(newShop(1).checkpoint(d.State.Group(1), 200, 0), d.State.Drop(1)))
	must(t, waitFor(d, func() bool {
		left, err := filepath.Glob(filepath.Join(dir, "state", "history-*"))
		return err == nil && len(left) == 0
	}))
	must(t, d.Close())
}

func TestAFolderKeepsFormat2UntilItMayUseHistoryFiles(t *testing.T) {
	t.Parallel()
	dir, s := realDir(t), newShop(1)
	for _, allowed := range []bool{false, true} {
		d := openReal(t, dir)
		if allowed {
			must(t, d.State.UseHistoryFiles())
		}
		must(t, errors.Join(s.checkpoint(d.State.Group(1), 50, 5), d.Close()))
		_, marked := tree(t, dir)["intentledger-format-3"]
		same(t, []bool{marked, len(historyFiles(t, dir)) > 0}, []bool{allowed, allowed})
	}
}

// historyStages take a folder from format 2 through all that happens to history files. Each ends durably.
func historyStages(t *testing.T, d **storage.Disk) (stages []func() error, s *shop) {
	sender, sent := openWithFiles(t, vfs.NewMem(), "/data"), newShop(2)
	sent.tasks = 1000
	must(t, errors.Join(sent.checkpoint(sender.State.Group(1), 30, 0), sent.checkpoint(sender.State.Group(1), 5, 300)))
	pages := exportPages(t, sender.State.Group(1), 20_000)
	must(t, sender.Close())
	s = newShop(1)
	write := func() error { return errors.Join(s.checkpoint((*d).State.Group(1), 25, 6), (*d).State.Flush()) }
	erasure := func() error {
		erased := (*d).State.Erasure.Begin(0)
		await(t, func() bool { return erased() || (*d).State.Erasure.Failure() != nil })
		return (*d).State.Erasure.Finish()
	}
	return []func() error{
		write, write, func() error { return (*d).State.UseHistoryFiles() }, write, write, erasure, write,
		func() error { *s = *sent; return install((*d).State.Group(1), pages, mark(sent.index)) }, erasure,
	}, s
}

// wantOneOf opens what a fault left. It must hold what it did before or after that stage, with no damage, and still erase.
func wantOneOf(t *testing.T, fs vfs.FS, wants ...map[string]string) {
	t.Helper()
	d, err := storage.OpenOn(fs, "/data", smallFiles)
	must(t, err)
	got := records(d.State.Group(1))
	same(t, slices.ContainsFunc(wants, func(want map[string]string) bool { return maps.Equal(got, want) }), true)
	mended, err := scrubState(d)
	must(t, errors.Join(err, errors.Join(mended...), errors.Join(d.Damage()...)))
	if _, owed := d.State.Erasure.Advance(1000); owed {
		settleErasure(t, d)
		(&shop{want: got}).wantErased(t, fs, "/data")
	}
	same(t, maps.Equal(records(d.State.Group(1)), got), true)
	must(t, d.Close())
}

func TestACrashAtEveryStepOfAHistoryFilesLife(t *testing.T) {
	t.Parallel()
	c := newCrashes()
	d, err := storage.OpenOn(errorfs.Wrap(c.mem, errorfs.InjectorFunc(c.watch)), "/data", smallFiles)
	must(t, err)
	stages, s := historyStages(t, &d)
	wants := []map[string]string{{}}
	for _, stage := range stages {
		must(t, stage())
		c.record(1)
		wants = append(wants, maps.Clone(s.want))
	}
	must(t, d.Close())
	for i, crash := range c.left {
		t.Run(fmt.Sprint("stage ", crash.stage, " crash ", i), func(t *testing.T) {
			t.Parallel()
			wantOneOf(t, crash.fs, wants[crash.stage:min(crash.stage+2, len(wants))]...)
		})
	}
}

func TestAFullDiskAtEveryStepOfAHistoryFilesLife(t *testing.T) {
	t.Parallel()
	for room := int32(0); ; room++ {
		var writes atomic.Int32
		mem := vfs.NewCrashableMem()
		d, err := storage.OpenOn(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			takesRoom := op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove
			if takesRoom && (strings.Contains(op.Path, "history-") || strings.Contains(op.Path, "format-3")) && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), "/data", smallFiles)
		must(t, err)
		stages, s := historyStages(t, &d)
		var before map[string]string
		for _, stage := range stages {
			before = maps.Clone(s.want)
			if err = stage(); err != nil {
				break
			}
		}
		_ = d.Close() // It must return.
		if err == nil {
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrDamaged) {
			t.Fatalf("after %d writes: got %v, want a full disk", room, err)
		}
		wantOneOf(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(room % 2 * 100), RNG: s.rng}), before, s.want)
	}
}
