package api

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

func overGRPC(t *testing.T, c *localcluster.Cluster) {
	conn := callerOf(t, c, 1).grpc()
	invoke := func(method string, req, res any) error {
		return conn.Invoke(t.Context(), "/intentledger.v1.Ledger/"+method, req, res)
	}
	var begun v1.BeginResponse
	if err := invoke("Begin", &v1.BeginRequest{Task: "grpc-1", Step: "hotel", AttemptId: "a1", LeaseMs: 600_000}, &begun); err != nil {
		t.Fatal(err)
	}
	claim := &v1.ClaimRequest{Attempt: begun.Attempt, ClaimId: "c1", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"}}
	var claimed v1.ClaimResponse
	if err := invoke("Claim", claim, &claimed); err != nil || !claimed.Granted {
		t.Fatal(&claimed, err)
	}

	claim.ClaimId = "c2"
	refused := status.Convert(invoke("Claim", claim, new(v1.ClaimResponse)))
	if refused.Code() != codes.FailedPrecondition || len(refused.Details()) != 1 {
		t.Fatalf("a second claim of the slot got %v", refused)
	}
	if detail := refused.Details()[0].(*v1.Refusal); detail.Reason != v1.Reason_REASON_CONFLICT || detail.Claims[0].Token != claimed.Claim.Token {
		t.Errorf("the detail is %v", detail)
	}
	if err := invoke("GetTask", &v1.GetTaskRequest{}, new(v1.GetTaskResponse)); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "task") {
		t.Errorf("an empty task got %v", err)
	}
	huge := &v1.CommitRequest{Attempt: begun.Attempt, Token: claimed.Claim.Token, Receipt: make([]byte, 13<<20)}
	if err := invoke("Commit", huge, new(v1.CommitResponse)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("13 MiB got %v", err)
	}
	var committed v1.CommitResponse
	if err := invoke("Commit", &v1.CommitRequest{Attempt: begun.Attempt, Token: claimed.Claim.Token}, &committed); err != nil || committed.Claim.CommitSeq != 1 {
		t.Fatal(&committed, err)
	}
}

// A claim is refused over 32 others, by a client that takes as little metadata as grpcio does.
func longRefusal(t *testing.T, c *localcluster.Cluster) {
	conn := must(grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithMaxHeaderListSize(8<<10)))
	defer conn.Close()
	caller, task := callerOf(t, c, 0), strings.Repeat("long", 40)
	attempt := caller.begin(task, "hotel", "a1")
	const nights = `{"attempt":%s,"claim_id":"c%d","provider":"hotels","request":"%s","intent":{"kind":"lodging","span":{"from":%d,"to":%d}}}`
	request := strings.Repeat("AAAA", 40)
	for night := range 32 {
		token := caller.ok("Ledger/Claim", nights, attempt, night, request, night, night+1).get("claim.token")
		caller.ok("Ledger/Commit", `{"attempt":%s,"token":%q}`, attempt, token)
	}
	all := &v1.ClaimRequest{
		Attempt: &v1.Attempt{Task: task, Step: "hotel", Epoch: 1}, ClaimId: "all", Provider: "hotels",
		Intent: &v1.Intent{Kind: "lodging", Span: &v1.Span{From: 0, To: 32}},
	}
	refused := status.Convert(conn.Invoke(t.Context(), "/intentledger.v1.Ledger/Claim", all, new(v1.ClaimResponse)))
	if refused.Code() != codes.FailedPrecondition || len(refused.Details()) != 1 {
		t.Fatalf("the claim got %v", refused)
	}
	if detail := refused.Details()[0].(*v1.Refusal); detail.Reason != v1.Reason_REASON_CONFLICT || len(detail.Claims) < 10 {
		t.Errorf("the detail is %v", detail)
	}
	inJSON := caller.call("Ledger/Claim", nights, attempt, 99, request, 0, 32)
	inJSON.has("details.0.debug.claims.0.request", request, "details.0.debug.claims.31.task", task)
}

