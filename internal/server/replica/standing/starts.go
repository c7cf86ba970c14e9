package standing

import (
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// A member can have two processes at once: a frozen one wakes after its successor was vouched for, or a
// copy of its disk is started. If each made a majority with other peers, the group would have two
// histories. So a replica takes a new, higher start number whenever it must be vouched for, and puts
// that number on every message.
//
// Every replica stores the highest number that it has seen of each member, and ignores messages with a
// lower one. The number is on its disk before it answers an Ask. So once every other voter has reported
// to a start, no voter will ever count a vote, an acknowledgement or an entry from an earlier one.
//
// A new number is only proposed until a peer shows that it has it. So the replica knows which starts of its
// member it has heard of, and an operator's word need outrank no others.
//
// The upper half of a number counts the starts. The lower half is random, so that two copies of one disk
// take different numbers.
const (
	// firstStart is the number of a founder, and of a replica that was vouched for before starts had numbers.
	firstStart = 1
	randomBits = 32
	// An operator's word takes one of this many numbers, so that two copies of one disk differ.
	overruledNumbers = 1 << 16
	// A peer's word that this start is the latest counts for this long.
	acceptedFor = 500 * time.Millisecond
)

// supersededWaits is how long a replica that has lost its standing waits before it asks for it back. By
// then its node has found out which peers cannot reach it, and sends them nothing. So an old process does
// not displace its successor at the peers that still reach the successor.
const supersededWaits = time.Second

// OwnStart is the number that the replica puts on its messages.
func (s *Standing) OwnStart() uint64 { return max(s.proposed, s.startOf(s.self)) }

// Starts lists the highest start that is known of each member, less a proposed one. The list never changes.
func (s *Standing) Starts() []*wire.Start { return s.starts }

func (s *Standing) startOf(member uint64) uint64 {
	for _, start := range s.starts {
		if start.Member == member {
			return start.Number
		}
	}
	return 0
}

// raiseStart reports whether the number is higher than the one that was known.
func (s *Standing) raiseStart(member, number uint64) (raised bool) {
	if number <= s.startOf(member) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(s.starts), func(start *wire.Start) bool { return start.Member == member })
	s.starts = append(others, &wire.Start{Member: member, Number: number})
	return true
}

// proposeStart gives the replica a number above the highest known of its member.
func (s *Standing) proposeStart() {
	count := s.OwnStart()>>randomBits + 1
	s.proposed = count<<randomBits | uint64(s.replica.Rand().Uint32())
}

// withdrawProposal replaces a number that no peer has shown with one just above the last that the replica
// has heard of. Any other start of the member is then a later one, and supersedes this one as soon as a
// peer shows it. The proposed number might have outranked such a start.
func (s *Standing) withdrawProposal() {
	heardOf := s.startOf(s.self)
	if s.proposed > heardOf {
		s.proposed = max(heardOf, firstStart) + 1 + s.replica.Rand().Uint64N(overruledNumbers)
	}
}

// Accepted reports whether a peer has lately shown that it knows no later start of this member.
func (s *Standing) Accepted() bool { return s.replica.Now() < s.acceptedUntil }

// NoteStarts stages what a peer's message says of starts: the sender's own, and those that it knows of.
//
// It reports whether the peer knows a later start of this replica's member. Another process may then have
// voted and acknowledged entries in that member's name, which makes this disk an old one. The replica is
// no longer vouched for, and must leave Raft at once.
func (s *Standing) NoteStarts(from, own uint64, known []*wire.Start) (superseded bool) {
	before := s.OwnStart()
	changed := s.raiseStart(from, own)
	for _, start := range known {
		changed = s.raiseStart(start.Member, start.Number) || changed
		if start.Member == s.self && start.Number == before {
			s.acceptedUntil = s.replica.Now() + acceptedFor
		}
	}
	superseded = s.OwnStart() != before
	if superseded {
		s.superseded = s.vouched
		s.vouched = false
		s.acceptedUntil = 0
		s.proposeStart()
		s.inquiry.renew(s.replica.Rand().Uint64())
	}
	if changed {
		s.store()
	}
	return superseded
}

// Outdated reports whether a message is from an earlier start of a member than the highest known. A
// message with no number is not: it is from a node that has no replica, or from a release of level 1.
func (s *Standing) Outdated(from, start uint64) bool { return start != 0 && start < s.startOf(from) }
