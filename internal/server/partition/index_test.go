package partition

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
	newEntry := func(key ledger.Key) *entry {
		e := &entry{}
		e.task.Init(nil, key)
		return e
	}
	key := ledger.Key{Namespace: "ns", Name: "trip"}
	hash := hashKey(key)
	for seed := range uint64(40) {
		rng, x := rand.New(rand.NewPCG(seed, 0)), index{byHash: map[uint64]*entry{}}
		var others []*entry
		plant := func() {
			for range rng.IntN(3) {
				name := fmt.Sprint(len(others))
				e := newEntry([]ledger.Key{{Namespace: key.Namespace, Name: name}, {Namespace: name, Name: key.Name}}[rng.IntN(2)])
				e.sameHash, x.byHash[hash], others = x.byHash[hash], e, slices.Insert(others, 0, e)
			}
		}
		plant()
		if x.find(key) != nil {
			t.Fatalf("seed %d: another task passes for one that is not in memory", seed)
		}
		own := newEntry(key)
		x.add(own)
		plant()
		if x.find(key) != own {
			t.Fatalf("seed %d: the task is not found among %d others", seed, len(others))
		}
		x.remove(own)
		var left []*entry
		for e := x.byHash[hash]; e != nil; e = e.sameHash {
			left = append(left, e)
		}
		if !slices.Equal(left, others) || len(x.byHash) != min(len(others), 1) {
			t.Fatalf("seed %d: %d of %d others are left, under %d hashes", seed, len(left), len(others), len(x.byHash))
		}
	}
}
