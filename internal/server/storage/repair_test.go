package storage_test

import (
	"bytes"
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
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"intentledger/internal/server/storage"
)

const (
	sampleKeys   = 6000
	sampleGroups = 2
	sector       = 4 << 10
)

// sample is a closed folder whose records have been overwritten and deleted, in several levels.
type sample struct {
	dir   string
	want  [sampleGroups]map[string]string
	files map[string]string // Of state/.
	key   func(int) string
}

func sampleKey(i int) string { return fmt.Sprintf("task-%05d", i) }

func newSample(t *testing.T) *sample {
	s, rng := &sample{dir: realDir(t), key: sampleKey}, newRand(1)
	d := openReal(t, s.dir)
	must(t, put(d.State.Group(storage.OwnGroup), 0, "id", strings.Repeat("7", 1000)))
	for round := range uint64(5) {
		for id := range uint32(sampleGroups) {
			if round == 0 {
				s.want[id] = map[string]string{}
			}
			b := d.State.Group(id).NewBatch()
			for range sampleKeys / 3 {
				key := sampleKey(rng.IntN(sampleKeys))
				if rng.IntN(6) == 0 {
					b.Delete([]byte(key))
					delete(s.want[id], key)
					continue
				}
				s.want[id][key] = string(randomBytes(rng, []int{40, 40, 40, 400}[rng.IntN(4)]))
				b.Put([]byte(key), []byte(s.want[id][key]))
			}
			must(t, d.State.Group(id).Write(b, mark(round+1)))
		}
		must(t, d.State.Flush())
		if round == 2 {
			must(t, d.CompactAll())
		}
	}
	// The log can give nothing back.
	for id := range uint32(sampleGroups) {
		d.Log.Group(id).Reset(mark(5).Point)
	}
	must(t, errors.Join(syncLog(d.Log), d.Close()))
	s.files = tree(t, filepath.Join(s.dir, "state"))
	return s
}

// named lists the files that end so, the largest first.
func (s *sample) named(suffix string) []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(name string) bool { return !strings.HasSuffix(name, suffix) })
	slices.SortStableFunc(names, func(a, b string) int { return len(s.files[b]) - len(s.files[a]) })
	return names
}

// harm returns a file's damaged contents, or nil to remove it.
type harm func(data []byte, rng *rand.Rand) []byte

func flipABit(data []byte, rng *rand.Rand) []byte {
	data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
	return data
}

func zeroASector(data []byte, rng *rand.Rand) []byte {
	at := rng.IntN(len(data)) / sector * sector
	clear(data[at:min(at+sector, len(data))])
	return data
}

func zeroTheEnd(data []byte, _ *rand.Rand) []byte { clear(data[max(0, len(data)-100):]); return data }
func truncate(data []byte, rng *rand.Rand) []byte { return data[:rng.IntN(len(data))] }
func remove([]byte, *rand.Rand) []byte            { return nil }

// flipEarly hits a block of records, and none of the file's index.
func flipEarly(data []byte, rng *rand.Rand) []byte {
	flipABit(data[:len(data)*8/10], rng)
	return data
}

func (s *sample) copy(t *testing.T) string {
	dir := realDir(t)
	must(t, os.CopyFS(dir, os.DirFS(s.dir)))
	return dir
}

func hurt(t *testing.T, dir, name string, h harm, rng *rand.Rand) {
	t.Helper()
	path := filepath.Join(dir, "state", name)
	data, err := os.ReadFile(path)
	must(t, err)
	if data = h(data, rng); data == nil {
		must(t, os.Remove(path))
	} else {
		must(t, os.WriteFile(path, data, 0o600))
	}
}

func scrubState(d *storage.Disk) (mended []error, err error) {
	var step storage.ScrubStep
	for err == nil && !step.Finished {
		step, err = d.State.Scrub(step.Cursor, 100<<10)
		mended = append(mended, step.Mended...)
	}
	return mended, err
}

// reopenUntil treats a folder as the host does, until use finds no damage. It counts the finds.
func reopenUntil(t *testing.T, open func() (*storage.Disk, error), use func(*storage.Disk) error) (d *storage.Disk, finds int) {
	t.Helper()
	for range 3 {
		d, err := open()
		must(t, err)
		finds += len(d.Damage())
		if err = storage.CatchDamage(func() error { return use(d) }); err == nil {
			return d, finds
		}
		wantError(t, err, storage.ErrDamaged)
		_ = d.Close()
	}
	t.Fatal("opening does not cure the damage")
	return nil, 0
}

func openScrubbed(t *testing.T, dir string) (*storage.Disk, int) {
	t.Helper()
	parities := 0
	d, finds := reopenUntil(t, func() (*storage.Disk, error) { return tiny.Open(dir, dir) }, func(d *storage.Disk) error {
		mended, err := scrubState(d)
		parities += len(mended)
		return err
	})
	return d, finds + parities
}

