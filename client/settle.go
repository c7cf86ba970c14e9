package client

import (
	"bytes"
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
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
// something else, be it another receipt or amount, the error is ErrConflict.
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
	acceptsLoss, err := c.acceptsLoss(ctx, f)
	if err != nil {
		return nil, err
	}
	res, err := c.Do(ctx, settleOp([]*v1.Finding{f}))
	if err != nil {
		return nil, err
	}
	claim := res.GetSettle().GetClaims()[0]
	otherReceipt := len(f.Receipt) > 0 && !bytes.Equal(f.Receipt, claim.Receipt)
	otherAmount := f.Amount != nil && *f.Amount != claim.Amount
	switch {
	case f.Outcome == Ended && claim.Ended: // A part of an amended effect stays as it is, for a person.
	case acceptsLoss && len(claim.LooseEnds) == 0:
	case !slices.Contains(agreeingStates[f.Outcome], claim.State):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is %v, which %v does not change", f.Token, claim.State, f.Outcome)
	case f.Outcome == Exists && (otherReceipt || otherAmount):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is already on record with another receipt or amount, which stands until it is corrected", f.Token)
	}
	return claim, nil
}

// acceptsLoss reports whether a finding is Kept, about an effect that has gone and is listed for that. It then
// means that the loss is accepted. Of any other effect that has gone, it contradicts the record.
func (c *Client) acceptsLoss(ctx context.Context, f *v1.Finding) (bool, error) {
	if f.Outcome != Kept {
		return false, nil
	}
	task, err := c.GetTask(ctx, f.Task)
	return slices.ContainsFunc(task.GetOpen(), func(listed *Claim) bool {
		return listed.Token == f.Token && (listed.State == compensated || listed.State == void)
	}), err
}

func settleOp(findings []*v1.Finding) *v1.Op {
	return &v1.Op{Request: &v1.Op_Settle{Settle: &v1.SettleRequest{Findings: findings}}}
}
