package ledger_test

import (
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const firstTrace, otherTrace = "4bf92f3577b34da6a3ce929d0e0e4736", "0af7651916cd43dd8448eb211c80319c"

func tracedClaim(a *v1.Attempt, kind, trace string) *v1.ClaimRequest {
	intent := &v1.Intent{Kind: kind, Span: &v1.Span{From: 1, To: 2}}
	return &v1.ClaimRequest{Attempt: a, ClaimId: kind, Intent: intent, Provider: "p", TraceId: trace}
}

func TestAClaimKeepsTheTraceOfItsGrant(t *testing.T) {
	r := newReplica(t, eager)
	a := r.begin("step", "first").Attempt
	granted := r.must(tracedClaim(a, "hotel", firstTrace)).GetClaim()
	repeated := r.must(tracedClaim(a, "hotel", otherTrace)).GetClaim()
	if !repeated.Granted {
		t.Fatal("a repeat in another trace was not granted")
	}
	r.must(&v1.CommitRequest{Attempt: a, Token: granted.Claim.Token})
	r.reopen()
	retried := r.must(tracedClaim(r.begin("step", "second").Attempt, "hotel", otherTrace)).GetClaim()
	if retried.Granted || retried.Differs {
		t.Fatalf("a retry in another trace got %v", retried)
	}
	history, _ := r.History(&v1.GetHistoryRequest{Limit: 10})
	grant := history.Events[slices.IndexFunc(history.Events, func(e *v1.Event) bool { return e.Kind == v1.EventKind_EVENT_KIND_GRANTED })]
	for i, c := range []*v1.Claim{granted.Claim, repeated.Claim, retried.Claim, r.list(0, 1).Effects[0].Claim, grant.Claim} {
		if c.TraceId != firstTrace {
			t.Errorf("claim %d has the trace %q", i, c.TraceId)
		}
	}
	if !strings.Contains(grant.Text, firstTrace) {
		t.Errorf("the grant reads %q", grant.Text)
	}
}

func TestEachClaimOfAGroupHasItsOwnTrace(t *testing.T) {
	r := newReplica(t, nil)
	a := r.begin("step", "first").Attempt
	group := &v1.ClaimAllRequest{Claims: []*v1.ClaimRequest{
		tracedClaim(a, "a", firstTrace), tracedClaim(a, "b", ""), tracedClaim(a, "c", strings.Repeat("0", 32)),
	}}
	var traces []string
	for _, member := range r.must(group).GetClaimAll().Claims {
		traces = append(traces, member.Claim.TraceId)
	}
	if want := []string{firstTrace, "", ""}; !slices.Equal(traces, want) {
		t.Errorf("the traces are %q, not %q", traces, want)
	}
}

func TestATraceIsStoredInSixteenBytes(t *testing.T) {
	stored := func(trace string) (size int) {
		r := newReplica(t, nil)
		r.must(tracedClaim(r.begin("step", "first").Attempt, "hotel", trace))
		r.flush()
		for _, value := range r.store.records.Values() {
			size += len(value)
		}
		return size
	}
	if extra := stored(firstTrace) - stored(""); extra != 16 {
		t.Errorf("a trace takes %d bytes", extra)
	}
}

func TestAMalformedTraceIsRefused(t *testing.T) {
	for _, trace := range []string{"4bf9", firstTrace + "00", strings.ToUpper(firstTrace), "g" + firstTrace[1:]} {
		err := ledger.Prepare(wire.OpOf(tracedClaim(&v1.Attempt{Task: "t", Step: "s"}, "hotel", trace)))
		if err.GetMessage() != "trace_id must be 32 lower-case hex digits, or empty" {
			t.Errorf("%q: %v", trace, err)
		}
	}
}
