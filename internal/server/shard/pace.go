package shard

import (
	"slices"
	"time"

	"intentledger/internal/server/replica"
)

// A shard's leaders propose in rounds: while one round's entries are out, requests gather for the
// next, and then share its packets and syncs. A lone caller never finds a round under way. After
// roundAtMost the next begins anyway, so a slow group or a long link holds up no other for long.
const roundAtMost = 3 * time.Millisecond

// fullRound writes, over all of a node's shards, share a sync well enough and wait for nothing. They
// must not wait for an idle log: among several shards, another would always start a write first.
const fullRound = 96

type rounds struct {
	inRound bool
}

// pace needs no timer: acknowledgements and new requests bring passes, and at worst the next tick does.
func (s *Shard) pace() {
	was := s.inRound
	proposedLately := func(r *replica.Replica) bool { return r.ProposedWithin(roundAtMost) }
	s.inRound = !s.roundIsFull() && slices.ContainsFunc(s.replicas, proposedLately)
	if was && !s.inRound {
		for _, r := range s.replicas {
			if r.Queued() {
				s.wake(&s.groups[r.Group()])
			}
		}
	}
}

func (s *Shard) roundIsFull() bool { return s.gathered()*s.partitionShards() >= fullRound }

// gathered counts the writes that have yet to be judged.
func (s *Shard) gathered() (writes int) {
	for _, r := range s.replicas {
		writes += r.Gathered()
	}
	return writes
}
