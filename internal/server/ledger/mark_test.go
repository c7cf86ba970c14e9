package ledger_test

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestALateMarkPutsNoOldAmountBack(t *testing.T) {
	t.Parallel()
	const first, second = "mark s/1 P amount=100 seq=1", "mark s/1 P amount=250 seq=2"
	for _, c := range []struct {
		name                 string
		before, last, amount string
		refused              bool
	}{
		{"a late copy", first + ";" + second, first, "250", true},
		{"after a mark that changed nothing", "mark s/1 P amount=300 seq=2", first, "300", true},
		{"a repeat of the last", first + ";" + second, second, "250", false},
		{"a return to the first amount", first + ";" + second, "mark s/1 P amount=100 seq=3", "100", false},
		{"a read has no seq", second, "mark s/1 P read", "250", false},
		{"another claim's seq", "claim s/1 Q car; mark s/1 Q amount=1 seq=9", first, "100", false},
		{"a Resolve's seq", "adopt s/1 P seq=9", first, "100", false},
	} {
		for _, tuning := range []*ledger.Tuning{nil, eager} {
			s := newScript(newReplica(t, tuning))
			s.lastAnswer("begin s a; claim s/1 P charge amount=300;" + c.before)
			s.reopen()
			if answer := s.lastAnswer(c.last); strings.HasPrefix(answer, "CONFLICT") != c.refused {
				t.Errorf("%s: the answer is %s", c.name, answer)
			}
			if got := s.lastAnswer("about P"); got != "P CLAIMED amount="+c.amount {
				t.Errorf("%s: %s, want %s", c.name, got, c.amount)
			}
		}
	}
}

func TestAMarkWithAnAmountNeedsASeq(t *testing.T) {
	t.Parallel()
	mark := &v1.MarkRequest{Attempt: &v1.Attempt{Task: "t", Step: "s", Epoch: 1}, Token: "T", Amount: new(int64(100))}
	requireInvalid(t, wire.OpOf(mark), "seq is needed")
}