// check wants every key outside the holes to be right, absent ones too. It counts those inside.
func (s *sample) check(t *testing.T, d *storage.Disk) (inHoles int) {
	t.Helper()
	same(t, len(d.State.Group(storage.OwnGroup).Get([]byte("id"))), 1000)
	for id, want := range s.want {
		g := d.State.Group(uint32(id))
		same(t, g.Mark(), mark(5))
		got, from := map[string]string{}, []byte{}
		collect := func(key, value []byte) bool { got[string(key)] = string(value); return true }
		for _, hole := range g.Holes() {
			g.Scan(from, append([]byte{}, hole.Lo...), collect)
			from = hole.Hi
		}
		if from != nil {
			g.Scan(from, nil, collect)
		}
		for i := range sampleKeys {
			key := s.key(i)
			if !g.Whole(storage.OneKey([]byte(key))) {
				inHoles++
			} else if got[key] != want[key] || i%16 == 0 && string(g.Get([]byte(key))) != want[key] {
				t.Fatalf("group %d has %x under %s, outside its %d holes; want %x", id, got[key], key, len(g.Holes()), want[key])
			}
		}
	}
	return inHoles
}

// mend fills the holes as a peer would, and wants a store that is whole and still works.
func (s *sample) mend(t *testing.T, d *storage.Disk) {
	t.Helper()
	for id, want := range s.want {
		g := d.State.Group(uint32(id))
		b := g.NewBatch()
		for _, hole := range g.Holes() {
			b.Mend(hole)
		}
		for key, value := range want {
			if !g.Whole(storage.OneKey([]byte(key))) {
				b.Put([]byte(key), []byte(value))
			}
		}
		must(t, g.Write(b, g.Mark()))
	}
	must(t, errors.Join(d.State.Flush(), d.CompactAll()))
	same(t, s.check(t, d), 0)
}

func TestParityMendsAnyOneFaultOfAnyFile(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	for name, contents := range s.files {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harms := []harm{flipABit, flipABit, zeroASector, zeroTheEnd}
			switch {
			case contents == "":
				harms = []harm{remove}
			case len(contents) < 128<<10 || len(s.files[name+".parity"]) > len(contents):
				harms = append(harms, truncate, remove)
			}
			for i, h := range harms {
				dir := s.copy(t)
				hurt(t, dir, name, h, newRand(i+len(contents)))
				changed := tree(t, filepath.Join(dir, "state"))[name] != contents
				d, finds := openScrubbed(t, dir)
				same(t, s.check(t, d), 0)
				same(t, d.Kept(), storage.Kept{})
				if changed && finds == 0 && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
					t.Errorf("harm %d was not found", i)
				}
				must(t, d.Close())
			}
		})
	}
}

func TestReadsFindDamageInEveryFileAtOnce(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	for seed := range 6 {
		dir, rng := s.copy(t), newRand(seed)
		for _, name := range slices.Concat(s.named(".sst"), s.named(".blob")) {
			hurt(t, dir, name, []harm{flipABit, zeroASector}[seed%2], rng)
		}
		d, finds := reopenUntil(t, func() (*storage.Disk, error) { return tiny.Open(dir, dir) }, func(d *storage.Disk) error {
			same(t, s.check(t, d), 0)
			return nil
		})
		same(t, d.State.ScrubRecord().Finds, uint64(finds))
		must(t, d.Close())
	}
}

func TestDamageBeyondTheParityBecomesNarrowHoles(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	const all = sampleGroups * sampleKeys
	for _, c := range []struct {
		name, suffix string
		harm         harm
		mostInHoles  int
	}{
		{"a table's block", ".sst", flipEarly, all / 10},
		{"a table's sector", ".sst", zeroASector, all},
		{"a table's footer", ".sst", zeroTheEnd, all},
		{"a short table", ".sst", truncate, all},
		{"a missing table", ".sst", remove, all},
		{"a blob block", ".blob", flipEarly, 25},
		{"a blob sector", ".blob", zeroASector, all / 12},
		{"a blob footer", ".blob", zeroTheEnd, all / 12},
		{"a short blob file", ".blob", truncate, all / 12},
		{"a missing blob file", ".blob", remove, all / 12},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed, name := range s.named(c.suffix)[:3] {
				dir := s.copy(t)
				hurt(t, dir, name, c.harm, newRand(seed))
				hurt(t, dir, name+".parity", remove, nil)
				original, there := tree(t, filepath.Join(dir, "state"))[name]
				d, _ := openScrubbed(t, dir)
				inHoles := s.check(t, d)
				t.Logf("%s: %d holes, %d keys", name, d.State.Holes(), inHoles)
				if inHoles == 0 || inHoles > c.mostInHoles {
					t.Errorf("%s: %d of %d keys are in holes", name, inHoles, all)
				}
				if there && !slices.Contains(slices.Collect(maps.Values(tree(t, filepath.Join(dir, "damaged")))), original) {
					t.Errorf("%s was not kept", name)
				}
				must(t, d.Close())

				d, finds := openScrubbed(t, dir)
				same(t, []int{finds, s.check(t, d)}, []int{0, inHoles})
				s.mend(t, d)
				must(t, errors.Join(d.DeleteKept(), d.Close()))
				_, err := os.Stat(filepath.Join(dir, "damaged"))
				wantError(t, err, os.ErrNotExist)
			}
		})
	}
}

