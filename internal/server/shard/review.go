package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

const (
	// listWithin is how long a list of waiting claims waits for a partition: through an election.
	listWithin = time.Second
	// maxGathered bounds the claims or names that all partitions together send for one page.
	maxGathered = 24_000
)

// askEveryPartition gives done the replies of those that answered in time, by partition, and the others' numbers.
func (s *Shard) askEveryPartition(commandFor func(*v1.Route) *wire.Command, done func(replies map[uint32]*wire.ReviewReply, unreached []uint32)) {
	replies := map[uint32]*wire.ReviewReply{}
	var unreached []uint32
	all := NewGather(func() {
		slices.Sort(unreached)
		done(replies, unreached)
	})
	for _, route := range s.dir.Routes {
		s.AskGroup(route.Partition, commandFor(route), listWithin, all.Part(func(reply *wire.Reply) {
			if reply.Review == nil {
				unreached = append(unreached, route.Partition)
			} else {
				replies[route.Partition] = reply.Review
			}
		}))
	}
	all.End()
}

func same(command *wire.Command) func(*v1.Route) *wire.Command {
	return func(*v1.Route) *wire.Command { return command }
}

// shareOfPage is the most that one partition sends for a page.
func (s *Shard) shareOfPage(limit uint32) uint32 {
	return min(limit, uint32(max(maxGathered/len(s.dir.Routes), 1)))
}

func (s *Shard) listWaiting(c *Call, query *wire.WaitingQuery) {
	share := query.CloneVT()
	share.Limit = s.shareOfPage(query.Limit)
	command := wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Waiting{Waiting: share}})
	s.askEveryPartition(same(command), func(replies map[uint32]*wire.ReviewReply, unreached []uint32) {
		var pages []*wire.WaitingPage
		for _, partition := range slices.Sorted(maps.Keys(replies)) {
			pages = append(pages, replies[partition].Waiting)
		}
		merged := mergeWaiting(pages, int(query.Limit))
		merged.Unreached = unreached
		for _, w := range merged.Waiters {
			provider := w.Claim.Claim.Provider
			owner := replies[s.dir.Partition(provider)].GetWaiting()
			w.NoWorker = owner != nil && !owner.NewlyLed && !slices.Contains(owner.Polled, provider)
		}
		c.Finish(&wire.Reply{Review: &wire.ReviewReply{Waiting: merged}})
	})
}

func (s *Shard) countWaiting(c *Call) {
	s.askEveryPartition(same(c.Command), func(replies map[uint32]*wire.ReviewReply, unreached []uint32) {
		var parts []*v1.Backlog
		for _, reply := range replies {
			parts = append(parts, reply.Backlogs.GetBacklogs()...)
		}
		counted := &v1.CountWaitingResponse{Backlogs: mergeBacklogs(parts), Unreached: unreached}
		c.Finish(&wire.Reply{Review: &wire.ReviewReply{Backlogs: counted}})
	})
}

// mergeBacklogs adds up the partitions' parts of each backlog, and puts the largest first.
func mergeBacklogs(parts []*v1.Backlog) (merged []*v1.Backlog) {
	byName := func(a, b *v1.Backlog) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Provider, b.Provider), cmp.Compare(a.State, b.State))
	}
	slices.SortFunc(parts, byName)
	for _, part := range parts {
		if len(merged) == 0 || byName(merged[len(merged)-1], part) != 0 {
			merged = append(merged, part)
			continue
		}
		whole := merged[len(merged)-1]
		whole.Claims += part.Claims
		whole.LongestMs = max(whole.LongestMs, part.LongestMs)
	}
	slices.SortStableFunc(merged, func(a, b *v1.Backlog) int { return cmp.Compare(b.Claims, a.Claims) })
	return merged
}

// mergeWaiting ends its page where the first of the partitions' own ended early, since that
// partition's next claim could belong right after.
func mergeWaiting(pages []*wire.WaitingPage, limit int) *wire.WaitingPage {
	merged := &wire.WaitingPage{}
	ends := map[*wire.Waiter]bool{}
	for _, page := range pages {
		merged.Total += page.Total
		merged.Younger += page.Younger
		merged.Waiters = append(merged.Waiters, page.Waiters...)
		if page.More {
			ends[page.Waiters[len(page.Waiters)-1]] = true
		}
	}
	slices.SortFunc(merged.Waiters, func(a, b *wire.Waiter) int {
		x, y := a.Claim.Claim, b.Claim.Claim
		return cmp.Or(cmp.Compare(a.Claim.SinceMs, b.Claim.SinceMs), cmp.Compare(x.Token, y.Token),
			cmp.Compare(taskstore.RoutingHash(x.Task), taskstore.RoutingHash(y.Task)))
	})
	if i := slices.IndexFunc(merged.Waiters, func(w *wire.Waiter) bool { return ends[w] }); i >= 0 {
		limit = min(limit, i+1)
	}
	merged.More = len(ends) > 0 || len(merged.Waiters) > limit
	merged.Waiters = merged.Waiters[:min(limit, len(merged.Waiters))]
	return merged
}
