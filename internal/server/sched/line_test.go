package sched

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALineKeepsItsOrderWhereverFlowsLeave(t *testing.T) {
	var l line
	var want []*flow
	dice := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		if len(want) == 0 || dice.IntN(2) == 0 {
			want = append(want, &flow{})
			l.Push(want[len(want)-1])
		} else {
			i := dice.IntN(len(want)) * dice.IntN(2)
			l.Remove(want[i])
			want = slices.Delete(want, i, i+1)
		}
		if len(want) == 0 && (l.First() != nil || len(l.places) > 0) || len(want) > 0 && l.First() != want[0] {
			t.Fatalf("with %d flows in %d places, the wrong one is first", len(want), len(l.places))
		}
	}
}

func TestEachPlaceIsWarmedOnceBeforeItsTurn(t *testing.T) {
	var l line
	for range 3*WarmAtOnce + 5 {
		l.Push(&flow{})
	}
	warmed := map[*flow]int{}
	for f := l.First(); f != nil; f = l.First() {
		for _, p := range l.takeCold() {
			warmed[p.flow]++
		}
		if warmed[f] != 1 {
			t.Fatalf("place %d was warmed %d times", f.place, warmed[f])
		}
		l.Remove(f)
	}
}
