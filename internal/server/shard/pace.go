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

// fullRound writes share a sync well enough, so they wait only for the log.
const fullRound = 96

type rounds struct {
	inRound bool
}

// pace needs no timer: acknowledgements and new requests bring passes, and at worst the next tick does.
func (s *Shard) pace() {
	was := s.inRound
	s.inRound = (s.gathered() < fullRound || s.disk.Writing()) && slices.ContainsFunc(s.replicas, func(r *replica.Replica) bool { return r.ProposedWithin(roundAtMost) })
	if was && !s.inRound {
		for _, r := range s.replicas {
			if r.Queued() {
				s.wake(&s.groups[r.Group()])
			}
		}
	}
}

// gathered counts the writes that have yet to be judged.
func (s *Shard) gathered() (writes int) {
	for _, r := range s.replicas {
		writes += r.Gathered()
	}
	return writes
}
