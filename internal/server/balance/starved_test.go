package balance

import (
	"testing"
	"time"

	"intentledger/internal/server/peers"
)

func TestOnlyStallsWithLittleTimeBetweenThemAreStarvation(t *testing.T) {
	const ms = time.Millisecond
	for ran, want := range map[time.Duration]bool{10 * ms: true, 100 * ms: false, 3 * time.Second: false} {
		var stalls Stalls
		if stalls.Note(100*ms, 90*ms) {
			t.Error("one stall counts as starvation")
		}
		if got := stalls.Note(100*ms+ran+90*ms, 90*ms); got != want {
			t.Errorf("with %v between two stalls of 90 ms, starved is %v", ran, got)
		}
	}
}

func TestAStarvedNodeHandsOverOnlyIfAllItsNeighboursAreWell(t *testing.T) {
	for third, want := range map[peers.Health]bool{{Strained: true}: true, {Stalled: true}: false, {WriteTime: time.Second}: false} {
		var table peers.Table
		for id, health := range map[uint64]peers.Health{other: {}, other + 1: third} {
			table.Of(id).Neighbour = true
			table.Of(id).Heard(time.Second, health, false)
		}
		if got := Starved(table.All()).Faster(other); got != want {
			t.Errorf("beside a node that says %+v, it hands over: %v", third, got)
		}
	}
}
