package standing

import (
	"slices"

	"intentledger/internal/server/wire"
)

// A witness, a gap in the log or a leader can prove that a disk has gone back in time. One such disk loses
// nothing, since the other voters' reports cover it. But if a majority of the voters have old or empty disks,
// a write may have been on those alone. Each of them says so in its reports until it has caught up. The first
// replica to be vouched for has heard them all, and owes a hold.

// WentBack reports whether the disk is known to be an old copy, and has not caught up since.
func (s *Standing) WentBack() bool { return s.wentBack }

// NoteAcknowledged takes the index up to which the leader counts on this replica's log. It reports whether
// that shows a loss which the replica knew nothing of, as after a snapshot of the machine with its memory.
// The replica is then no longer vouched for, and must leave Raft at once.
func (s *Standing) NoteAcknowledged(index uint64) (wentBack bool) {
	if !s.Good() || index <= s.log.Last().Index {
		return false
	}
	s.vouched, s.wentBack = false, true
	s.store()
	return true
}

// diskLoss is what a voter's latest report says of its disk.
type diskLoss struct{ wentBack, blank bool }

// lossIsNewsFor is how long a report of a loss can bring a hold. Peers are asked again five times meanwhile.
const lossIsNewsFor = 5 * AskEvery

// oldLosses lists the peers on whose old reports a hold would rest. One may have caught up before another lost
// its disk, so the replica waits to hear from it again, as it would if the old report had never come.
func (s *Standing) oldLosses() []uint64 {
	if !s.majorityWentBack() {
		return nil
	}
	return slices.DeleteFunc(s.votersBut(nil), func(id uint64) bool {
		return s.inquiry.losses[id] == diskLoss{} || s.replica.Now()-s.inquiry.reportedAt[id] <= lossIsNewsFor
	})
}

// settleLosses follows the last report of the last round. In the first, an empty replica may still have been a
// newcomer, and have lost nothing.
func (s *Standing) settleLosses() {
	if s.majorityWentBack() {
		s.logger.Warn("most of this group's disks are old or empty, so acknowledged writes may be lost; a partition is held until intentledger release-hold")
		s.OweHold(s.replica.Rand().Uint64())
		s.inquiry.topTerm = s.unusedTerm() // A disk with the lost writes may yet be put back.
	}
}

// majorityWentBack is false of empty disks alone. They give no vote, so their group waits for an operator.
func (s *Standing) majorityWentBack() bool {
	losses := s.inquiry.losses
	losses[s.self] = diskLoss{s.wentBack, s.blank}
	mostHaveLost := func(voters []uint64) bool {
		lost := 0
		for _, id := range voters {
			if losses[id].wentBack || losses[id].blank {
				lost++
			}
		}
		return len(voters) == 0 || lost > len(voters)/2
	}
	quorumHasLost := func(c *wire.Config) bool { return mostHaveLost(c.Voters) && mostHaveLost(c.Outgoing) }
	wentBack := func(id uint64) bool { return losses[id].wentBack }
	return slices.ContainsFunc(s.Voters(), wentBack) && slices.ContainsFunc(s.Configs(), quorumHasLost)
}
