package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

func TestARelayDropsTheLargeResultsOfAWorkerThatDoesNotRead(t *testing.T) {
	const reads = 100
	answered, mebibyte := make(chan bool, reads), strings.Repeat("x", 1<<20)
	nodes := fakeCluster(t, func(node int, ctx context.Context, op *v1.Op) *v1.Result {
		if op.GetListEffects() == nil {
			return whoAmI(node, ctx, op)
		}
		answered <- true
		page := &v1.ListEffectsResponse{Effects: []*v1.Effect{{Claim: &v1.Claim{Receipt: []byte(mebibyte)}}}}
		return &v1.Result{Response: &v1.Result_ListEffects{ListEffects: page}}
	}, "a")
	relay := startRelay(t, nodes)
	send, paused, _ := openStream(t, relay.addr)
	other := relay.worker(t)
	for id := range uint64(reads) {
		send(&v1.ExchangeRequest{Ops: []*v1.Op{{Id: id + 1, Request: &v1.Op_ListEffects{ListEffects: &v1.ListEffectsRequest{}}}}})
		select {
		case <-answered:
		case <-time.After(time.Minute):
			t.Fatalf("the relay did not pass on read %d, as if it held all the results before it", id+1)
		}
		if _, err := other.GetTask(t.Context(), "trip"); err != nil { // Its answer follows that one to the relay.
			t.Fatal(err)
		}
	}
	kept, dropped := 0, 0
	for kept+dropped < reads {
		var message v1.ExchangeResponse
		if data, err := paused.Receive(); err != nil || message.UnmarshalVT(data) != nil {
			t.Fatalf("the stream ended with %v", err)
		}
		for _, res := range message.Results {
			if connect.Code(res.GetError().GetCode()) == connect.CodeUnavailable {
				dropped++
			} else {
				kept++
			}
		}
	}
	if kept < 30 || kept > 80 { // The sockets hold some too.
		t.Errorf("the relay kept %d results of 1 MiB, and dropped %d", kept, dropped)
	}
}
