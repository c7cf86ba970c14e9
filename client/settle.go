package client

import (
	"bytes"
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// agreeingStates has, for each outcome that a person can state, the states in which it holds.
var agreeingStates = map[v1.Outcome][]v1.ClaimState{
	Exists:    {found, committed, v1.ClaimState_CLAIM_STATE_CANCELLING, v1.ClaimState_CLAIM_STATE_STRAY, duplicated},
	Barred:    {v1.ClaimState_CLAIM_STATE_VOID},
	Cancelled: {v1.ClaimState_CLAIM_STATE_COMPENSATED},
	Kept:      {found, committed, duplicated},
}

// Settle states by hand what became of a claim that no check can decide, and returns the
// claim as it then is. Stop the process that made the call first. The note says how the
// outcome is known.
//
// The ledger ignores a finding that does not fit the claim's state. If its record then says
// something else, be it another receipt or amount, the error is ErrConflict.
func (c *Client) Settle(ctx context.Context, task, token string, f Finding, note string) (*Claim, error) {
	if agreeingStates[f.Outcome] == nil {
		return nil, invalidf("%v settles nothing: state Exists, Barred, Cancelled or Kept", f.Outcome)
	}
	finding := f.about(task, token)
	finding.Manual, finding.Note = true, note
	res, err := c.Do(ctx, settleOp([]*v1.Finding{finding}))
	if err != nil {
		return nil, err
	}
	claim := res.GetSettle().GetClaims()[0]
	otherReceipt := len(f.Receipt) > 0 && !bytes.Equal(f.Receipt, claim.Receipt)
	otherAmount := f.Amount != nil && *f.Amount != claim.Amount
	switch {
	case !slices.Contains(agreeingStates[f.Outcome], claim.State):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is %v, which %v does not change", token, claim.State, f.Outcome)
	case f.Outcome == Exists && (otherReceipt || otherAmount):
		return nil, refusef(v1.Reason_REASON_CONFLICT, []*Claim{claim}, "CONFLICT: %s is already on record with another receipt or amount, which stands", token)
	}
	return claim, nil
}

func settleOp(findings []*v1.Finding) *v1.Op {
	return &v1.Op{Request: &v1.Op_Settle{Settle: &v1.SettleRequest{Findings: findings}}}
}
