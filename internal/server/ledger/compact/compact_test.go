package compact

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"intentledger/internal/server/ledger/history"
)

func TestContainersAgreeWithAMapOnBothSidesOfTheirChangeOfForm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorted Ordered[history.Offset]
	var hashed Table[history.Offset, history.Offset]
	want := map[history.Offset]bool{}
	for round := range 4000 {
		at, growing := history.Offset(1+random.IntN(3*FlatEntries)), round/500%2 == 0
		switch {
		case growing && !want[at]:
			want[at] = true
			sorted.Add(at, &at)
			hashed.Add(at, &at)
		case !growing && want[at]:
			delete(want, at)
			sorted.Remove(at)
			hashed.Remove(at)
			hashed.Shrink()
		}
		var got []history.Offset
		for next := sorted.Next(0, OldestFirst); next != nil; next = sorted.Next(*next+1, OldestFirst) {
			got = append(got, *next)
		}
		if !slices.Equal(got, slices.Sorted(maps.Keys(want))) || hashed.Len() != len(want) || (hashed.Get(at) != nil) != want[at] {
			t.Fatalf("in round %d they have %v and %d entries, want %v", round, got, hashed.Len(), want)
		}
	}
}
