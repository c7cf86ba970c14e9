package storage_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/server/storage"
)

// putTasks stores a text in a group's history files, and in its tables.
func putTasks(g *storage.GroupState, task int, text string) error {
	return errors.Join(put(g, 1, chunkKey(task, 0), text), putSecrets(g, taskPrefix(task)+"s", text, 2000))
}

func TestARebuildHoldsUpNoOtherGroupsErasure(t *testing.T) {
	t.Parallel()
	for _, dropped := range []bool{false, true} {
		t.Run(fmt.Sprint("dropped ", dropped), func(t *testing.T) {
			t.Parallel()
			dir := realDir(t)
			d, follower := openWithFiles(t, vfs.Default, dir), openWithFiles(t, vfs.NewMem(), "/data")
			other, pulled := d.State.Group(1), d.State.Group(2)
			must(t, errors.Join(putTasks(other, 1, "passport"), putTasks(other, 2, "licence"), putTasks(pulled, 3, "itinerary"), d.State.Flush()))
			want, rebuild := records(pulled), pulled.Export()
			must(t, errors.Join(erase(other, taskPrefix(1)), erase(pulled, taskPrefix(3))))
			erased := d.State.Erasure.Begin(0)
			await(t, func() bool { return filesWith(t, dir, "passport") == nil })
			if dropped {
				must(t, d.State.Drop(2))
			}
			must(t, erase(other, taskPrefix(2)))
			await(t, func() bool { return filesWith(t, dir, "licence") == nil })
			same(t, erased(), false)

			must(t, install(follower.State.Group(2), readPages(t, rebuild, 40_000), mark(1)))
			same(t, records(follower.State.Group(2)), want)
			await(t, erased)
			same(t, filesWith(t, dir, "itinerary"), []string(nil))
			must(t, errors.Join(d.Close(), follower.Close()))
		})
	}
}

func TestARestartErasesADetachedView(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openWithFiles(t, vfs.Default, dir)
	other, pulled := d.State.Group(1), d.State.Group(2)
	must(t, errors.Join(putTasks(other, 1, "passport"), putTasks(pulled, 2, "itinerary"), d.State.Flush()))
	rebuild := pulled.Export()
	must(t, errors.Join(erase(other, taskPrefix(1)), erase(pulled, taskPrefix(2))))
	d.State.Erasure.Begin(0)
	await(t, func() bool { return filesWith(t, dir, "passport") == nil })
	must(t, errors.Join(d.Close(), rebuild.Close()))

	d = openWithFiles(t, vfs.Default, dir)
	settleErasure(t, d)
	same(t, filesWith(t, dir, "itinerary"), []string(nil))
	must(t, d.Close())
}

func TestWhatALaterSnapshotKeepsInTheTablesIsErasedByTheNextRound(t *testing.T) {
	t.Parallel()
	dir := realDir(t)
	d := openWithFiles(t, vfs.Default, dir)
	g := d.State.Group(1)
	must(t, errors.Join(putSecrets(g, "gone", "passport", 6), putSecrets(g, "kept", "itinerary", 5000), d.State.Flush()))
	earlier := g.ExportOnLane()
	erased, later := d.State.Erasure.Begin(0), g.Export()
	must(t, errors.Join(erase(g, "gone"), earlier.Close()))
	await(t, erased)
	must(t, errors.Join(later.Close(), d.State.Erasure.Finish()))
	settleErasure(t, d)
	same(t, filesWith(t, dir, "passport"), []string(nil))
	must(t, d.Close())
}
