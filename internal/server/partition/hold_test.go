package partition

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func (m *member) liveAttempts() (n int) {
	for e := range m.partition.tasks.Busy() {
		n += e.Task.Attempts()
	}
	return n
}

func TestAHoldFencesAFewAttemptsAtATimeAndNoneActsMeanwhile(t *testing.T) {
	const attempts = 8 * fencedPerEntry
	g := newGroup(t)
	begun := g.sendMany(attempts, func(i int) any { return g.beginning(fmt.Sprint("task-", i/2), fmt.Sprint(i), time.Hour) })
	g.await(begun...)

	leader := g.leader()
	leader.replica.OweHold(1)
	g.until("the hold is committed", func() bool { return leader.partition.Honours(1) && leader.replica.Serving() })
	if live := leader.liveAttempts(); live < attempts/2 {
		t.Fatalf("only %d attempts are left after the first entries", live)
	}
	release := leader.partition.release(&judgement{}, &wire.ReleaseHold{Floor: leader.partition.hold.Floor})
	if connect.Code(release.Result.GetError().GetCode()) != connect.CodeUnavailable {
		t.Errorf("an early release is answered %v", release)
	}
	late := g.send(&v1.FinishRequest{Attempt: begun[attempts-1].result.GetBegin().Attempt})
	g.until("the late request is answered", late.answered)
	if late.result.GetError().GetRefusal().GetReason() != v1.Reason_REASON_FENCED || leader.liveAttempts() == 0 {
		t.Errorf("with %d attempts left, the last one is answered %v", leader.liveAttempts(), late.result)
	}
	g.until("all are fenced", func() bool { return !leader.partition.fencing() })
	if live := leader.liveAttempts(); live != 0 {
		t.Errorf("%d attempts have outlived the hold", live)
	}
}

// A node that has sent a call twice hides the answer of a copy that changed nothing, since the other may have.
func TestTheAnswerToARepeatedImportSaysThatNothingChanged(t *testing.T) {
	task := ledger.New(&ledger.Env{}, ledger.Key{Name: "trip"})
	request := &v1.ImportRequest{Task: "trip", Step: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Provider: "hotel"}
	command := wire.ForReview("", &wire.Review{Kind: &wire.Review_Import{Import: request}})
	for _, repeat := range []bool{false, true} {
		if reply := importReply(task.Apply(command, 1, true)); reply.Unchanged != repeat || reply.Review.Import.Imported == repeat {
			t.Errorf("as a repeat (%v), it is answered %v", repeat, reply)
		}
	}
}
