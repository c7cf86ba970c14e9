package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTheLateCopyOfAnAmountDoesNotUndoTheNext(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	tr := newTrip(t, client.Options{Addrs: addrs})
	var first atomic.Pointer[v1.Op]
	worker := connectTo(t, client.Options{Addrs: addrs, Trace: func(_ context.Context, e client.TraceEvent) {
		if e.Op.GetMark().GetAmount() == 100 {
			first.Store(e.Op.CloneVT())
		}
	}})
	var late error
	var onRecord int64
	e := tr.a.stay(3, 6)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		if err := errors.Join(g.Charged(100), g.Charged(250)); err != nil {
			return nil, err
		}
		_, late = tr.client.Do(ctx, first.Load())
		onRecord = tr.open()[0].Amount
		return tr.a.book(ctx, g)
	}
	a, err := worker.Begin(tr.ctx, tr.step("hotel"))
	must(t, err)
	tr.perform(a, e)
	equal(t, "amount", onRecord, 250)
	wantErr(t, late, client.ErrConflict)
}
