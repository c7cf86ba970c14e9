package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// A waitingRoom is waiters with made-up rules, which counts the checks.
type waitingRoom struct {
	*waiters
	isBlocked func(*call.Request) bool
	checks    int
	changes   uint64
	proposed  []*call.Request
}

var waitedTask = ledger.Key{Name: "trip"}

func newWaitingRoom() *waitingRoom {
	r := &waitingRoom{isBlocked: func(*call.Request) bool { return true }}
	propose := func(q *call.Request) { r.proposed = append(r.proposed, q) }
	r.waiters = newWaiters(r, propose, func(replica.Job, func() bool) {})
	return r
}

func (r *waitingRoom) parkClaims(n int, subject func(i int) string) (requests []*call.Request) {
	for i := range n {
		op := wire.OpOf(&v1.ClaimRequest{Intent: &v1.Intent{Kind: "seat", Subject: subject(i)}})
		q := &call.Request{Task: waitedTask, Command: wire.ForOp(namespace, op), WaitUntil: time.Minute}
		r.park(q, q.WaitUntil)
		requests = append(requests, q)
	}
	return requests
}

func (r *waitingRoom) blocked(q *call.Request) bool {
	r.checks++
	return r.isBlocked(q)
}

func (r *waitingRoom) version(ledger.Key) uint64 { return r.changes + 1 }

func (r *waitingRoom) change() {
	r.changes++
	r.changed(waitedTask)
	finish(r.step)
}

func ownSlot(i int) string { return fmt.Sprint(i) }
func oneSlot(int) string   { return "12a" }

func TestAChangeCostsFewChecksHoweverManyWait(t *testing.T) {
	const n = 10_000
	r := newWaitingRoom()
	r.parkClaims(n, ownSlot)
	for range n { // The doubts are settled one by one, and the last opens the gate.
		r.change()
	}
	if r.checks > n*checksPerChange || len(r.proposed) > 0 {
		t.Fatalf("%d changes took %d checks, and woke %d", n, r.checks, len(r.proposed))
	}
	r.isBlocked = func(*call.Request) bool { return false }
	r.change()
	if len(r.proposed) != n {
		t.Fatalf("the open gate woke %d without a tick", len(r.proposed))
	}
}

func TestARequestThatCanPassIsFoundBehindManyThatCannot(t *testing.T) {
	const n = 10_000
	for name, subject := range map[string]func(int) string{"one slot": oneSlot, "a slot each": ownSlot} {
		r := newWaitingRoom()
		last := r.parkClaims(n, subject)[n-1]
		r.isBlocked = func(q *call.Request) bool { return q != last }
		r.change()
		for range 2 * n / checksPerTick {
			r.tick(0)
			finish(r.step)
		}
		if !slices.Equal(r.proposed, []*call.Request{last}) || r.checks > n {
			t.Errorf("%s: %d checks woke %d", name, r.checks, len(r.proposed))
		}
	}
}

func TestAQueueThatCanAllPassTakesFewRounds(t *testing.T) {
	const n = 20_000
	r := newWaitingRoom()
	requests := r.parkClaims(n, oneSlot)
	r.isBlocked = func(*call.Request) bool { return false }
	r.change()
	for rounds, answered := 0, 0; answered < n; rounds++ {
		if rounds > 2*n/maxWindow {
			t.Fatalf("%d rounds answered %d", rounds, answered)
		}
		for _, q := range r.proposed[answered:] {
			r.answered(q)
		}
		answered = len(r.proposed)
		finish(r.step)
	}
	if !slices.Equal(r.proposed, requests) || r.has(waitedTask) {
		t.Fatal("they were not woken once each in order, or the task is still listed")
	}
}

func TestAWaitEndsOnceByItsTimeOrItsCaller(t *testing.T) {
	r := newWaitingRoom()
	requests := r.parkClaims(3, oneSlot)
	requests[1].Unpark()
	r.tick(time.Minute)
	finish(r.step)
	gone := requests[1]
	if len(r.proposed) != 2 || slices.Contains(r.proposed, gone) || r.has(waitedTask) {
		t.Fatalf("%d are proposed", len(r.proposed))
	}
}

func TestASlotPassesDownItsQueueInLinearTime(t *testing.T) {
	const n = 500
	g := newGroup(t)
	begun := g.sendMany(n, func(i int) any { return g.beginning("trip", fmt.Sprint(i), time.Minute) })
	g.await(begun...)
	g.leader().judged = 0
	claims := g.sendMany(n, func(i int) any {
		return &v1.ClaimRequest{
			Attempt: begun[i].result.GetBegin().Attempt, ClaimId: g.unique(), Provider: "air",
			Intent: &v1.Intent{Kind: "seat"}, WaitMs: 30_000,
		}
	})
	for i, c := range claims {
		g.await(c)
		if !c.result.GetClaim().Granted {
			t.Fatalf("claim %d is answered %v", i, c.result)
		}
		g.do(&v1.FailRequest{Attempt: begun[i].result.GetBegin().Attempt, Token: c.result.GetClaim().Claim.Token, Declined: true})
	}
	// Each is refused, granted and declined, and may be woken in vain once.
	if judged := g.leader().judged; judged > 4*n {
		t.Errorf("%d commands were judged", judged)
	}
	g.demandShortPasses()
}

func finish(step func() (done bool)) {
	for done := false; !done; {
		done = step()
	}
}

func TestARefusalThatLingersIsHeldBrieflyHoweverOftenItIsJudged(t *testing.T) {
	t.Parallel()
	q, lingers, blocked := &call.Request{WaitUntil: time.Minute}, &ledger.Outcome{Lingers: true}, &ledger.Outcome{Blocked: true}
	for _, judged := range []struct {
		outcome   *ledger.Outcome
		at, until time.Duration
	}{
		{lingers, time.Second, time.Second + lingerTime},
		{lingers, time.Second + lingerTime/2, time.Second + lingerTime},
		{blocked, time.Second + lingerTime/2, time.Minute},
		{lingers, 10 * time.Second, 10*time.Second + lingerTime},
		{blocked, 20 * time.Second, time.Minute},
		{lingers, time.Minute - time.Millisecond, time.Minute},
		{&ledger.Outcome{}, 0, 0},
	} {
		if until := parkedUntil(q, judged.outcome, judged.at); until != judged.until {
			t.Errorf("%+v at %v is parked until %v, not %v", *judged.outcome, judged.at, until, judged.until)
		}
	}
}
