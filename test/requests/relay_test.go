package requests

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/anyrequest"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/localcluster/clustertest"
)

func (c *cluster) connectThrough(relay string, o client.Options) *client.Client {
	o.Addrs = []string{relay}
	sdk := must(client.New(o))
	c.t.Cleanup(sdk.Close)
	return sdk
}

func TestARelayLendsNoWorkerAnothersKey(t *testing.T) {
	c := start(t, 1)
	relay := clustertest.StartRelay(t, c.Cluster).Addr
	travel, _ := c.keys("travel")
	clinic, _ := c.keys("clinic")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, transport := range []client.Transport{client.Stream, client.UnaryProto, client.UnaryJSON} {
		as := func(key string) *client.Client {
			return c.connectThrough(relay, client.Options{Key: key, Transport: transport})
		}
		step := client.Step{Task: fmt.Sprint("trip-", transport), Name: "book"}
		for _, run := range []struct{ key, returns, want string }{{travel, "first", "first"}, {clinic, "other", "other"}, {travel, "again", "first"}} {
			result, err := as(run.key).Run(ctx, step, func(context.Context, *client.Attempt) ([]byte, error) { return []byte(run.returns), nil })
			if string(result) != run.want {
				t.Errorf("transport %d: the run that returns %q got %q, %v", transport, run.returns, result, err)
			}
		}
		for _, key := range []string{"", travel + "x"} {
			if _, err := as(key).GetTask(ctx, step.Task); !errors.Is(err, client.ErrDenied) {
				t.Errorf("transport %d: the key %q got %v", transport, key, err)
			}
		}
	}

	revoked, bystander := c.connectThrough(relay, client.Options{Key: travel}), c.connectThrough(relay, client.Options{Key: clinic})
	must(revoked.GetTask(ctx, "trip-0"))
	must(c.admin.Admin.RevokeKey(ctx, &v1.RevokeKeyRequest{Name: "travel-full"}))
	if _, err := revoked.GetTask(ctx, "trip-0"); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a revoked key got %v", err)
	}
	must(bystander.GetTask(ctx, "trip-0"))
}

// Workers with one key share a stream, which the node would end for a message that it cannot read.
func TestOneWorkersBadRequestsDisturbNoOtherBehindItsRelay(t *testing.T) {
	c := start(t, 1)
	relay := clustertest.StartRelay(t, c.Cluster).Addr
	key, _ := c.keys("travel")
	var polled sync.WaitGroup
	var sends atomic.Int64
	bystander := c.connectThrough(relay, client.Options{Key: key, Silence: time.Minute, Trace: func(_ context.Context, e client.TraceEvent) { sends.Store(int64(e.Sends)) }})
	must(0, bystander.SetProvider(t.Context(), client.Provider{Name: "quiet"}))
	polling, stop := context.WithCancel(t.Context())
	polled.Go(func() {
		_, _ = bystander.Do(polling, &v1.Op{Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "quiet", WaitMs: 30_000}}})
	})

	unknown := &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: "trip"}}}
	unknown.GetGetTask().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	ops := []*v1.Op{
		unknown,
		{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: "caf\xe9"}}},
		{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{Attempts: []*v1.Attempt{{}, {Task: "\xff"}}}}},
	}
	for source, all := anyrequest.New(*seed, "trip", "payload"), methods(); len(ops) < 500; {
		request := empty(anyrequest.OneOf(source, all...).Input())
		if source.Fill(request); wire.OpOf(request).Request != nil {
			ops = append(ops, wire.OpOf(request))
		}
	}
	careless := c.connectThrough(relay, client.Options{Key: key})
	for _, op := range ops {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if _, err := careless.Do(ctx, op); strings.Contains(fmt.Sprint(err), "unmarshal") {
			t.Errorf("%.300v ended its stream: %v", op, err)
		}
		cancel()
	}
	time.Sleep(2100 * time.Millisecond) // A poll is sent again within two seconds.
	stop()
	if polled.Wait(); sends.Load() != 1 {
		t.Errorf("the bystander's poll was sent %d times", sends.Load())
	}
}