// roundTrip sends a message and reads until it has n results.
func roundTrip(stream grpc.ClientStream, message *v1.ExchangeRequest, n int) (map[uint64]*v1.Result, error) {
	if err := stream.SendMsg(message); err != nil {
		return nil, fmt.Errorf("%w: %w", err, stream.RecvMsg(new(v1.ExchangeResponse)))
	}
	results := map[uint64]*v1.Result{}
	for len(results) < n {
		var got v1.ExchangeResponse
		if err := stream.RecvMsg(&got); err != nil {
			return nil, err
		}
		for _, r := range got.Results {
			results[r.Id] = r
		}
	}
	return results, nil
}

func batch(ops ...*v1.Op) *v1.ExchangeRequest { return &v1.ExchangeRequest{Ops: ops} }

func beginOp(id uint64, task, step, attemptID string, waitMs uint32) *v1.Op {
	return &v1.Op{Id: id, Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: task, Step: step, AttemptId: attemptID, LeaseMs: 600_000, WaitMs: waitMs}}}
}

func overAStream(t *testing.T, c *localcluster.Cluster) {
	stream := callerOf(t, c, 2).exchange()
	got := must(roundTrip(stream, batch(beginOp(1, "stream-1", "s", "a1", 0), beginOp(2, "", "s", "a1", 0), &v1.Op{Id: 3}), 3))
	attempt := got[1].GetBegin().GetAttempt()
	if attempt.GetEpoch() != 1 || got[2].GetError().GetCode() != uint32(codes.InvalidArgument) || got[3].GetError().GetCode() != uint32(codes.InvalidArgument) {
		t.Fatal(got)
	}

	// Two wait for the step. The first is abandoned, so the second must get it.
	must(roundTrip(stream, batch(beginOp(4, "stream-1", "s", "a2", 600_000), beginOp(5, "stream-1", "s", "a3", 600_000)), 0))
	for range 3 {
		var sign v1.ExchangeResponse
		if err := stream.RecvMsg(&sign); err != nil || len(sign.Results) > 0 {
			t.Fatal(&sign, err)
		}
	}
	if got = must(roundTrip(stream, &v1.ExchangeRequest{Abandon: []uint64{4}}, 1)); got[4].GetError() == nil {
		t.Fatal(got)
	}
	got = must(roundTrip(stream, batch(&v1.Op{Id: 6, Request: &v1.Op_Release{Release: &v1.ReleaseRequest{Attempt: attempt}}}), 2))
	if got[6].GetRelease() == nil || got[5].GetBegin().GetAttempt().GetEpoch() != 2 {
		t.Fatal(got)
	}
}

// Three steps, each through its own node, claim the same slot in each of many tasks.
func streamsContend(t *testing.T, c *localcluster.Cluster) {
	const tasks = 300
	var (
		mu      sync.Mutex
		grants  [tasks]int
		clients sync.WaitGroup
	)
	for node := range c.Nodes {
		stream := callerOf(t, c, node).exchange()
		clients.Go(func() {
			var begins, claims []*v1.Op
			for id := range uint64(tasks) {
				attempt := &v1.Attempt{Task: fmt.Sprint("race-", id), Step: fmt.Sprint("step-", node), Epoch: 1}
				begins = append(begins, beginOp(id, attempt.Task, attempt.Step, "a1", 0))
				claims = append(claims, &v1.Op{Id: id, Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
					Attempt: attempt, ClaimId: "c1", Provider: "hotels", Intent: &v1.Intent{Kind: "lodging"},
				}}})
			}
			must(roundTrip(stream, batch(begins...), tasks))
			results := must(roundTrip(stream, batch(claims...), tasks))
			mu.Lock()
			defer mu.Unlock()
			for id, r := range results {
				if r.GetClaim().GetGranted() && r.GetClaim().Claim.Task == fmt.Sprint("race-", id) {
					grants[id]++
				} else if r.GetError().GetRefusal().GetReason() != v1.Reason_REASON_CONFLICT {
					t.Errorf("id %d: %v", id, r)
				}
			}
		})
	}
	clients.Wait()
	for id, n := range grants {
		if n != 1 {
			t.Errorf("task %d had %d grants", id, n)
		}
	}
}
