package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// newcomerLosses says which messages of partition 1 are lost at present.
type newcomerLosses struct {
	leader, newcomer               *machine
	reports, asks, offers, entries bool // entries are those for the voters

	welcomed bool // a report, lost or not, has shown the newcomer's start as a learner
	offered  bool // the offer of a snapshot has got through
}

func (l *newcomerLosses) drops(from, to *machine, m *wire.GroupMessage) bool {
	switch report := m.GetReport(); {
	case m.Group != 1:
		return false
	case report != nil:
		welcomes := func(learner *wire.Learner) bool { return learner.Nonce == report.Nonce }
		l.welcomed = l.welcomed || slices.ContainsFunc(report.Config.GetLearners(), welcomes)
		return l.reports || from != l.leader // Another voter would give it a lower floor.
	case m.GetAsk() != nil:
		return l.asks
	case m.GetRaft().GetType() == int32(pb.MsgSnap):
		l.offered = l.offered || !l.offers
		return l.offers
	case len(m.GetRaft().GetEntries()) == 0:
		return false
	case to == l.newcomer: // It gets nothing beyond its snapshot. Before that it only rejects them.
		return l.offered
	}
	return l.entries
}

func TestANewcomerThatRestartsBeforeItHasAnyDataStillVotes(t *testing.T) {
	play(t, set(4, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		leader, stays, drained := s.trio()
		newcomer := s.others(leader, stays, drained)[0]
		lost := &newcomerLosses{leader: leader, newcomer: newcomer, reports: true, offers: true}
		s.drops = lost.drops

		// The newcomer's floor is an entry that comes after its welcome, and that it is never sent.
		s.drain(drained, false)
		s.within(3*time.Second, "the leader has welcomed the newcomer", func() bool { return lost.welcomed })
		lost.entries = true
		s.expect(!s.writes(leader, 1, 50*ms), "a write commits on the leader alone")
		lost.reports = false
		s.within(time.Second, "the newcomer has heard its welcome", func() bool { return newcomer.process.view(1).Active() })

		// The leader does not hear of the restart, and makes it a voter.
		lost.asks = true
		newcomer.kill()
		newcomer.start()
		lost.offers = false
		lastIndex := func() uint64 { return leader.process.view(1).Status(s.history.dir.Name).LastIndex }
		floor := lastIndex()
		s.within(3*time.Second, "the leader has logged the new voters", func() bool { return lastIndex() > floor })
		lost.entries = false
		s.within(3*time.Second, "the move is over", func() bool { return !s.history.dir.Placements[1].Moving() })
		s.expect(!newcomer.process.view(1).InGoodStanding(), "the newcomer has no floor left")

		// Only the newcomer can give the leader a second vote.
		each([]*machine{leader, stays}, (*machine).kill)
		stays.wipe()
		s.drops = nil
		each([]*machine{leader, stays}, (*machine).start)
		s.recovers(5*time.Second, 1, leader)
		s.lists(trip, token)
	})
}
