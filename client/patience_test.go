package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestAResentRequestWaitsOnlyForWhatIsLeft(t *testing.T) {
	const asked, spent = 25_000, 50
	var resent atomic.Uint32
	var failedOver atomic.Bool
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if !failedOver.Swap(true) {
			time.Sleep(spent * time.Millisecond)
			return failure(connect.CodeUnavailable, nil)
		}
		resent.Store(op.GetResolve().WaitMs)
		return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{}}}
	}, "a")
	op := &v1.Op{Request: &v1.Op_Resolve{Resolve: &v1.ResolveRequest{Attempt: &v1.Attempt{Task: "trip"}, WaitMs: asked}}}
	_, err := connectTo(t, client.Options{Addrs: addrsOf(nodes)}).Do(t.Context(), op)
	must(t, err)
	if left := resent.Load(); left == 0 || left > asked-spent {
		t.Errorf("it was resent with a wait of %d ms", left)
	}
	equal(t, "the caller's own request", op.GetResolve().WaitMs, asked)
}

func TestPatienceIsSpentOnceOnAClaim(t *testing.T) {
	var parked atomic.Bool
	var waitedAgain atomic.Uint32
	refusal := &v1.Refusal{Reason: v1.Reason_REASON_UNRESOLVED, Claims: []*v1.Claim{{Token: "LOST", State: v1.ClaimState_CLAIM_STATE_IN_DOUBT}}}
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if op.GetBegin() != nil || op.GetRenew() != nil {
			return granting(op)
		}
		if parked.Load() {
			waitedAgain.Add(op.GetClaim().GetWaitMs() + op.GetResolve().GetWaitMs())
		}
		return failure(connect.CodeFailedPrecondition, refusal)
	}, "a")
	step := client.Step{Task: "trip", Name: "hotel", Patience: 300 * time.Millisecond}
	a, err := connectTo(t, client.Options{Addrs: addrsOf(nodes)}).Begin(t.Context(), step)
	must(t, err)
	_, err = a.Perform(t.Context(), newHotel("inn").stay(1, 2))
	wantErr(t, err, client.ErrParked)

	parked.Store(true)
	_, err = a.Perform(t.Context(), newHotel("inn").stay(3, 4))
	wantErr(t, err, client.ErrParked)
	wantErr(t, a.Finish(t.Context(), nil), client.ErrParked)
	equal(t, "milliseconds that later requests were to wait", waitedAgain.Load(), 0)
}

func TestACallerThatAsksInALoopWaitsAtTheLedger(t *testing.T) {
	var lastWaitMs atomic.Uint32
	refusal := &v1.Refusal{Reason: v1.Reason_REASON_UNRESOLVED, Claims: []*v1.Claim{{Token: "LOST", State: v1.ClaimState_CLAIM_STATE_IN_DOUBT, NoCheck: true}}}
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if op.GetResolve() == nil {
			return granting(op)
		}
		lastWaitMs.Store(op.GetResolve().WaitMs)
		return failure(connect.CodeFailedPrecondition, refusal)
	}, "a")
	a, err := connectTo(t, client.Options{Addrs: addrsOf(nodes)}).Begin(t.Context(), client.Step{Task: "trip", Name: "hotel"})
	must(t, err)
	for _, want := range []uint32{10_000, 0, 0, 0, 0, 10_000, 10_000} {
		_, err = a.Keep(t.Context(), "LOST")
		wantErr(t, err, client.ErrParked)
		equal(t, "milliseconds that it asks to wait", lastWaitMs.Load(), want)
	}
}
