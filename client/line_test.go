package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Calls of every rank, which need and change each other's kinds, must never all be waiting.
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
			at := position{rank: rank(random.IntN(int(grantable) + 1)), kinds: []string{e.Intent.Kind}}
			l.join(&place{position: at, effects: []*Effect{e}})
		}
		for len(l) > 0 {
			next := slices.IndexFunc(l, func(p *place) bool { return len(l.ahead(p)) == 0 })
			if next < 0 {
				t.Fatalf("in round %d, each of %d calls waits for another", round, len(l))
			}
			l.leave(l[next])
		}
	}
}
