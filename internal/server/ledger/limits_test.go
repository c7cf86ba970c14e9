package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

var largest = make([]byte, limits.MaxPayloadBytes)

func TestRepliesAreBounded(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	attempt := r.begin("s", "a").Attempt
	const effects = 10
	for i := range int64(effects) {
		r.book(attempt, i, &v1.Intent{Kind: "room", Span: &v1.Span{From: i, To: i + 1}}, largest)
		r.flush()
	}
	if r.Footprint() > 200<<10 {
		t.Errorf("saved payloads stay in memory: %d bytes", r.Footprint())
	}
	for seq := range uint64(effects) {
		page := r.list(seq, 0)
		if len(page.Effects) != 1 || page.More != (seq < effects-1) || len(page.Effects[0].Claim.Receipt) != len(largest) {
			t.Errorf("the page after %d has %d effects; more: %v", seq, len(page.Effects), page.More)
		}
	}
	refusal := r.run(&v1.ClaimRequest{Attempt: attempt, ClaimId: "all", Intent: &v1.Intent{Kind: "room"}, Provider: "p"}).GetError()
	if len(refusal.Refusal.Claims) != effects || refusal.SizeVT() > 2<<10 {
		t.Errorf("a refusal of %d bytes names %d claims", refusal.SizeVT(), len(refusal.Refusal.Claims))
	}
	inherited := r.begin("s", "b").Inherited
	bare := slices.IndexFunc(inherited, func(c *v1.Claim) bool { return c.Request == nil })
	if len(inherited) != effects || bare != limits.MaxListedPayloadBytes/(2*len(largest)) {
		t.Errorf("%d claims are inherited, %d with payloads", len(inherited), bare)
	}
}

func TestAStepsDecisionsAreBounded(t *testing.T) {
	t.Parallel()
	for _, limit := range []struct {
		fits  int
		value []byte
	}{{limits.MaxStepDecisions, nil}, {limits.MaxStepDecisionBytes/len(largest) - 1, largest}} {
		r := newReplica(t, nil)
		attempt := r.begin("s", "a").Attempt
		for i := range limit.fits {
			r.must(&v1.DecideRequest{Attempt: attempt, Decision: &v1.Decision{Key: fmt.Sprint(i), Value: limit.value}})
		}
		r.reopen()
		extra := &v1.Decision{Key: "extra", Value: limit.value}
		for _, request := range []any{
			&v1.DecideRequest{Attempt: attempt, Decision: extra},
			&v1.ClaimRequest{Attempt: attempt, ClaimId: "c", Intent: &v1.Intent{Kind: "k"}, Provider: "p", Decisions: []*v1.Decision{extra}},
		} {
			outcome := r.Apply(command(t, request), 0, true)
			if err := outcome.Result.GetError(); connect.Code(err.GetCode()) != connect.CodeInvalidArgument || outcome.Changed || !strings.HasPrefix(err.Message, "decision") {
				t.Errorf("%T past the limit: %v", request, err)
			}
		}
		retry := r.begin("s", "b")
		r.must(&v1.DecideRequest{Attempt: retry.Attempt, Decision: &v1.Decision{Key: "0", Value: limit.value}, Revise: true})
		if len(retry.Decisions) != limit.fits {
			t.Errorf("%d decisions stand", len(retry.Decisions))
		}
	}
}

func requireInvalid(t *testing.T, op *v1.Op, field string) {
	t.Helper()
	err := ledger.Prepare(op)
	if connect.Code(err.GetCode()) != connect.CodeInvalidArgument || !strings.HasPrefix(err.Message, field) || len(err.Message) > 200 {
		t.Errorf("%T with a bad %s: %v", op.Request, field, err)
	}
}
