package client

import (
	"bytes"
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// agreeingStates has, for each outcome that a person can state, the states in which it holds.
var agreeingStates = map[v1.Outcome][]v1.ClaimState{
	Exists:    {found, committed, cancelling, v1.ClaimState_CLAIM_STATE_STRAY, duplicated},
	Barred:    {void},
	Cancelled: {compensated, void},
	Ended:     {compensated, void},
	Kept:      {found, committed, duplicated},
}

// Settle states by hand what became of a claim that no check can decide, and returns the
// claim as it then is. Stop the process that made the call first. The note says how the
// outcome is known. Kept also accepts a loose end as it is.
//
// The ledger ignores a finding that does not fit the claim's state. If its record then says
// something else, be it another receipt, amount or fee, or a loose end that Kept has not cleared,
// the error is ErrConflict.
func (c *Client) Settle(ctx context.Context, task, token string, f Finding, note string) (*Claim, error) {
	if agreeingStates[f.Outcome] == nil {
		return nil, invalidf("%v settles nothing: state Exists, Barred, Ended, Cancelled or Kept", f.Outcome)
	}
	return c.settleByHand(ctx, f.about(task, token), note)
}

// Correct replaces the receipt or amount of an effect, where what is on record is wrong. It takes
// the claim as the caller saw it, and is ErrConflict if someone has changed its receipt since.
// A nil receipt or amount stays as it is. Results that steps have already stored do not change.
func (c *Client) Correct(ctx context.Context, seen *Claim, receipt []byte, amount *int64, note string) (*Claim, error) {
	finding := Finding{Outcome: Exists, Receipt: receipt, Amount: amount}.about(seen.GetTask(), seen.GetToken())
	finding.Corrects = append([]byte{}, seen.GetReceipt()...) // Nil would be no correction.
	return c.settleByHand(ctx, finding, note)
}

func (c *Client) settleByHand(ctx context.Context, f *v1.Finding, note string) (*Claim, error) {
	f.Manual, f.Note = true, note
	listed, err := c.listedBeforeKept(ctx, f)
	if err != nil {
		return nil, err
	}
	res, err := c.Do(ctx, settleOp([]*v1.Finding{f}))
	if err != nil {
		return nil, err
	}
	claim := res.GetSettle().GetClaims()[0]
	otherReceipt := len(f.Receipt) > 0 && !bytes.Equal(f.Receipt, claim.Receipt)
	otherAmount := f.Amount != nil && *f.Amount != OwnAmount(claim)
	// Kept about an effect that has gone and is listed for that accepts the loss. Of any other that has gone, it contradicts the record.
	acceptsLoss := listed.GetState() == compensated || listed.GetState() == void
	switch {
	case f.Outcome == Ended && claim.Ended: // A part of an amended effect stays as it is, for a person.
	case acceptsLoss && len(claim.LooseEnds) == 0:
	case !slices.Contains(agreeingStates[f.Outcome], claim.State):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is %v, which %v does not change", f.Token, claim.State, f.Outcome)
	case f.Outcome == Exists && (otherReceipt || otherAmount):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is already on record with another receipt or amount, which stands until it is corrected", f.Token)
	case len(claim.LooseEnds) > 0 && listed.GetState() == claim.State && slices.Equal(listed.GetLooseEnds(), claim.LooseEnds):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is still listed: Kept does not clear that, or its note was used before", f.Token)
	case f.Outcome == Cancelled && f.Amount != nil:
		if fee, err := c.feeOf(ctx, claim); err != nil {
			return nil, err
		} else if fee != *f.Amount {
			return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is already on record with a fee of %d", f.Token, fee)
		}
	}
	return claim, nil
}

// listedBeforeKept returns a finding's claim if the finding is Kept and the claim is open, and otherwise nil.
func (c *Client) listedBeforeKept(ctx context.Context, f *v1.Finding) (*Claim, error) {
	if f.Outcome != Kept {
		return nil, nil
	}
	task, err := c.GetTask(ctx, f.Task)
	for _, listed := range task.GetOpen() {
		if listed.Token == f.Token {
			return listed, nil
		}
	}
	return nil, err
}

// feeOf returns the latest fee on record for a claim's cancellation, or 0. Only the history shows it.
func (c *Client) feeOf(ctx context.Context, claim *Claim) (int64, error) {
	req := &v1.GetHistoryRequest{Task: claim.Task, NewestFirst: true}
	for more := true; more; more = req.Cursor != 0 {
		var page *v1.GetHistoryResponse
		err := c.review(ctx, claim.Task, func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
			page, err = review.GetHistory(ctx, req)
			return err
		})
		if err != nil {
			return 0, err
		}
		for _, e := range page.Events {
			if e.Fee != 0 && e.Claim.GetToken() == claim.Token {
				return e.Fee, nil
			}
		}
		req.Cursor = page.NextCursor
	}
	return 0, nil
}

func settleOp(findings []*v1.Finding) *v1.Op {
	return &v1.Op{Request: &v1.Op_Settle{Settle: &v1.SettleRequest{Findings: findings}}}
}
