package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Calls of every bearing, which need and change each other's kinds, must never all be waiting.
func TestSomeCallCanAlwaysGo(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	kind := func() string { return []string{"flight", "lodging", "payment"}[random.IntN(3)] }
	for round := range 20_000 {
		var l line
		for range 2 + random.IntN(6) {
			e := &Effect{Intent: &Intent{Kind: kind()}, IfDiffers: []Policy{Refuse, Replace}[random.IntN(2)]}
			for range random.IntN(3) {
				e.Needs = append(e.Needs, NeedIntent(&Intent{Kind: kind()}))
			}
			l.join(&place{bearing: bearing(random.IntN(int(sameSlot) + 1)), effects: []*Effect{e}})
		}
		for len(l.places) > 0 {
			next := slices.IndexFunc(l.places, func(p *place) bool { return !l.isBehind(p) })
			if next < 0 {
				t.Fatalf("in round %d, each of %d calls waits for another", round, len(l.places))
			}
			l.leave(l.places[next])
		}
	}
}
