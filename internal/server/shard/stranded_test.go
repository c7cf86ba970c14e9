package shard

import (
	"slices"
	"testing"
)

func TestATickTriesOnlyTheOldestCallsOfAGroupWithNoLeader(t *testing.T) {
	s, g := &Shard{}, &group{}
	for range 10_000 {
		g.waiting = append(g.waiting, &Call{})
	}
	all := slices.Clone(g.waiting)
	first := s.takeStranded(g, true)
	if len(first) != mostRetriedInVain || !slices.Contains(s.stranded, g) {
		t.Fatalf("%d calls are tried, and %d groups are left for the next tick", len(first), len(s.stranded))
	}
	if !slices.Equal(slices.Concat(first, s.takeStranded(g, false)), all) {
		t.Fatal("with a leader, the others are not all tried in their order")
	}
}
