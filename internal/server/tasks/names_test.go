package tasks

import (
	"fmt"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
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

func TestTheScanOfNamesDoesNotWaitForASave(t *testing.T) {
	c := newStoredCache(t)
	for i := range 3 * scanPageKeys {
		c.setBudget(numbered("old", i), 1)
	}
	c.checkpoint(func() {})
	c.load()
	if c.setBudget(numbered("new", 0), 1); c.names.unscanned != nil {
		t.Error("a change did not make the scan go on")
	}
}

func TestAFilterStaysWithinItsMemoryAndOfUse(t *testing.T) {
	const mostBytes = 500_000
	n, added := newNames(), 0
	for _, c := range []struct{ bitsPerName, mostMistakes int }{{16, 30}, {8, 70}, {4, 220}} {
		for ; added < mostBytes*8/c.bitsPerName; added++ {
			n.add(taskstore.RoutingHash(fmt.Sprint(added)), func() int { return mostBytes })
		}
		size, mistakes := 0, 0
		for _, l := range n.layers {
			size += 8 * len(l.words)
		}
		for i := range 1000 {
			if !n.mayHave(taskstore.RoutingHash(fmt.Sprint(i * added / 1000))) {
				t.Fatal("a name is missing")
			}
			if n.mayHave(taskstore.RoutingHash(fmt.Sprint("new", i))) {
				mistakes++
			}
		}
		if size > mostBytes || mistakes > c.mostMistakes {
			t.Errorf("%d names take %d bytes, and %d of 1000 new ones pass for old", added, size, mistakes)
		}
	}
}

func TestTheStoreKnowsTheLedgersChunksAndTombstones(t *testing.T) {
	task := numbered("trip", 1)
	step := append(taskstore.TaskPrefix(task), "sh12345678"...)
	if !storage.IsChunk(taskstore.ChunkKey(task, 7)) || storage.IsChunk(step) || !taskstore.IsTombstone([]byte{storage.TombstoneTag}) {
		t.Error("the two packages differ on how a task is stored")
	}
}
