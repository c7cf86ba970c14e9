package ledger_test

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func (r *replica) claimRoom(a *v1.Attempt, id string, amount int64, terms *v1.Terms) string {
	return r.must(&v1.ClaimRequest{Attempt: a, ClaimId: id, Provider: "p", Intent: &v1.Intent{Kind: "lodging"}, Amount: amount, Terms: terms}).GetClaim().Claim.Token
}

func TestACloseLeavesEarlierEventsAsTheyWere(t *testing.T) {
	r := newReplica(t, nil)
	a := r.begin("hotel", "a").Attempt
	r.claimRoom(a, "c", 300, nil)
	r.must(&v1.ClaimRequest{Attempt: r.begin("car", "a").Attempt, ClaimId: "c", Provider: "p", Intent: &v1.Intent{Kind: "car"}})
	r.must(&v1.ReleaseRequest{Attempt: a})
	for _, retentionMs := range []uint64{5000, 1000} { // All in one millisecond.
		before := r.events(2, false)
		r.must(&v1.CloseTaskRequest{Task: key.Name, Cancel: true, RetentionMs: retentionMs, ShortenRetention: true})
		after := r.events(2, true)
		if !slices.EqualFunc(before, after[:len(before)], (*v1.Event).EqualVT) {
			t.Fatalf("the history was %v, and is %v", before, after)
		}
		fenced := after[slices.IndexFunc(after, func(e *v1.Event) bool { return e.Claim != nil && e.Cause == v1.Cause_CAUSE_CLOSED })]
		if !fenced.Claim.SearchOnly {
			t.Errorf("after the close: %v", fenced)
		}
	}
}

func TestAnAccountedEventShowsItsClaimAsItWasThen(t *testing.T) {
	r, booking := newReplica(t, nil), &v1.Terms{Purpose: v1.Purpose_PURPOSE_BOOK, Currency: "usd"}
	a := r.begin("hotel", "a").Attempt
	room := r.claimRoom(a, "c", 300, booking)
	r.must(&v1.CommitRequest{Attempt: a, Token: room, Pending: true})
	r.must(&v1.ReportRequest{Task: key.Name, Token: room, Outcome: v1.Report_REPORT_CONFIRMED, Amount: new(int64(280))})
	r.claimRoom(r.begin("hotel", "b").Attempt, "d", 300, booking)
	r.must(&v1.ReportRequest{Task: key.Name, Token: room, Outcome: v1.Report_REPORT_ENDED})
	for _, newestFirst := range []bool{false, true} {
		events := r.events(100, newestFirst)
		kept := events[slices.IndexFunc(events, func(e *v1.Event) bool { return e.Kind == v1.EventKind_EVENT_KIND_ACCOUNTED })].Claim
		if kept.Pending || kept.Amount != 280 || !in(kept, "COMMITTED") {
			t.Errorf("the retry kept %v", kept)
		}
	}
}
