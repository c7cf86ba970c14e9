package main

import (
	"context"
	"fmt"
	"iter"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/apiclient"
)

// books has the money of a task that GetStanding leaves out, and only its history tells: the fees that providers
// kept, and the effects that were written off without ever being committed.
type books struct {
	entries []*entry // In the order of their grants.
	byToken map[string]*entry
}

// An entry is a claim as its last move left it, with what its provider kept.
type entry struct {
	claim *v1.Claim
	fee   int64
}

// eventsAfter yields a task's history from an event on, or all of it after 0. An error ends it.
func eventsAfter(ctx context.Context, client *apiclient.Client, task string, after uint64) iter.Seq2[*v1.Event, error] {
	return func(yield func(*v1.Event, error) bool) {
		request := &v1.GetHistoryRequest{Task: task, Cursor: after, Limit: limits.MaxHistoryLimit}
		for more := true; more; more = request.Cursor != 0 {
			page, err := readPage(ctx, client.Review.GetHistory, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, e := range page.Events {
				if !yield(e, nil) {
					return
				}
			}
			request.Cursor = page.NextCursor
		}
	}
}

// movesClaim is false for the other events, which change no claim.
func movesClaim(e *v1.Event) bool {
	return e.Kind == v1.EventKind_EVENT_KIND_GRANTED || e.Kind == v1.EventKind_EVENT_KIND_MOVED
}

func readBooks(ctx context.Context, client *apiclient.Client, task string) (*books, error) {
	b := &books{byToken: map[string]*entry{}}
	for e, err := range eventsAfter(ctx, client, task, 0) {
		if err != nil {
			return nil, err
		}
		if !movesClaim(e) {
			continue
		}
		known := b.byToken[e.Claim.Token]
		if known == nil {
			known = &entry{}
			b.byToken[e.Claim.Token], b.entries = known, append(b.entries, known)
		}
		known.claim = e.Claim
		known.fee += e.Fee
	}
	return b, nil
}

// writtenOff returns a page of the effects that stand, though they were never committed. An amendment's
// amount is its effect's new total, so its base, which counts already, is taken off the page's totals.
func (b *books) writtenOff() *v1.GetStandingResponse {
	page := &v1.GetStandingResponse{}
	for _, e := range b.entries {
		c := e.claim
		if c.State != v1.ClaimState_CLAIM_STATE_DUPLICATE || !c.WrittenOff || c.CommitSeq != 0 {
			continue
		}
		total := totalOf(c)
		base := b.byToken[c.Follows.GetToken()]
		if c.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND && !c.AmountUnknown && base.claim.State != v1.ClaimState_CLAIM_STATE_COMPENSATED {
			counted := totalOf(base.claim)
			total.Amount, total.Held = total.Amount-counted.Amount, max(total.Held-counted.Held, 0)
		}
		page.Effects = append(page.Effects, &v1.StandingEffect{Claim: c})
		page.TotalsByBudget = ledger.AddTotal(page.TotalsByBudget, total)
	}
	page.Totals = ledger.TotalsByKind(page.TotalsByBudget)
	return page
}

// printCancelled also lists an effect that has come back, if its provider kept a fee.
func (b *books) printCancelled() error {
	var fees []*v1.Total
	w, heading := newTable(), "\nCANCELLED OR ENDED\t"+claimColumns+"\tFEE\n"
	for _, e := range b.entries {
		if e.claim.State != v1.ClaimState_CLAIM_STATE_COMPENSATED && e.fee == 0 {
			continue
		}
		fmt.Fprintf(w, "%s%s\t%s\t%d\n", heading, e.claim.Token, claimCells(e.claim), e.fee)
		heading = ""
		if e.fee != 0 {
			fees = ledger.AddTotal(fees, &v1.Total{Kind: e.claim.Intent.GetKind(), Budget: e.claim.Budget, Currency: e.claim.Part.GetCurrency(), Amount: e.fee})
		}
	}
	if fees != nil {
		fmt.Fprintf(w, "Fees, besides what stands: %s.\n", totalWords(fees))
	}
	return w.Flush()
}
