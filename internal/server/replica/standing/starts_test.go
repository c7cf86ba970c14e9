package standing

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestOnlyAStartThatMustBeVouchedForTakesAHigherNumber(t *testing.T) {
	o := newVoter()
	founder := o.start(Witnessed).OwnStart()
	s := o.start(Unknown)
	for range 2 {
		report(s, 2, 10, founders)
		report(s, 3, 10, founders)
	}
	if founder == 0 || s.OwnStart() <= founder {
		t.Errorf("start %d follows start %d", s.OwnStart(), founder)
	}
	if again := o.start(Witnessed).OwnStart(); again != s.OwnStart() {
		t.Errorf("a witnessed restart has number %d in place of %d", again, s.OwnStart())
	}
}

func TestAPeersEarlierStartStaysOutdatedAfterARestart(t *testing.T) {
	o := newVoter()
	s := o.start(Witnessed)
	s.NoteStarts(2, 20, []*wire.Start{{Member: 3, Number: 30}})
	s.NoteStarts(2, 19, []*wire.Start{{Member: 3, Number: 29}})
	s = o.start(Unknown)
	if !s.Outdated(2, 19) || !s.Outdated(3, 29) {
		t.Error("an earlier start counts again")
	}
	if s.Outdated(2, 20) || s.Outdated(2, 0) {
		t.Error("the latest start, or a message with no number, is refused")
	}
}

func TestASupersededReplicaNeedsEveryReportAgain(t *testing.T) {
	o := newVoter()
	s := o.start(Unknown)
	report(s, 2, 10, founders)
	delayed := &wire.Report{Nonce: s.Nonce(), Config: founders}
	rival := s.OwnStart() + 1
	if !s.NoteStarts(3, firstStart, []*wire.Start{{Member: 1, Number: rival}}) || s.OwnStart() <= rival {
		t.Fatalf("it goes on as start %d, beside start %d", s.OwnStart(), rival)
	}
	s.Receive(2, delayed)
	expectPeers(t, "unreported", s.Unreported(), 2, 3)

	for range 2 {
		report(s, 2, 10, founders)
		report(s, 3, 10, founders)
	}
	s.NoteStarts(3, firstStart, []*wire.Start{{Member: 1, Number: s.OwnStart() + 1}})
	if s.Vouched() || o.start(Witnessed).Vouched() {
		t.Error("it stays vouched for")
	}
}
