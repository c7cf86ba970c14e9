package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

func readPages(t testing.TB, e *storage.Export, maxBytes int) (pages [][]byte) {
	t.Helper()
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		data, next, err := e.Page(cursor, maxBytes)
		must(t, err)
		pages, cursor = append(pages, data), next
	}
	must(t, e.Close())
	return pages
}

func exportPages(t testing.TB, g *storage.GroupState, maxBytes int) [][]byte {
	t.Helper()
	return readPages(t, g.Export(), maxBytes)
}

func install(g *storage.GroupState, pages [][]byte, m storage.Mark) error {
	im := g.Import()
	for _, page := range pages {
		if err := im.Add(page); err != nil {
			return err
		}
	}
	return im.Install(m)
}

// fill gives a group records of many sizes at index 7.
func fill(t testing.TB, g *storage.GroupState) map[string]string {
	pairs := []string{"", "the empty key", "\x00", "", "\xff\xff", "the last key"}
	for i, rng := 0, newRand(1); i < 20; i++ {
		pairs = append(pairs, fmt.Sprint("key", i), string(randomBytes(rng, i*40)))
	}
	must(t, put(g, 7, pairs...))
	return records(g)
}

func TestAnExportIsFrozenAndAnImportIsInvisibleUntilInstalled(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		from, to := boot(), boot()
		source := from.State.Group(1)
		want := fill(t, source)
		must(t, errors.Join(put(from.State.Group(2), 1, "next", "door"), put(to.State.Group(1), 3, "old", "record")))
		exports := map[int]*storage.Export{0: source.Export(), 1000: source.Export(), 1 << 20: source.Export()}
		must(t, errors.Join(put(source, 8, "key1", "later"), from.State.Drop(1)))

		for maxBytes, e := range exports {
			same(t, e.Mark(), mark(7))
			g := to.State.Group(1)
			before, im := records(g), g.Import()
			for _, page := range readPages(t, e, maxBytes) {
				if len(page) > max(maxBytes, 800)+40 {
					t.Errorf("a page of %d bytes, for a limit of %d", len(page), maxBytes)
				}
				must(t, im.Add(page))
				same(t, records(g), before)
			}
			must(t, errors.Join(im.Install(mark(7)), im.Abandon()))
			same(t, records(g), want)
			to.restart()
			g = to.State.Group(1)
			same(t, records(g), want)
			same(t, g.Mark(), mark(7))
			must(t, put(g, 9, "old", "again"))
		}
	})
}

func TestAnEmptyStateCanBeExported(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m := boot()
		fill(t, m.State.Group(1))
		must(t, install(m.State.Group(1), exportPages(t, m.State.Group(2), 100), storage.Mark{}))
		same(t, records(m.State.Group(1)), map[string]string{})
	})
}

func TestADiskClosesWithAnExportOpen(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		m := boot()
		e := m.State.Group(1).Export()
		m.restart()
		must(t, e.Close())
	})
}

func TestAnImportRefusesBadPagesAndCarriesOn(t *testing.T) {
	onBoth(t, func(t *testing.T, boot func() *machine) {
		from, twin, to := boot(), boot(), boot()
		want := fill(t, from.State.Group(1))
		fill(t, twin.State.Group(1))
		pages, twins := exportPages(t, from.State.Group(1), 1000), exportPages(t, twin.State.Group(1), 1000)

		im := to.State.Group(1).Import()
		wantError(t, im.Add(pages[1]), storage.ErrBadPage)
		for i, page := range pages {
			for at := range page {
				flipped := bytes.Clone(page)
				flipped[at] ^= 4
				wantError(t, im.Add(flipped), storage.ErrBadPage)
				wantError(t, im.Add(page[:at]), storage.ErrBadPage)
			}
			if i > 0 {
				wantError(t, im.Add(twins[i]), storage.ErrBadPage)
				wantError(t, im.Install(mark(7)), storage.ErrBadPage)
			}
			must(t, im.Add(page))
			wantError(t, im.Add(page), storage.ErrBadPage)
		}
		wantError(t, im.Add(pages[0]), storage.ErrBadPage)
		wantError(t, im.Install(mark(8)), storage.ErrBadPage)
		must(t, im.Install(mark(7)))
		same(t, records(to.State.Group(1)), want)
	})
}

func TestAnAbandonedImportLeavesNothing(t *testing.T) {
	m := memdisk.New(1)
	d := openMem(t, m)
	fill(t, d.State.Group(1))
	before, im := m.Records(), d.State.Group(2).Import()
	must(t, errors.Join(im.Add(exportPages(t, d.State.Group(1), 1000)[0]), im.Abandon()))
	settleErasure(t, d)
	same(t, m.Records(), before)
}

func TestACrashAtEveryStepOfAnImportLeavesOneWholeState(t *testing.T) {
	source := openMem(t, memdisk.New(1)).State.Group(1)
	imported, old := fill(t, source), map[string]string{"old": "record"}
	pages := exportPages(t, source, 1000)
	for step, finished := 0, false; !finished; step++ {
		for seed := range 10 {
			m := memdisk.New(2)
			d := openMem(t, m)
			must(t, errors.Join(put(d.State.Group(1), 3, "old", "record"), d.State.Flush()))
			overhead := m.Records() - len(old)
			m.Fail(step)
			finished = install(d.State.Group(1), pages, mark(7)) == nil
			m.Crash(newRand(seed))

			d = openMem(t, m)
			g := d.State.Group(1)
			got := records(g)
			isNew, isOld := g.Mark().Index == 7 && maps.Equal(got, imported), g.Mark().Index == 3 && maps.Equal(got, old)
			if !isNew && (finished || !isOld) {
				t.Fatalf("step %d: %d records at index %d", step, len(got), g.Mark().Index)
			}
			settleErasure(t, d)
			same(t, m.Records()-overhead, len(got))
			same(t, records(d.State.Group(2)), map[string]string{})
		}
	}
}
