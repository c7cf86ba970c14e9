package tasks

import (
	"fmt"
	"testing"

	"intentledger/internal/server/ledger"
)

func numbered(prefix string, i int) ledger.Key {
	return ledger.Key{Namespace: namespace, Name: fmt.Sprint(prefix, i)}
}

func TestNoStoredTaskIsEverTakenForNew(t *testing.T) {
	c := newStoredCache(t)
	stored := 0
	store := func(n int) {
		for range n {
			c.setBudget(numbered("old", stored), 1)
			stored++
		}
		c.checkpoint(func() {})
		c.Evict(0, func(ledger.Key) bool { return false })
		for i := range stored {
			if c.AtHand(numbered("old", i)) {
				t.Fatalf("task %d of %d passes for new", i, stored)
			}
		}
	}
	store(3 * scanPageKeys)
	c.load()
	if c.AtHand(numbered("new", 0)) {
		t.Fatal("the filter answers after one page of its scan")
	}
	for range 5 { // Each reads a page, and stores tasks on both sides of the scan.
		store(100)
	}
	known := 0
	for i := range 1000 {
		if c.AtHand(numbered("new", i)) {
			known++
		}
	}
	if known < 950 {
		t.Errorf("only %d of 1000 new tasks need no read", known)
	}
}

func TestAFilterThatMayNotGrowIsGivenUp(t *testing.T) {
	n, added := newNames(), 0
	for ; n.add(ledger.RoutingHash(fmt.Sprint(added)), func() int { return 0 }); added++ {
		if added > 100*firstLayerWords {
			t.Fatal("it is never too full")
		}
	}
	if len(n.layers) != 1 || added < firstLayerWords*namesPerWord {
		t.Errorf("it took %d names, in %d layers", added, len(n.layers))
	}
}
