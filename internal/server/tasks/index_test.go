package tasks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"intentledger/internal/server/ledger"
)

// Real collisions cannot be found, so the others are planted under the hash of the one task
// that is looked up, added and removed.
func TestTasksWithOneHashStayApart(t *testing.T) {
	key := ledger.Key{Namespace: "ns", Name: "trip"}
	hash := hashKey(key)
	for seed := range uint64(40) {
		rng, x := rand.New(rand.NewPCG(seed, 0)), index{byHash: newTable()}
		add := func(key ledger.Key) *slot {
			s := x.add(hash)
			x.startPacked(s, key, 0)
			return s
		}
		var others []*slot
		plant := func() {
			for range rng.IntN(3) {
				name := fmt.Sprint(len(others))
				other := add([]ledger.Key{{Namespace: key.Namespace, Name: name}, {Namespace: name, Name: key.Name}}[rng.IntN(2)])
				others = append(others, other)
			}
		}
		plant()
		if x.lookUp(key) != nil {
			t.Fatalf("seed %d: another task passes for one that is not in memory", seed)
		}
		own := add(key)
		plant()
		if x.lookUp(key) != own {
			t.Fatalf("seed %d: the task is not found among %d others", seed, len(others))
		}
		x.remove(own)
		var left []*slot
		for id, next := x.byHash.find(hash, hash); id != 0; id, next = x.byHash.find(hash, next) {
			left = append(left, x.slot(id))
		}
		if !slices.Equal(left, others) || x.byHash.used != len(others) {
			t.Fatalf("seed %d: %d of %d others are left, in %d cells", seed, len(left), len(others), x.byHash.used)
		}
	}
}

// The hashes have few homes, on both sides of the table's end, so their runs overlap and wrap round.
func TestATableFindsWhatItHoldsAndNothingElse(t *testing.T) {
	rng, cells := rand.New(rand.NewPCG(1, 2)), newTable()
	var held []cell
	holds := func(c cell) bool {
		id, next := cells.find(c.hash, c.hash)
		for id != 0 && id != c.id {
			id, next = cells.find(c.hash, next)
		}
		return id != 0
	}
	for step := range 1500 {
		if rng.IntN(100) < 55 || len(held) == 0 {
			held = append(held, cell{rng.Uint32N(40) - 20, slotID(step + 1)})
			cells.add(held[len(held)-1])
		} else {
			i := rng.IntN(len(held))
			gone := held[i]
			held = slices.Delete(held, i, i+1)
			if cells.remove(gone); holds(gone) {
				t.Fatalf("step %d: %v is still found", step, gone)
			}
		}
		for _, c := range held {
			if !holds(c) {
				t.Fatalf("step %d: %v is lost", step, c)
			}
		}
	}
	if len(cells.cells) == firstCells || cells.used != len(held) {
		t.Errorf("%d of %d cells are used, for %d", cells.used, len(cells.cells), len(held))
	}
}
