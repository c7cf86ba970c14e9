package standing

import (
	"testing"

	"intentledger/internal/server/wire"
)

// Member 1 was cut off as it led, and logged the start of a move from member 3, which the others then carried out.
func TestAConfigThatWasNeverCommittedNeedsNoWordFromItsVoters(t *testing.T) {
	o := newVoter()
	o.disk.last = at(30)
	o.placement = &wire.Placement{Plan: 2, Settled: 2, Target: []uint64{1, 2, 4}}
	s := o.start(Unknown)
	s.NoteConfigs(founders, []*wire.Config{{Index: 30, Plan: 2, Voters: founders.Voters, Learners: []*wire.Learner{{Id: 4}}}})
	settled := &wire.Config{Index: 15, Plan: 2, Settled: true, Voters: o.placement.Target}
	report(s, 2, 15, settled)
	report(s, 4, 15, settled)
	report(s, 2, 15, settled)
	if !report(s, 4, 15, settled) {
		t.Errorf("it waits for %v", s.Unreported())
	}
}

func TestOnlyAnswersToTheSecondRoundEndItAndTheyMayRaiseAFloor(t *testing.T) {
	s := newVoter().start(Unknown)
	delayed := &wire.Report{Nonce: s.Nonce(), Last: Position(at(10)), Config: founders}
	report(s, 2, 10, founders)
	report(s, 3, 10, founders)
	report(s, 2, 10, founders)
	if s.Receive(3, delayed) {
		t.Fatal("a copy of the first answer vouches")
	}
	if !report(s, 3, 11, founders) || s.MayVoteFor(at(10)) {
		t.Errorf("vouched is %v, and its floors are %v", s.Vouched(), s.floors)
	}
}
