package shard

import (
	"cmp"
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

const (
	// listWithin is how long a list of waiting claims waits for a partition: through an election.
	listWithin = time.Second
	// maxGathered bounds the claims that all partitions together send for one page.
	maxGathered = 24_000
)

func (s *Shard) listWaiting(c *Call, query *wire.WaitingQuery) {
	routes := s.dir.Routes
	share := query.CloneVT()
	share.Limit = min(query.Limit, uint32(max(maxGathered/len(routes), 1)))
	command := wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Waiting{Waiting: share}})
	pages := map[uint32]*wire.WaitingPage{}
	all := NewGather(func() {
		var answered []*wire.WaitingPage
		var unreached []uint32
		for _, route := range routes {
			if page := pages[route.Partition]; page != nil {
				answered = append(answered, page)
			} else {
				unreached = append(unreached, route.Partition)
			}
		}
		merged := mergeWaiting(answered, int(query.Limit))
		merged.Unreached = unreached
		for _, w := range merged.Waiters {
			provider := w.Claim.Claim.Provider
			owner := pages[s.dir.Partition(provider)]
			w.NoWorker = owner != nil && !owner.NewlyLed && !slices.Contains(owner.Polled, provider)
		}
		c.Finish(&wire.Reply{Review: &wire.ReviewReply{Waiting: merged}})
	})
	for _, route := range routes {
		s.AskGroup(route.Partition, command, listWithin, all.Part(func(reply *wire.Reply) { pages[route.Partition] = reply.Review.GetWaiting() }))
	}
	all.End()
}

// mergeWaiting ends its page where the first of the partitions' own ended early, since that
// partition's next claim could belong right after.
func mergeWaiting(pages []*wire.WaitingPage, limit int) *wire.WaitingPage {
	merged := &wire.WaitingPage{}
	ends := map[*wire.Waiter]bool{}
	for _, page := range pages {
		merged.Total += page.Total
		merged.Waiters = append(merged.Waiters, page.Waiters...)
		if page.More {
			ends[page.Waiters[len(page.Waiters)-1]] = true
		}
	}
	slices.SortFunc(merged.Waiters, func(a, b *wire.Waiter) int {
		return cmp.Or(cmp.Compare(a.Claim.SinceMs, b.Claim.SinceMs), cmp.Compare(a.Claim.Claim.Token, b.Claim.Claim.Token))
	})
	if i := slices.IndexFunc(merged.Waiters, func(w *wire.Waiter) bool { return ends[w] }); i >= 0 {
		limit = min(limit, i+1)
	}
	merged.More = len(ends) > 0 || len(merged.Waiters) > limit
	merged.Waiters = merged.Waiters[:min(limit, len(merged.Waiters))]
	return merged
}
