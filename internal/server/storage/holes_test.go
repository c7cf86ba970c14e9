package storage_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// everyKey lists, in order, all that randomKey can return.
func everyKey() []string {
	keys := []string{""}
	for i := 0; len(keys[i]) < 3; i++ {
		for _, c := range []byte("\x00ab\xff") {
			keys = append(keys, keys[i]+string([]byte{c}))
		}
	}
	slices.Sort(keys)
	return keys
}

func randomRange(rng *rand.Rand) storage.KeyRange {
	r := storage.KeyRange{Lo: []byte(randomKey(rng))}
	if rng.IntN(8) > 0 {
		r.Hi = append([]byte{}, randomKey(rng)...)
	}
	return r
}

// checkScans wants each scan to return exactly the records before the first hole on its way.
func checkScans(t *testing.T, g *storage.GroupState, want map[string]string, inHole map[string]bool, r storage.KeyRange) {
	t.Helper()
	keys := slices.DeleteFunc(everyKey(), func(key string) bool { return !r.Contains([]byte(key)) })
	for _, scan := range []func(lo, hi []byte, visit func(key, value []byte) bool){g.Scan, g.ScanBack} {
		var got, reachable []string
		var wantErr error
		for _, key := range keys {
			if inHole[key] {
				wantErr = storage.ErrHole
				break
			}
			if want[key] != "" {
				reachable = append(reachable, key)
			}
		}
		wantError(t, caught(func() {
			scan(r.Lo, r.Hi, func(key, _ []byte) bool { got = append(got, string(key)); return true })
		}), wantErr)
		same(t, got, reachable)
		if len(reachable) > 0 {
			must(t, caught(func() { scan(r.Lo, r.Hi, func(_, _ []byte) bool { return false }) }))
		}
		slices.Reverse(keys)
	}
}

func TestHolesAgreeWithAMap(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m, rng := boot(), newRand(1)
		want, inHole := map[string]string{}, map[string]bool{}
		must(t, put(m.State.Group(2), 1, "a", "a neighbour"))
		for step := range uint64(400) {
			g, r := m.State.Group(1), randomRange(rng)
			covered := slices.DeleteFunc(everyKey(), func(key string) bool { return !r.Contains([]byte(key)) })
			switch roll := rng.IntN(100); {
			case roll < 2:
				must(t, m.State.Drop(1))
				clear(want)
				clear(inHole)
			case roll < 10:
				must(t, m.State.Flush())
				m.restart()
			case roll < 35:
				must(t, g.MarkHole(r))
				for _, key := range covered {
					inHole[key] = true
				}
			default:
				b := g.NewBatch()
				if roll < 65 {
					[]func(storage.KeyRange){b.Mend, b.Mend, b.Purge}[roll%3](r)
					for _, key := range covered {
						delete(want, key)
						delete(inHole, key)
					}
				}
				for range 10 {
					key := randomKey(rng)
					want[key] = fmt.Sprint(step)
					b.Put([]byte(key), []byte(want[key]))
				}
				must(t, g.Write(b, mark(step)))
			}
			g = m.State.Group(1)
			export := g.Export()
			same(t, fmt.Sprint(export.Holes()), fmt.Sprint(g.Holes()))
			for _, key := range everyKey() {
				value, err := export.Get([]byte(key))
				if errors.Is(err, storage.ErrHole) != inHole[key] || !inHole[key] && string(value) != want[key] {
					t.Fatalf("step %d: key %q is %q, %v; the holes are %v", step, key, value, err, g.Holes())
				}
				same(t, g.Whole(storage.OneKey([]byte(key))), !inHole[key])
				same(t, caught(func() { g.Get([]byte(key)) }) != nil, inHole[key])
			}
			must(t, export.Close())
			checkScans(t, g, want, inHole, randomRange(rng))
		}
		same(t, records(m.State.Group(2)), map[string]string{"a": "a neighbour"})
	})
}

func TestASnapshotCannotSkipAHoleButReplacesOne(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m := boot()
		whole, holed := m.State.Group(1), m.State.Group(2)
		must(t, errors.Join(put(whole, 1, "a", "1"), put(holed, 1, "a", "0"), holed.MarkHole(storage.OneKey([]byte("b")))))
		_, _, err := holed.Export().Page(nil, 1<<20)
		wantError(t, err, storage.ErrHole)
		must(t, install(holed, exportPages(t, whole, 1), mark(1)))
		m.restart()
		same(t, m.State.Holes(), 0)
		same(t, records(m.State.Group(2)), map[string]string{"a": "1"})
	})
}

func TestASpoiledRecordBecomesAHoleWhereverOpeningCrashes(t *testing.T) {
	for steps, opened := 0, false; !opened; steps++ {
		m := memdisk.New(1)
		d := openMem(t, m)
		g, own := d.State.Group(1), d.State.Group(storage.OwnGroup)
		must(t, errors.Join(put(g, 1, "a", "1", "b", "2"), put(own, 0, "id", "7"), d.State.Flush()))
		same(t, m.Spoil(g.StoredKey([]byte("b"))) && m.Spoil(own.StoredKey([]byte("id"))) && m.Spoil([]byte("o")), true)
		wantError(t, caught(func() { g.Get([]byte("b")) }), storage.ErrDamaged)
		must(t, d.Close())
		m.Fail(steps)
		_, err := m.Open(tiny)
		opened = err == nil
		m.Crash(newRand(steps))
		d = openMem(t, m)
		same(t, d.State.Group(1).Holes(), []storage.KeyRange{storage.OneKey([]byte("b"))})
		same(t, string(d.State.Group(1).Get([]byte("a"))), "1")
		same(t, slices.Collect(maps.Values(records(d.State.Group(storage.OwnGroup)))), []string{"7"})
	}
}
