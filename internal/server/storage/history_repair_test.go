package storage_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
)

// newHistorySample is newSample in format 3. Its files are first editions, later ones, and ones that were still growing.
func newHistorySample(t *testing.T) *sample {
	s, rng := &sample{dir: realDir(t), key: func(i int) string { return chunkKey(i, 0) }}, newRand(1)
	d, err := storage.OpenOn(vfs.Default, s.dir, storage.Options{HistoryFileSize: 300 << 10})
	must(t, err)
	must(t, errors.Join(d.State.UseHistoryFiles(), put(d.State.Group(storage.OwnGroup), 0, "id", strings.Repeat("7", 1000))))
	s.want = [sampleGroups]map[string]string{{}, {}}
	const perRound = sampleKeys / 5
	for round := range 5 {
		for id, want := range s.want {
			b := d.State.Group(uint32(id)).NewBatch()
			for i := range perRound {
				key := s.key(round*perRound + i)
				want[key] = "f" + string(randomBytes(rng, []int{40, 40, 40, 400}[rng.IntN(4)]))
				b.Put([]byte(key), []byte(want[key]))
				if old := s.key(rng.IntN(perRound)); round == 2 && i%6 == 0 {
					b.Delete([]byte(old))
					delete(want, old)
				}
			}
			must(t, d.State.Group(uint32(id)).Write(b, mark(uint64(round+1))))
		}
		must(t, d.State.Flush())
		if round == 2 {
			must(t, errors.Join(storage.RewriteHistories(d), d.CompactAll()))
		}
	}
	for id := range uint32(sampleGroups) {
		d.Log.Group(id).Reset(mark(5).Point)
	}
	must(t, errors.Join(syncLog(d.Log), d.Close()))
	s.files = tree(t, filepath.Join(s.dir, "state"))
	return s
}

func TestParityMendsAnyOneFaultOfAHistoryFile(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	for _, name := range slices.Concat(s.named(".blob"), s.named(".blob.parity")) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harms := []harm{flipABit, flipTheStart, zeroASector, zeroTheEnd}
			if len(s.files[name]) < 128<<10 || strings.HasSuffix(name, ".parity") {
				harms = append(harms, truncate, remove)
			}
			for i, h := range harms {
				dir := s.copy(t)
				hurt(t, dir, name, h, newRand(i))
				d, finds := openScrubbed(t, dir)
				same(t, []any{s.check(t, d), d.Kept()}, []any{0, storage.Kept{}})
				must(t, d.Close())
				if tree(t, filepath.Join(dir, "state"))[name] != s.files[name] || finds == 0 && strings.HasSuffix(name, ".blob") {
					t.Errorf("harm %d was not found, or not mended", i)
				}
			}
		})
	}
}

// flipTheStart hits the first chunk, or the index of a later edition.
func flipTheStart(data []byte, _ *rand.Rand) []byte { data[21] ^= 4; return data }

func TestDamageToAHistoryFileBeyondItsParityCostsOnlyItsRecords(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	const inAFile = 1900
	for name, c := range map[string]struct {
		harm        harm
		mostInHoles int
	}{
		"a bit": {flipABit, 50}, "the start": {flipTheStart, 100}, "the end": {zeroTheEnd, 3},
		"a sector": {zeroASector, inAFile}, "a short file": {truncate, inAFile}, "a missing file": {remove, inAFile},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, name := range []string{s.named("-0.blob")[0], s.named("-1.blob")[0]} {
				dir := s.copy(t)
				hurt(t, dir, name, c.harm, newRand(seed))
				hurt(t, dir, name+".parity", remove, nil)
				original, there := tree(t, filepath.Join(dir, "state"))[name]
				d, _ := openScrubbed(t, dir)
				inHoles := s.check(t, d)
				if inHoles == 0 || inHoles > c.mostInHoles {
					t.Errorf("%s: %d keys are in holes", name, inHoles)
				}
				if there && !slices.Contains(slices.Collect(maps.Values(tree(t, filepath.Join(dir, "damaged")))), original) {
					t.Errorf("%s was not kept", name)
				}
				must(t, d.Close())

				d, finds := openScrubbed(t, dir)
				same(t, []int{finds, s.check(t, d)}, []int{0, inHoles})
				s.mend(t, d)
				settleErasure(t, d)
				same(t, s.check(t, d), 0)
				must(t, errors.Join(d.DeleteKept(), d.Close()))
				_, err := os.Stat(filepath.Join(dir, "damaged"))
				wantError(t, err, os.ErrNotExist)
			}
		})
	}
}

