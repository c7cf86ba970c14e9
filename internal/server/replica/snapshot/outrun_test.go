package snapshot

import (
	"math"
	"testing"
)

func TestAViewThatTheLogOutrunsPinsItNoLonger(t *testing.T) {
	p := newPair(t)
	p.offer(0)
	p.sender.Keep(follower, 10)
	if p.sender.Logged(freelyPinnedBytes) || p.sender.Pinned() != 10 {
		t.Fatal("the view was given up within its allowance")
	}
	p.sender.view.sent = 2 * freelyPinnedBytes
	if p.sender.Logged(freelyPinnedBytes) || p.sender.Pinned() != 10 {
		t.Fatal("a pull that keeps up with the log was given up")
	}
	if !p.sender.Logged(1) || p.sender.Pinned() != math.MaxUint64 {
		t.Fatalf("a pull that falls behind pins the log at %d", p.sender.Pinned())
	}
	if p.save(20, "second"); p.offer(0).At.Index != 20 {
		t.Error("the next offer is not of the present state")
	}
}
