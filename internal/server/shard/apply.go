package shard

import (
	"cmp"
	"time"

	"intentledger/internal/server/replica"
)

// Clients wait for what leaders apply, and nobody for what followers do. So followers use the
// loop's spare moments, and fall behind through a burst or a collection of garbage. They must be
// ready to lead, though. Once they have been behind for this long they get their full share.
const followersYieldFor = time.Second

type applier struct {
	// The groups at which the next slices begin. Each goes on where the last one stopped, so a leader's
	// requests gather while all the others have their turns, and then share one entry.
	judgeFrom, applyFrom, followFrom uint32

	followedAt time.Duration // when followers last had nothing left to apply
}

// A leader has judged its entries already, so it applies this many in the time that it judges one.
const appliedPerJudged = 4

// runSlices does a slice of each kind of long work, and reports whether more waits. Without the
// bound, requests bunch into one convoy that is at the loop, the disk or the client in turn,
// and keeps only one of them busy. What is ready for the disk or a peer leaves before each slice.
func (s *Shard) runSlices() (more bool) {
	slice := cmp.Or(s.Replica.MessageBytes, replica.SliceBytes) * s.scheduler.Slices()
	if !s.roundIsFull() {
		s.judgeSlice(slice) // So few gain more from sharing this pass's sync and packets.
	}
	s.sendOut()
	unapplied := s.applySlice(true, appliedPerJudged*slice)
	unjudged := s.judgeSlice(slice)
	s.sendOut()
	leadersBusy := unapplied || unjudged
	followersBehind := s.follow(slice, leadersBusy)
	return leadersBusy || followersBehind || s.working.any((*replica.Replica).Due) // Following can start a job.
}

// sendOut starts all that is ready for the disk, an account or a peer.
func (s *Shard) sendOut() {
	s.disk.WriteLog()
	s.postMail()
	s.sendEnvelopes()
}

func (s *Shard) judgeSlice(budget int) (more bool) {
	for r := range s.working.from(s.judgeFrom) {
		if budget <= 0 && s.manyAndCalm() {
			return true // The others' reads and jobs wait for their turns too.
		}
		if left := r.Judge(budget); left < budget {
			budget, s.judgeFrom = left, r.Group()+1
		}
		more = more || r.Due()
	}
	return more
}

// follow applies the followers' share of a slice, and reports whether more waits.
func (s *Shard) follow(slice int, leadersBusy bool) (behind bool) {
	switch {
	case s.clock.Now-s.followedAt > followersYieldFor:
		slice *= 4 // With five replicas, a node follows four groups for each that it leads.
	case leadersBusy || len(s.awake) > 0:
		slice = 0
	default:
		slice = slice/3 + 1
	}
	if s.applySlice(false, slice) {
		return true
	}
	s.followedAt = s.clock.Now
	return false
}

// applySlice counts a replica that has just been elected as leading.
func (s *Shard) applySlice(leading bool, budget int) (behind bool) {
	from := &s.followFrom
	if leading {
		from = &s.applyFrom
	}
	for r := range s.working.from(*from) {
		if (r.Leader() == s.id) != leading || !r.Behind() {
			continue
		}
		if budget <= 0 {
			return true
		}
		budget, *from = r.Apply(budget), r.Group()+1
		behind = behind || r.Behind()
	}
	return behind
}