// A record whose pointer was lost must not outlive the erasure of its task.
func TestRandomDamageToFormat3IsNeverAWrongRecordNorAnUnerasedOne(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	large := slices.Concat(s.named(".sst")[:3], s.named(".blob")[:4])
	for seed := range 20 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir, rng := s.copy(t), newRand(seed)
			for _, i := range rng.Perm(len(large))[:1+rng.IntN(4)] {
				hurt(t, dir, large[i]+".parity", remove, nil)
				hurt(t, dir, large[i], []harm{flipABit, zeroASector, zeroASector, truncate, remove}[rng.IntN(5)], rng)
			}
			d, _ := openScrubbed(t, dir)
			s.check(t, d)
			s.mend(t, d)
			settleErasure(t, d)
			same(t, s.check(t, d), 0)
			must(t, d.Close())
			copies := 0
			for _, contents := range historyFiles(t, dir) {
				copies += strings.Count(contents, "task-")
			}
			same(t, copies, len(s.want[0])+len(s.want[1]))
		})
	}
}

func TestErasureSparesTheRecordsThatAHoleHides(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	dir, table := s.copy(t), s.named(".sst")[0]
	hurt(t, dir, table, remove, nil)
	hurt(t, dir, table+".parity", remove, nil)
	d, _ := openScrubbed(t, dir)
	settleErasure(t, d)
	must(t, d.Close())
	same(t, maps.Equal(historyFiles(t, dir), historyFiles(t, s.dir)), true)
}

func TestACrashAtEveryStepOfAHistoryFilesRepair(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	dir, rng := s.copy(t), newRand(1)
	hurt(t, dir, s.named(".blob")[1], zeroASector, rng)
	hurt(t, dir, s.named(".blob")[0], flipEarly, rng)
	hurt(t, dir, s.named(".blob")[0]+".parity", remove, nil)
	c := newCrashes()
	_, err := vfs.Clone(vfs.Default, c.mem, dir, "/data", vfs.CloneSync)
	must(t, err)
	root, err := c.mem.OpenDir("/")
	must(t, errors.Join(err, root.Sync(), root.Close()))
	repaired := func(fs vfs.FS) (inHoles int) {
		d, _ := reopenUntil(t, func() (*storage.Disk, error) { return storage.OpenOn(fs, "/data", tiny) }, func(d *storage.Disk) error {
			_, err := scrubState(d)
			return err
		})
		defer func() { must(t, d.Close()) }()
		return s.check(t, d)
	}
	same(t, repaired(errorfs.Wrap(c.mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpRename, errorfs.OpRemove, errorfs.OpLink, errorfs.OpFileSync:
			c.record(0)
		}
		return nil
	}))), 1)
	for i, crash := range c.left {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			same(t, repaired(crash.fs), 1)
		})
	}
}

// Otherwise a copy or a rewrite would give bad bytes a good parity.
func TestEveryReadOfAHistoryFileNamesItIfItIsDamaged(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	for _, read := range []func(d *storage.Disk, g *storage.GroupState) error{
		func(_ *storage.Disk, g *storage.GroupState) error { records(g); return nil },
		func(_ *storage.Disk, g *storage.GroupState) error {
			for export, cursor := g.Export(), []byte(nil); ; {
				_, next, err := export.Page(cursor, 50_000)
				if cursor = next; next == nil {
					return err
				}
			}
		},
		func(d *storage.Disk, g *storage.GroupState) error {
			return errors.Join(erase(g, "T0"), storage.RewriteHistories(d))
		},
	} {
		for _, name := range []string{"history-1-0-1.blob", "history-1-1-0.blob"} {
			wantSuspectAfterReading(t, s.copy(t), name, read)
		}
	}
}

func TestTheParityOfAGrowingFileOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	mem, s := vfs.NewCrashableMem(), newShop(1)
	d := openWithFiles(t, mem, "/data")
	for range 3 {
		must(t, errors.Join(s.checkpoint(d.State.Group(1), 2, 0), d.State.Flush()))
	}
	left := mem.CrashClone(vfs.CrashCloneCfg{})
	must(t, errors.Join(d.Close(), left.Remove("/data/state/history-0-0-0.blob")))
	d = openWithFiles(t, left, "/data")
	same(t, []any{records(d.State.Group(1)), len(d.Damage())}, []any{s.want, 1})
	must(t, d.Close())
}

func TestHistoryFilesOutlastTheLossOfAllOfPebblesFiles(t *testing.T) {
	t.Parallel()
	s := newHistorySample(t)
	dir := s.copy(t)
	for name := range s.files {
		if !strings.HasPrefix(name, "history-") {
			hurt(t, dir, name, remove, nil)
		}
	}
	_, err := tiny.Open(dir, dir)
	wantError(t, err, storage.ErrBeyondRepair)
	must(t, storage.Discard(dir))
	same(t, maps.Equal(historyFiles(t, filepath.Join(dir, "damaged", "1")), historyFiles(t, s.dir)), true)
}
