package budget

import (
	"math/rand/v2"
	"sync"
	"testing"
)

var limits = Limits{Plain: 1600, Waiting: 800, Large: 800, Unread: 800}

// fill takes one at a time until it is refused, and returns how many it got.
func fill(b *Budget, use Use, p Priority) (got int64) {
	for b.Take(use, 1, p) == nil {
		got++
	}
	return got
}

func TestEachPriorityHasRoomThatLowerOnesCannotTake(t *testing.T) {
	b := New("node", limits)
	for _, step := range []struct {
		use  Use
		p    Priority
		want int64
	}{
		{Plain, NewWork, 1200}, {Waiting, Ongoing, 100}, {Plain, Ongoing, 100}, {Large, Urgent, 100}, {Plain, Urgent, 100}, {Unread, Brief, 100}, {Plain, Brief, 100},
	} {
		if got := fill(b, step.use, step.p); got != step.want {
			t.Errorf("use %d at priority %d got %d, want %d", step.use, step.p, got, step.want)
		}
	}
}

func TestOtherUsesTogetherLeaveRoomForSmallCommits(t *testing.T) {
	b := New("node", limits)
	if got := fill(b, Large, Urgent); got != 800 || b.Take(Large, 1, Urgent) != b.Full(Large) {
		t.Errorf("large operations got %d", got)
	}
	if b.Take(Waiting, 1, NewWork) != nil {
		t.Error("large operations left no room for a Begin that waits")
	}
	fill(b, Unread, Urgent)
	fill(b, Waiting, Urgent)
	if got := fill(b, Plain, Urgent); got != 100 {
		t.Errorf("small commits got %d", got)
	}
}

func TestANamespaceThatFillsEverythingLeavesAnotherItsPart(t *testing.T) {
	for use, want := range limits {
		node := New("node", limits)
		hog := node.ForNamespace()
		fill(hog, Use(use), Brief)
		fill(hog, Plain, Brief)
		if got := fill(node.ForNamespace(), Use(use), NewWork); got != want/AssuredPart {
			t.Errorf("for use %d, the other got %d", use, got)
		}
	}
}

func TestARequestOfAnySizeFitsWhileThereIsRoom(t *testing.T) {
	b := New("node", limits)
	if b.Take(Large, 1<<30, NewWork) != nil || b.Take(Large, 1, Urgent) == nil {
		t.Error("only the first request should be granted")
	}
}

func TestRefusalsAtAnyLevelLeakNothing(t *testing.T) {
	node := New("node", limits)
	namespace := node.ForNamespace()
	var streams sync.WaitGroup
	for range 4 {
		streams.Go(func() {
			stream := new(New("stream", Limits{Plain: 800, Waiting: 400, Large: 200, Unread: 200}).Within(namespace))
			var held Cost
			for i := range 5000 {
				if use, n := Use(rand.IntN(int(uses))), rand.Int64N(50); stream.Take(use, n, Urgent) == nil {
					held[use] += n
				}
				if i%100 == 99 {
					stream.ReturnAll(held)
					held = Cost{}
				}
			}
		})
	}
	streams.Wait()
	for use := range uses {
		if node.Used(use) != 0 || namespace.Used(use) != 0 {
			t.Errorf("use %d holds %d and %d", use, node.Used(use), namespace.Used(use))
		}
	}
}