// The parities are gone, and several files are damaged anywhere.
func TestRandomDamageIsNeverAWrongRecord(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	large := slices.Concat(s.named(".sst")[:3], s.named(".blob"))
	for seed := range 20 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir, rng := s.copy(t), newRand(seed)
			for _, i := range rng.Perm(len(large))[:1+rng.IntN(4)] {
				hurt(t, dir, large[i]+".parity", remove, nil)
				for range rng.IntN(5) {
					hurt(t, dir, large[i], flipABit, rng)
				}
				hurt(t, dir, large[i], []harm{flipABit, zeroASector, zeroASector, truncate, remove}[rng.IntN(5)], rng)
			}
			d, _ := openScrubbed(t, dir)
			s.check(t, d)
			s.mend(t, d)
			// Dropping a group has Pebble rewrite the blob files, salvaged ones included.
			before := blobNames(t, dir)
			must(t, d.State.Drop(1))
			must(t, waitFor(d, func() bool { return !slices.Equal(blobNames(t, dir), before) }))
			same(t, maps.Equal(records(d.State.Group(0)), s.want[0]), true)
			must(t, d.Close())
		})
	}
}

func blobNames(t *testing.T, dir string) []string {
	paths, _ := blobFiles(t, dir)
	return paths
}

func TestACrashAtEveryStepOfARepair(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	dir, rng := s.copy(t), newRand(1)
	hurt(t, dir, s.named(".blob")[1], zeroASector, rng)
	for _, name := range []string{s.named(".sst")[1], s.named(".blob")[0]} {
		hurt(t, dir, name, flipEarly, rng)
		hurt(t, dir, name+".parity", remove, nil)
	}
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
		same(t, d.Kept(), storage.Kept{Originals: true})
		return s.check(t, d)
	}
	want := repaired(errorfs.Wrap(c.mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// What is left after any other step is the same as after one of these, or is not yet in use.
		switch op.Kind {
		case errorfs.OpRename, errorfs.OpRemove, errorfs.OpLink, errorfs.OpFileSync:
			c.record(0)
		}
		return nil
	})))
	for i, crash := range c.left {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			if got := repaired(crash.fs); got == 0 || got > 2*want {
				t.Errorf("%d keys are in holes, and %d without a crash", got, want)
			}
		})
	}
}

func TestLostMarksAreBeyondRepairAndNothingIsDeleted(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	tables := s.named(".sst")
	manifest, err := atomicfs.ReadMarker(vfs.Default, filepath.Join(s.dir, "state"), "manifest")
	must(t, err)
	for _, name := range []string{tables[len(tables)-1], manifest} {
		for _, h := range []harm{flipEarly, remove} {
			dir := s.copy(t)
			hurt(t, dir, name, h, newRand(1))
			hurt(t, dir, name+".parity", remove, nil)
			d, err := tiny.Open(dir, dir)
			if err == nil {
				_, err = scrubState(d)
				wantError(t, err, storage.ErrDamaged)
				_ = d.Close()
				_, err = tiny.Open(dir, dir)
			}
			wantError(t, err, storage.ErrBeyondRepair)
			must(t, storage.Discard(dir))
			kept := slices.Collect(maps.Values(tree(t, filepath.Join(dir, "damaged"))))
			for _, other := range slices.Concat(tables, s.named(".blob")) {
				if other != name && !slices.Contains(kept, s.files[other]) {
					t.Errorf("damage to %s cost %s", name, other)
				}
			}
		}
	}
}

func TestALaterFormatOfPebbleIsNotDamageAndMovesNothing(t *testing.T) {
	dir := usedDir(t, "a")
	markers, err := filepath.Glob(filepath.Join(dir, "state", "marker.format-version.*"))
	must(t, err)
	must(t, os.Rename(markers[0], strings.TrimSuffix(markers[0], filepath.Ext(markers[0]))+".099"))
	before := tree(t, dir)
	_, err = storage.Open(dir, dir)
	if err == nil || errors.Is(err, storage.ErrDamaged) || !strings.Contains(err.Error(), "run a newer one") {
		t.Errorf("got %v", err)
	}
	same(t, tree(t, dir), before)
}

