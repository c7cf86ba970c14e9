package main

import (
	"context"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/tools/apiclient"
)

// A cancellation is a claim that has been COMPENSATED, as it is now, with what its provider kept.
type cancellation struct {
	claim *v1.Claim
	fee   int64
}

// readCancellations goes through the history, since only that has the fees.
func readCancellations(ctx context.Context, client *apiclient.Client, task string) (all []*cancellation, err error) {
	byToken := map[string]*cancellation{}
	request := &v1.GetHistoryRequest{Task: task, Limit: ledger.MaxHistoryLimit}
	for more := true; more; more = request.Cursor != 0 {
		page, err := client.Review.GetHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			token := e.Claim.GetToken()
			if byToken[token] == nil && e.Claim.GetState() == v1.ClaimState_CLAIM_STATE_COMPENSATED {
				byToken[token] = &cancellation{}
				all = append(all, byToken[token])
			}
			if c := byToken[token]; c != nil {
				c.claim = e.Claim
				c.fee += e.Fee
			}
		}
		request.Cursor = page.NextCursor
	}
	return all, nil
}

func printCancelled(ctx context.Context, client *apiclient.Client, task string) error {
	cancellations, err := readCancellations(ctx, client, task)
	if err != nil || len(cancellations) == 0 {
		return err
	}
	var fees []*v1.Total
	w := newTable()
	fmt.Fprintln(w, "\nCANCELLED OR ENDED\t"+claimColumns+"\tFEE")
	for _, c := range cancellations {
		fmt.Fprintf(w, "%s\t%s\t%d\n", c.claim.Token, claimCells(c.claim), c.fee)
		if c.fee != 0 {
			fees = ledger.AddTotal(fees, &v1.Total{Kind: c.claim.Intent.GetKind(), Budget: c.claim.Budget, Amount: c.fee})
		}
	}
	if fees != nil {
		fmt.Fprintf(w, "Fees, besides what stands: %s.\n", totalWords(fees))
	}
	return w.Flush()
}
