package standing

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestAnOldDiskOwesAHoldOnlyIfASecondRoundShowsAnotherLoss(t *testing.T) {
	for _, staysBlank := range []bool{false, true} {
		s := newVoter().start(Contradicted)
		s.Receive(2, &wire.Report{Nonce: s.Nonce(), Blank: true})
		if report(s, 3, 10, founders) {
			t.Fatal("it is vouched for after one round")
		}
		s.Receive(2, &wire.Report{Nonce: s.Nonce(), Blank: staysBlank})
		if !report(s, 3, 10, founders) || (len(s.OwedHolds()) > 0) != staysBlank {
			t.Errorf("with a peer that stays blank: %v, vouched is %v, and it owes %v", staysBlank, s.Vouched(), s.OwedHolds())
		}
	}
}

func TestAnOldDiskWithNoPeersOwesAHold(t *testing.T) {
	o := newVoter()
	o.config = &wire.Config{Index: 1, Plan: 1, Settled: true, Voters: []uint64{1}}
	if s := o.start(Contradicted); !s.Vouched() || len(s.OwedHolds()) != 1 {
		t.Errorf("vouched is %v, and it owes %v", s.Vouched(), s.OwedHolds())
	}
}

func TestAMajorityOfOldDisksUsesNoTermOfTheLostHistoryAgain(t *testing.T) {
	o := newVoter()
	s := o.start(Contradicted)
	for range 2 {
		s.Receive(2, &wire.Report{Nonce: s.Nonce(), WentBack: true})
		report(s, 3, 10, founders)
	}
	if !s.Vouched() || o.disk.term < TermsSkipped {
		t.Errorf("vouched is %v, in term %d", s.Vouched(), o.disk.term)
	}
}

func TestADiskCountsAsOldUntilItHasCaughtUp(t *testing.T) {
	o := newVoter()
	o.start(Contradicted)
	s := o.start(Witnessed)
	for range 2 {
		report(s, 2, 12, founders)
		report(s, 3, 12, founders)
	}
	if s = o.start(Witnessed); !s.WentBack() {
		t.Error("a restart makes it forget")
	}
	o.appendThrough(s, 12)
	if s.WentBack() || o.start(Witnessed).WentBack() {
		t.Error("it still counts as old")
	}
}

// Node 2 was empty, and may have been rebuilt since, out of this one's hearing.
func TestAReportOfALossThatIsLongPastBringsNoHold(t *testing.T) {
	for _, staysBlank := range []bool{false, true} {
		o := newVoter()
		s := o.start(Contradicted)
		s.Receive(2, &wire.Report{Nonce: s.Nonce(), Blank: true})
		report(s, 3, 10, founders)
		s.Receive(2, &wire.Report{Nonce: s.Nonce(), Blank: true})
		o.now += 2 * lossIsNewsFor
		if report(s, 3, 10, founders) {
			t.Fatalf("it is vouched for on an old report, and owes %v", s.OwedHolds())
		}
		o.now += goneAfter
		report(s, 3, 10, founders)
		if s.Stranded(func(uint64) bool { return false }) || !s.Stranded(func(id uint64) bool { return id == 2 }) {
			t.Errorf("it should be stranded once node 2 is removed, and waits for %v", s.Unreported())
		}
		if !s.Receive(2, &wire.Report{Nonce: s.Nonce(), Blank: staysBlank}) || (len(s.OwedHolds()) > 0) != staysBlank {
			t.Errorf("with a peer that stays blank: %v, vouched is %v, and it owes %v", staysBlank, s.Vouched(), s.OwedHolds())
		}
	}
}
