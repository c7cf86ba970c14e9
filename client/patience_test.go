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
