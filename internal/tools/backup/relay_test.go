package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func startNode(t *testing.T, empty bool) Options {
	cluster := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Partitions: 1, Empty: empty})
	client, err := apiclient.New(cluster.Nodes[0].Addr, apiclient.Credentials{})
	must(t, err)
	t.Cleanup(client.Close)
	return Options{Client: client, Timeout: time.Minute, Progress: &Progress{}}
}

func ask[Request, Response any](t *testing.T, method func(context.Context, Request) (Response, error), request Request) (response Response) {
	t.Helper()
	must(t, apiclient.Retry(t.Context(), func() (err error) {
		response, err = method(t.Context(), request)
		return err
	}))
	return response
}

// A dyingRelay ends once the standby has taken a large entry.
type dyingRelay struct {
	ledgerv1connect.StandbyClient
	die context.CancelFunc
}

func (d dyingRelay) CopyTasks(ctx context.Context, r *v1.CopyTasksRequest) (*v1.CopyTasksResponse, error) {
	response, err := d.StandbyClient.CopyTasks(ctx, r)
	if err == nil && len(r.Entry) > limits.MaxPayloadBytes {
		d.die()
	}
	return response, err
}

func TestAPromotionDuringACatchUpLeavesWholeRequests(t *testing.T) {
	first, second := startNode(t, false), startNode(t, true)
	ask(t, first.Client.Ledger.SetProvider, &v1.SetProviderRequest{Name: "hotel"})
	attempt := ask(t, first.Client.Ledger.Begin, &v1.BeginRequest{Task: "tour", Step: "rooms", AttemptId: "once", LeaseMs: 300_000}).Attempt
	standby, _, err := CreateStandby(t.Context(), first, second, &v1.InitRequest{Partitions: 1, Replicas: 1})
	must(t, err)
	relay, err := standby.NewRelay(t.Context(), first)
	must(t, err)
	relay.first.folder, err = newSpool(t.TempDir())
	must(t, errors.Join(err, relay.copyCatalog(t.Context()), relay.links[0].catchUp(t.Context())))

	const roomsAtOnce = 7
	for group := range 2 {
		rooms := &v1.ClaimAllRequest{}
		for i := range roomsAtOnce {
			room := fmt.Sprint("room ", group*roomsAtOnce+i)
			rooms.Claims = append(rooms.Claims, &v1.ClaimRequest{
				Attempt: attempt, ClaimId: room, Provider: "hotel", Intent: &v1.Intent{Kind: "lodging", Subject: room}, Request: make([]byte, limits.MaxPayloadBytes),
			})
		}
		ask(t, first.Client.Ledger.ClaimAll, rooms)
	}
	ctx, die := context.WithCancel(t.Context())
	defer die()
	leader := standby.nodeFor(1).client
	leader.Standby = dyingRelay{leader.Standby, die}
	if err := relay.links[0].catchUp(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("the catch-up was not cut short: %v", err)
	}

	_, _, err = standby.Promote(t.Context())
	must(t, err)
	if claims := ask(t, second.Client.Review.DescribeTask, &v1.DescribeTaskRequest{Task: "tour"}).Claims; claims != roomsAtOnce {
		t.Errorf("the task has %d claims, and they were made %d at once", claims, roomsAtOnce)
	}
}
