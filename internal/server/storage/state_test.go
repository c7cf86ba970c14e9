package storage_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// machine is a disk under test, and a way to cut its power and open it again.
type machine struct {
	*storage.Disk
	restart func()
}

func onBoth(t *testing.T, test func(t *testing.T, boot func() *machine)) {
	t.Run("memdisk", func(t *testing.T) {
		rng := newRand(1)
		test(t, func() *machine {
			disk := memdisk.New(rng.Uint64())
			m := &machine{Disk: openMem(t, disk)}
			m.restart = func() {
				disk.Crash(rng)
				m.Disk = openMem(t, disk)
			}
			return m
		})
	})
	t.Run("pebble", func(t *testing.T) {
		test(t, func() *machine {
			fs, m := vfs.NewCrashableMem(), &machine{}
			m.restart = func() {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				if m.Disk != nil {
					must(t, m.Close())
				}
				var err error
				m.Disk, err = storage.OpenOn(fs, "/data", tiny)
				must(t, err)
			}
			m.restart()
			t.Cleanup(func() { must(t, m.Close()) })
			return m
		})
	})
}

func same(t *testing.T, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatalf("-want +got:\n%s", diff)
	}
}

func randomKey(rng *rand.Rand) string {
	key := make([]byte, rng.IntN(4))
	for i := range key {
		key[i] = "\x00ab\xff"[rng.IntN(4)]
	}
	return string(key)
}

func checkReads(t *testing.T, g *storage.GroupState, want map[string]string, rng *rand.Rand) {
	t.Helper()
	key := randomKey(rng)
	if value, ok := want[key]; string(g.Get([]byte(key))) != value || (g.Get([]byte(key)) != nil) != ok {
		t.Fatalf("Get(%q) = %q, want %q, %v", key, g.Get([]byte(key)), value, ok)
	}
	lo, hi, limit := randomKey(rng), randomKey(rng), 1+rng.IntN(30)
	inRange := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(k string) bool { return k < lo || k >= hi })
	for _, scan := range []func(lo, hi []byte, visit func(key, value []byte) bool){g.Scan, g.ScanBack} {
		var got []string
		scan([]byte(lo), append([]byte{}, hi...), func(key, value []byte) bool {
			same(t, string(value), want[string(key)])
			got = append(got, string(key))
			return len(got) < limit
		})
		if want := inRange[:min(limit, len(inRange))]; !slices.Equal(got, want) {
			t.Fatalf("scan of [%q, %q) = %q, want %q", lo, hi, got, want)
		}
		slices.Reverse(inRange)
	}
}

func TestStateAgreesWithAMap(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m, rng := boot(), newRand(1)
		ids := []uint32{0, 1, 1<<32 - 1}
		model := map[uint32]map[string]string{}
		for step := range uint64(600) {
			id := ids[rng.IntN(len(ids))]
			g := m.State.Group(id)
			switch roll := rng.IntN(100); {
			case roll < 2:
				must(t, m.State.Drop(id))
				delete(model, id)
				same(t, g.Mark(), storage.Mark{})
			case roll < 4:
				must(t, m.State.Flush())
				before := g.Mark()
				m.restart()
				g = m.State.Group(id)
				same(t, g.Mark(), before)
			default:
				if model[id] == nil {
					model[id] = map[string]string{}
				}
				b := g.NewBatch()
				for range rng.IntN(8) {
					key, value := randomKey(rng), randomBytes(rng, []int{0, 10, 2000}[rng.IntN(3)])
					b.Put([]byte(key), value)
					model[id][key] = string(value)
					clear(value)
					if key = randomKey(rng); rng.IntN(2) == 0 {
						b.Delete([]byte(key))
						delete(model[id], key)
					}
				}
				must(t, g.Write(b, mark(step)))
				same(t, g.Mark(), mark(step))
			}
			if got, want := m.State.Groups(), slices.Sorted(maps.Keys(model)); !slices.Equal(got, want) {
				t.Fatalf("groups %v, want %v", got, want)
			}
			checkReads(t, g, model[id], rng)
		}
	})
}

func TestACrashLosesOnlyASuffixOfWholeWrites(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m := boot()
		for round := range 6 {
			// The two groups take turns, and enough is written for Pebble to flush by itself.
			next := max(m.State.Group(0).Mark().Index, m.State.Group(1).Mark().Index) + 1
			flushed := next + uint64(round)
			for i := next; i < next+30; i++ {
				must(t, put(m.State.Group(uint32(i%2)), i, "a", fmt.Sprint(i), "pad", strings.Repeat("x", 40<<10), "z", fmt.Sprint(i)))
				if i == flushed {
					must(t, m.State.Flush())
				}
			}
			m.restart()
			even, odd := m.State.Group(0).Mark().Index, m.State.Group(1).Mark().Index
			if max(even, odd) < flushed || max(even, odd)-min(even, odd) != 1 {
				t.Fatalf("marks %d and %d after a flush at %d", even, odd, flushed)
			}
			for _, id := range m.State.Groups() {
				g := m.State.Group(id)
				same(t, string(g.Get([]byte("a")))+" "+string(g.Get([]byte("z"))), fmt.Sprint(g.Mark().Index, g.Mark().Index))
			}
		}
	})
}

func TestReadsBesideTheLaneSeeAWholeState(t *testing.T) {
	d, err := storage.OpenOn(vfs.NewMem(), "/data", tiny)
	must(t, err)
	source, g := d.State.Group(1), d.State.Group(2)
	must(t, errors.Join(put(source, 1, "a", "1", "b", "1"), put(g, 1, "a", "0", "b", "0")))
	pages := exportPages(t, source, 1)
	var done atomic.Bool
	lane := make(chan error)
	go func() {
		var err error
		for i := 0; i < 50 && err == nil; i++ {
			err = errors.Join(install(g, pages, mark(1)), put(g, 2, "a", "2", "b", "2"))
		}
		done.Store(true)
		lane <- err
	}()
	for !done.Load() {
		if all := records(g); len(all) != 2 || all["a"] != all["b"] || g.Get([]byte("a")) == nil {
			t.Errorf("saw %v, or a missing record", all)
			break
		}
	}
	must(t, errors.Join(<-lane, d.Close()))
}

func TestScanKeysGivesTheKeysOfARangeAndStopsAtAHole(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m := boot()
		g := m.State.Group(1)
		must(t, errors.Join(put(g, 1, "a", "1", "b", strings.Repeat("2", 1000), "c", "", "d", "4"), put(m.State.Group(2), 1, "bb", ""), m.State.Flush()))
		var keys []string
		collect := func(key []byte) bool { keys = append(keys, string(key)); return true }
		g.ScanKeys([]byte("b"), []byte("d"), collect)
		g.ScanKeys(nil, nil, func(key []byte) bool { return !collect(key) })
		must(t, g.MarkHole(storage.OneKey([]byte("c"))))
		wantError(t, caught(func() { g.ScanKeys(nil, nil, collect) }), storage.ErrHole)
		same(t, keys, []string{"b", "c", "a", "a", "b"})
	})
}

func TestTheLastChangeToAKeyInABatchWins(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		g, rng, want := boot().State.Group(1), newRand(1), map[string]string{}
		b := g.NewBatch()
		for i := range 1000 {
			key := fmt.Sprint(rng.IntN(50))
			if rng.IntN(2) == 0 {
				b.Delete([]byte(key))
				delete(want, key)
			} else {
				want[key] = fmt.Sprint(i)
				b.Put([]byte(key), []byte(want[key]))
			}
		}
		must(t, g.Write(b, mark(1)))
		same(t, records(g), want)
	})
}
