package format1_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/mend"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// mendFirst makes one pass over the first store's holes.
func mendFirst(t *testing.T, stores []*storage.GroupState, pageBytes int) {
	own := stores[0]
	for todo := mend.Widen(own.Holes()); len(todo) > 0; {
		assembly := mend.NewAssembly(todo, own.Mark().Index, nil, pageBytes/4)
		for i, source := range stores {
			for keys := assembly.Lacking(); len(keys) > 0; {
				request := &wire.SalvageRequest{Keys: mend.ToWire(keys)}
				page, err := mend.Read(source, request, pageBytes)
				check(t, err)
				keys = assembly.Add(mend.Source(i), request, page)
			}
		}
		batch := own.NewBatch()
		large, err := assembly.Write(batch, ledger.Env{})
		check(t, err)
		check(t, own.Write(batch, own.Mark()))
		for _, task := range large {
			for goesOn := true; goesOn && !task.Done(); {
				source, keys := task.Next()
				page, err := mend.Read(stores[source], &wire.SalvageRequest{Keys: mend.ToWire(keys)}, pageBytes)
				check(t, err)
				goesOn, err = task.Write(own, own.Mark(), page)
				check(t, err)
			}
		}
		todo = storage.Subtract(todo, assembly.Keys())
	}
}

func TestMigratedStoresMendEachOtherUnlessAllHaveLostOneKey(t *testing.T) {
	t.Parallel()
	const tasks = 12
	history, records := booking(t, "ann"), map[string]string{}
	var keys []string
	for n := range tasks {
		at := 0
		for _, chunk := range ledger.CutHistory([]byte(history), 1) {
			keys = append(keys, oldKey(fmt.Sprint("trip-", 10+n), firstChunk[:8]+string([]byte{byte(at)})))
			records[keys[len(keys)-1]], at = string(chunk), at+len(chunk)
		}
	}
	outcomes := map[bool]int{}
	for seed := range uint64(300) {
		rng, losses := rand.New(rand.NewPCG(seed, 0)), make([]int, tasks)
		var stores []*storage.GroupState
		for range 3 {
			m := newMachine(t, records)
			store, from := m.open.State.Group(1), rng.IntN(len(keys)-1)
			to := from + 1 + rng.IntN(len(keys)-from-1)
			check(t, store.MarkHole(storage.KeyRange{Lo: []byte(keys[from]), Hi: []byte(keys[to])}))
			check(t, m.migrate())
			if rng.IntN(6) == 0 { // More damage comes later.
				batch, lost := store.NewBatch(), storage.KeyRange{Lo: []byte("T\x40"), Hi: []byte("T\xc0")}
				batch.Mend(lost)
				check(t, store.Write(batch, oldMark))
				check(t, store.MarkHole(lost))
				from, to = 0, len(keys)-1
			}
			for n := from * tasks / len(keys); n <= to*tasks/len(keys); n++ {
				losses[n]++
			}
			stores = append(stores, store)
		}
		mendFirst(t, stores, 1+rng.IntN(1000))
		whole := len(stores[0].Holes()) == 0
		if outcomes[whole]++; !whole && !slices.Contains(losses, len(stores)) {
			t.Fatalf("seed %d: each task has a good copy, and these holes are left: %v", seed, stores[0].Holes())
		}
		for n := range tasks {
			task := ledger.Key{Namespace: "ns", Name: fmt.Sprint("trip-", 10+n)}
			lo, hi := taskstore.TaskBounds(task)
			if stores[0].Whole(storage.KeyRange{Lo: lo, Hi: hi}) && string(ledger.Open(&ledger.Env{Store: stores[0]}, task).Export(0)) != history {
				t.Fatalf("seed %d: %s is in no hole, and lacks part of its history", seed, task.Name)
			}
		}
	}
	if outcomes[true] < 50 || outcomes[false] < 50 {
		t.Errorf("the stores that were mended, and not: %v", outcomes)
	}
}
