package ledger_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPaymentIsFoundBehindManyHolds(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	s.lastAnswer("set requires=payment within=1000 or-cancel; begin s a")
	for n := range 40 {
		s.lastAnswer(fmt.Sprintf("claim s/1 H%d payment subject=extras%[1]d for=hold amount=50; commit s/1 H%[1]d", n))
	}
	if got := s.lastAnswer("claim s/1 P payment subject=rooms for=charge amount=900; commit s/1 P finish; upkeep later=2000; listed"); got != "listed: nothing" || s.Closed() {
		t.Errorf("the paid trip has %s", got)
	}
}

func TestEveryShareOfARebookedHallIsListedAsUnpaid(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	s.lastAnswer("begin s a; claim s/1 H hall amount=1000; commit s/1 H")
	for n := range 200 {
		s.lastAnswer(fmt.Sprintf("claim s/1 P%d payment subject=t%[1]d for=charge amount=5 needs=@hall on-loss; commit s/1 P%[1]d", n))
	}
	s.lastAnswer("finish s/1; report H ENDED" + strings.Repeat("; upkeep", 5))
	for n := range 200 {
		s.lastAnswer(fmt.Sprintf("finding P%d CANCELLED", n))
	}
	if listed := s.lastAnswer("begin t a; claim t/1 N hall amount=1000; commit t/1 N finish" + strings.Repeat("; upkeep", 5) + "; listed"); s.Stalled() {
		t.Errorf("it has yet to finish: %s", listed)
	}
	for n := range 200 {
		if c := s.Claim(s.token(fmt.Sprint("P", n))); len(c.LooseEnds) == 0 {
			t.Fatalf("share %d is not listed", n)
		}
	}
}

func TestAChargeWithNoNeedsIsFoundBehindManyOthers(t *testing.T) {
	t.Parallel()
	const bare = "claim s/1 B payment subject=bare span=900:901 for=charge amount=300; commit s/1 B"
	for _, place := range []int{0, 40, 1100} {
		s := newScript(newReplica(t, nil))
		s.lastAnswer("begin s a; claim s/1 R room amount=300; commit s/1 R; claim s/1 F flight amount=200; commit s/1 F")
		for n := range max(place, 40) + 1 {
			if n == place {
				s.lastAnswer(bare)
			}
			s.lastAnswer(fmt.Sprintf("claim s/1 P%d payment subject=t%[1]d span=1:2 for=charge amount=5 needs=F; commit s/1 P%[1]d", n))
		}
		if listed := s.lastAnswer("finish s/1; report R ENDED; listed"); !strings.Contains(listed, "[B COMMITTED unfounded]") {
			t.Errorf("made after %d others: %s", place, listed)
		}
	}
}

func TestARefundComesOffOneHalfBehindManyOtherPayments(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	s.lastAnswer("begin s a; claim s/1 R room amount=300; commit s/1 R; claim s/1 P payment for=charge amount=300 needs=R; commit s/1 P;" +
		"claim s/1 F payment for=refund key=k amount=20; commit s/1 F; cancel s/1 F; finding F CANCELLED covers-all")
	for n := range 40 {
		s.lastAnswer(fmt.Sprintf("claim s/1 T%d payment subject=t%[1]d for=charge amount=1", n))
	}
	const half = "claim s/1 %s payment subject=%[1]s for=charge amount=150 needs=R priced"
	first, second := s.lastAnswer(fmt.Sprintf(half, "visa")), s.lastAnswer(fmt.Sprintf(half, "amex"))
	if !strings.Contains(first, "amount=130") || !strings.HasPrefix(second, "UNRESOLVED") {
		t.Errorf("the halves are %s, and %s", first, second)
	}
}