func TestTheScrubResumesAndMakesMissingParities(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	dir := s.copy(t)
	lost, flipped := s.named(".sst")[0]+".parity", s.named(".blob")[0]+".parity"
	hurt(t, dir, lost, remove, nil)
	hurt(t, dir, flipped, zeroTheEnd, nil)
	var step storage.ScrubStep
	var mended []error
	for restarts := 0; !step.Finished; restarts++ {
		if restarts > len(s.files) {
			t.Fatal("the scrub starts over")
		}
		d, before := openReal(t, dir), step.Cursor
		for !step.Finished && bytes.Equal(step.Cursor, before) {
			var err error
			step, err = d.State.Scrub(step.Cursor, 100<<10)
			must(t, err)
			mended = append(mended, step.Mended...)
		}
		must(t, d.Close())
	}
	files := tree(t, filepath.Join(dir, "state"))
	same(t, []bool{len(mended) == 1, files[lost] == s.files[lost], files[flipped] == s.files[flipped]}, []bool{true, true, true})
}

func TestAParityGoesWithItsFile(t *testing.T) {
	t.Parallel()
	dir := newSample(t).dir
	d := openReal(t, dir)
	must(t, errors.Join(d.CompactAll(), d.Close()))
	files := tree(t, filepath.Join(dir, "state"))
	for name := range files {
		file, isParity := strings.CutSuffix(name, ".parity")
		_, hasFile := files[file]
		_, hasParity := files[name+".parity"]
		if isParity && !hasFile || strings.HasSuffix(name, ".sst") && !hasParity {
			t.Errorf("%s is alone", name)
		}
	}
}

// Otherwise the next opening would have to read the whole store.
func TestEveryKindOfReadNamesTheFileThatFailedIt(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	for _, read := range []func(d *storage.Disk, g *storage.GroupState) error{
		func(_ *storage.Disk, g *storage.GroupState) error { records(g); return nil },
		func(_ *storage.Disk, g *storage.GroupState) error {
			for i := range sampleKeys {
				g.Get([]byte(sampleKey(i)))
			}
			return nil
		},
		func(_ *storage.Disk, g *storage.GroupState) error {
			_, _, err := g.Export().Page(nil, 1<<30)
			return err
		},
		func(d *storage.Disk, _ *storage.GroupState) error { // A compaction.
			return errors.Join(d.State.Drop(1), d.CompactAll(), waitFor(d, func() bool { return false }))
		},
	} {
		for _, name := range []string{s.named(".sst")[0], s.named(".blob")[0]} {
			wantSuspectAfterReading(t, s.copy(t), name, read)
		}
	}
}

// wantSuspectAfterReading flips a bit of a file, and wants the read to fail and to blame only that file.
func wantSuspectAfterReading(t *testing.T, dir, name string, read func(*storage.Disk, *storage.GroupState) error) {
	hurt(t, dir, name, func(data []byte, _ *rand.Rand) []byte { data[len(data)/4] ^= 1; return data }, nil)
	d := openReal(t, dir)
	wantError(t, storage.CatchDamage(func() error { return read(d, d.State.Group(0)) }), storage.ErrDamaged)
	_ = d.Close()
	suspects, err := filepath.Glob(filepath.Join(dir, "state", "*.suspect"))
	must(t, err)
	same(t, suspects, []string{filepath.Join(dir, "state", name+".suspect")})
}

func TestParitiesOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	mem := vfs.NewCrashableMem()
	d, err := storage.OpenOn(mem, "/data", tiny)
	must(t, err)
	for round := range uint64(3) {
		must(t, errors.Join(put(d.State.Group(1), round+1, sampleKey(int(round)), "value"), d.State.Flush()))
	}
	d.Log.Group(1).Reset(mark(3).Point)
	must(t, syncLog(d.Log))
	left := mem.CrashClone(vfs.CrashCloneCfg{})
	must(t, d.Close())

	names, err := left.List("/data/state")
	must(t, err)
	hit := 0
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := left.OpenReadWrite("/data/state/"+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte("damage"), 20)
			must(t, errors.Join(err, file.Close()))
			hit++
		}
	}
	d, _ = reopenUntil(t, func() (*storage.Disk, error) { return storage.OpenOn(left, "/data", tiny) }, func(d *storage.Disk) error {
		_, err := scrubState(d)
		return err
	})
	if state := d.State.Group(1); hit == 0 || len(state.Holes()) > 0 || state.Mark().Index != 3 {
		t.Errorf("with %d tables damaged, the holes are %v and the mark is %v", hit, state.Holes(), state.Mark())
	}
	must(t, d.Close())
}
