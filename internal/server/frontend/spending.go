package frontend

import (
	"context"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

var errPartialTotal = connect.NewError(connect.CodeFailedPrecondition,
	"PARTIAL: tasks of this period have been erased, and no feed has kept their entries, so a total would leave their money out")

func (v reviewService) ListSpending(ctx context.Context, r *v1.ListSpendingRequest) (*v1.ListSpendingResponse, error) {
	cursor := r.Cursor
	r.Cursor = ""
	page, err := v.survey(ctx, &wire.SurveyQuery{Spending: r}, cursor)
	if err != nil {
		return nil, err
	}
	if page.ErasedTasks > 0 && !r.AllowPartial {
		return nil, errPartialTotal
	}
	entries, err := v.s.showEvents(page.Entries)
	response := &v1.ListSpendingResponse{Totals: page.Totals, Entries: entries, NextCursor: cursorText(page.Cursor), Unreached: page.Unreached, ErasedTasks: page.ErasedTasks}
	for _, pending := range []bool{false, true} {
		if err == nil && page.Cursor == nil {
			err = v.addOpenCalls(ctx, r, pending, response)
		}
	}
	return response, err
}

// So many claims of a list are looked at for one sum, a page at a time.
const mostOpenCalls, openCallsPerPage = 5000, 1000

// addOpenCalls goes through the waiting or the pending claims, for the money that is not final.
func (v reviewService) addOpenCalls(ctx context.Context, period *v1.ListSpendingRequest, pending bool, to *v1.ListSpendingResponse) error {
	request := &v1.ListWaitingRequest{Provider: period.Provider, Pending: pending, Limit: openCallsPerPage}
	for read := uint64(0); ; {
		page, err := v.ListWaiting(ctx, request)
		if err != nil {
			return err
		}
		if len(page.Unreached) > 0 {
			return connect.Errorf(connect.CodeUnavailable, "%d partitions did not say which of their calls are unsettled", len(page.Unreached))
		}
		for _, open := range page.Claims {
			addOpenCall(open, period, to)
		}
		if request.Cursor = page.NextCursor; request.Cursor == "" {
			return nil
		}
		if read += uint64(len(page.Claims)); read >= mostOpenCalls {
			to.UnsettledCalls += page.Total - min(read, page.Total)
			return nil
		}
	}
}

func addOpenCall(open *v1.WaitingClaim, period *v1.ListSpendingRequest, to *v1.ListSpendingResponse) {
	c := open.Claim
	isGone := c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED || c.State == v1.ClaimState_CLAIM_STATE_VOID
	// A sale has its entry once it is FOUND, but a follow-up only once it is adopted.
	isUnadopted := c.State == v1.ClaimState_CLAIM_STATE_FOUND && c.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND
	switch {
	case isGone, period.ToMs != 0 && c.ClaimedAtMs >= period.ToMs:
	case c.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT, isUnadopted, c.AmountUnknown:
		to.UnsettledCalls++
	case c.Pending && open.SinceMs >= period.FromMs && paidBy(c) != 0:
		to.Totals = wire.AddSpending(to.Totals, &v1.Spending{Provider: c.Provider, Kind: c.Intent.GetKind(), Currency: c.Part.GetCurrency(), Pending: paidBy(c)})
	}
}

// paidBy is what one call has added to its sale's paid. For an amendment with no purpose that is not known, so all of its total counts.
func paidBy(c *v1.Claim) int64 {
	switch purpose := c.Part.GetPurpose(); {
	case !c.Part.GetStated():
		return c.Amount
	case purpose == v1.Purpose_PURPOSE_HOLD, purpose == v1.Purpose_PURPOSE_RELEASE:
		return 0
	case purpose == v1.Purpose_PURPOSE_REFUND:
		return -c.Part.Amount
	}
	return c.Part.Amount
}
