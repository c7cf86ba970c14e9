package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Partitions are asked for less than a whole page, and one of them has most of the claims.
func TestMergedPagesSkipNoClaim(t *testing.T) {
	const claims, share, limit = 500, 3, 10
	rng := rand.New(rand.NewPCG(1, 2))
	partitions := make([][]int64, 6)
	for since := range int64(claims) {
		i := max(rng.IntN(12)-6, 0)
		partitions[i] = append(partitions[i], since)
	}
	next := int64(0)
	for more := true; more; {
		var pages []*wire.WaitingPage
		for _, all := range partitions {
			from, _ := slices.BinarySearch(all, next)
			page := &wire.WaitingPage{More: len(all)-from > share}
			for _, since := range all[from:min(from+share, len(all))] {
				page.Waiters = append(page.Waiters, &wire.Waiter{Claim: &v1.WaitingClaim{SinceMs: since, Claim: &v1.Claim{}}})
			}
			pages = append(pages, page)
		}
		merged := mergeWaiting(pages, limit)
		if n := len(merged.Waiters); n == 0 || n > limit {
			t.Fatalf("a page has %d claims", n)
		}
		for _, w := range merged.Waiters {
			if w.Claim.SinceMs != next {
				t.Fatalf("got claim %d, want %d", w.Claim.SinceMs, next)
			}
			next++
		}
		more = merged.More
	}
	if next != claims {
		t.Fatalf("the pages ended after %d claims", next)
	}
}
