package partition

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/tasks"
	"intentledger/internal/server/wire"
)

// closeTask returns its refusal, or nil.
func (g *group) closeTask(request *v1.CloseTaskRequest) *v1.Error {
	c := &asked{leader: g.leader()}
	c.Request = call.Request{Owner: c}
	c.Describe(wire.ForReview(namespace, &wire.Review{Kind: &wire.Review_Close{Close: request}}))
	g.leader().replica.Serve(&c.Request)
	g.until("the close is answered", func() bool { return c.replied })
	return c.result.GetError()
}

func (g *group) leaveInDoubt(task string) {
	a := g.begin(task, "s", testLease)
	g.do(&v1.ClaimRequest{Attempt: a, ClaimId: g.unique(), Seq: 1, Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}, Request: make([]byte, 2000)})
	g.do(&v1.ReleaseRequest{Attempt: a})
}

func TestTasksThatOnlyWaitLeaveMemoryAndAreStillListed(t *testing.T) {
	const waiting = 100
	g := newGroup(t)
	var entries []weak.Pointer[tasks.Entry]
	for i := range waiting {
		task := fmt.Sprint("trip ", i)
		g.leaveInDoubt(task)
		entries = append(entries, weak.Make(g.leader().partition.tasks.Find(ledger.Key{Namespace: namespace, Name: task})))
	}
	g.run(10 * time.Second) // Until then, checkpoints leave live tasks out.
	g.emptyCaches()
	g.leader().offers = nil
	runtime.GC()
	held := 0
	for _, e := range entries {
		if e.Value() != nil {
			held++
		}
	}
	if held > waiting/10 {
		t.Errorf("%d of %d tasks are still in the leader's heap", held, waiting)
	}
	page := g.leader().partition.lead.listStuck(namespace, &wire.WaitingQuery{Limit: 2 * waiting})
	if len(page.Waiters) != waiting {
		t.Fatalf("%d claims are listed", len(page.Waiters))
	}
	for _, w := range page.Waiters {
		if w.Claim.Claim.State != v1.ClaimState_CLAIM_STATE_IN_DOUBT {
			t.Fatalf("listed: %v", w)
		}
	}
}

func TestAShortagePutsOffTheSweepOfIdleTasks(t *testing.T) {
	const due = 100
	g := newGroup(t)
	for i := range due {
		task := fmt.Sprint("trip ", i)
		g.do(&v1.FinishRequest{Attempt: g.begin(task, "s", testLease)})
		g.closeTask(&v1.CloseTaskRequest{Task: task, RetentionMs: 60_000})
	}
	g.emptyCaches()
	leader := g.leader()
	leader.replica.Writes().MemoryShort = true
	g.paused += time.Hour
	if g.run(3 * sweepEvery); leader.judged > 0 {
		t.Errorf("%d tasks were brought into memory that is short", leader.judged)
	}
	leader.replica.Writes().MemoryShort = false
	g.until("every task has had its turn", func() bool { return leader.judged >= due })
}

func TestAShortageShedsOnlyTheClosesThatWouldMakeATaskLive(t *testing.T) {
	g := newGroup(t)
	for _, task := range []string{"idle", "kept"} {
		g.do(&v1.FinishRequest{Attempt: g.begin(task, "s", testLease)})
	}
	g.leaveInDoubt("live")
	cancelling := func(task string) *v1.CloseTaskRequest {
		return &v1.CloseTaskRequest{Task: task, Cancel: true, Note: "off"}
	}
	g.leader().replica.Writes().MemoryShort = true
	if refusal := g.closeTask(cancelling("idle")); refusal.GetRefusal().GetRetryAfterMs() == 0 {
		t.Errorf("an idle task's close is answered %v", refusal)
	}
	for _, request := range []*v1.CloseTaskRequest{cancelling("live"), {Task: "kept"}} {
		if refusal := g.closeTask(request); refusal != nil {
			t.Errorf("%v is answered %v", request, refusal)
		}
	}
	g.leader().replica.Writes().MemoryShort = false
	if refusal := g.closeTask(cancelling("idle")); refusal != nil {
		t.Errorf("after the shortage: %v", refusal)
	}
}
