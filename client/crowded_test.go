package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func TestRenewalsOnACrowdedStreamOpenFewConnections(t *testing.T) {
	const renewals = 3000
	var arrived, dials atomic.Int64
	nodes := fakeCluster(t, func(_ int, ctx context.Context, _ *v1.Op) *v1.Result {
		arrived.Add(1)
		<-ctx.Done()
		return &v1.Result{Response: &v1.Result_Renew{Renew: &v1.RenewResponse{}}}
	}, "a")
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return dialTCP(ctx, network, addr)
	}
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Dial: dial, Silence: time.Minute})
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	for range renewals {
		all.Go(func() { _, _ = c.Do(ctx, &v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{}}}) })
	}
	eventually(t, "all renewals", func() bool { return arrived.Load() >= renewals })
	if n := dials.Load(); n > 100 {
		t.Errorf("%d connections were opened", n)
	}
}
