package client

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
)

// What a provider can report of an effect.
const (
	// ReportConfirmed says that it exists, and is final.
	ReportConfirmed = v1.Report_REPORT_CONFIRMED
	// ReportEnded says that it has failed, lapsed or been cancelled. This is final, and frees its slot.
	ReportEnded = v1.Report_REPORT_ENDED
	// ReportUndoFailed says that its cancellation has failed after all. A person must look.
	ReportUndoFailed = v1.Report_REPORT_UNDO_FAILED
)

// Report is a provider's late word on a call, as from a webhook.
type Report struct {
	Token   string
	Outcome v1.Report
	Receipt []byte // Optional, with ReportConfirmed.
	Amount  *int64 // The same.
	// Task is needed only for a token that was imported, or that the first release granted.
	Task string
}

// Report passes a provider's word on, and returns the claim as it then is. It needs no attempt, and
// may come early, twice or out of order.
func (c *Client) Report(ctx context.Context, r Report) (*Claim, error) {
	req := &v1.ReportRequest{Token: r.Token, Outcome: r.Outcome, Receipt: r.Receipt, Amount: r.Amount, Task: r.Task}
	res, err := c.Do(ctx, &v1.Op{Request: &v1.Op_Report{Report: req}})
	return res.GetReport().GetClaim(), err
}
