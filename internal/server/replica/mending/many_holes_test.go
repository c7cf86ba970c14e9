package mending

import (
	"fmt"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
)

func TestManyHolesAskForASnapshotAndAreMendedIfNoneComes(t *testing.T) {
	o := newOwner(t, map[uint64]*storage.GroupState{2: storeWithTrip(t, ownMark)})
	holes := append([]storage.KeyRange(nil), o.state.Holes()...)
	for i := range 30_000 {
		lo, hi := taskstore.TaskBounds(ledger.Key{Name: fmt.Sprint(i)})
		holes = append(holes, storage.KeyRange{Lo: lo, Hi: hi})
	}
	m := OfHoles(o.config(), ownMark, holes)
	if m.Tick(); !m.WantsSnapshot() {
		t.Errorf("it waits for %s", m.WaitsFor(name))
	}
	o.run(m)
	o.expectTrip(ownMark)
}
