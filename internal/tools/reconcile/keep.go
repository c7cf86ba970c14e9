package reconcile

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	v1 "intentledger/api/intentledger/v1"
)

// A confirmed call is FOUND, and its step's retry may adopt or cancel it. Some cannot wait for that. A refund
// has no entry until it is committed, and a charge cannot be imported until the room that it needs is.

// isUncounted reports whether a call is known to have been made, and is not in its sale's totals yet.
func (c *call) isUncounted() bool { return c.State == found && c.isStatedFollowUp() }

func (c *call) isStatedFollowUp() bool { return c.Sale != "" && c.Purpose != noPurpose }

// keep commits a claim that is FOUND. It names the version, since the same finding would call off a cancellation that had begun meanwhile.
func (x fixer) keep(ctx context.Context, f *Finding, token string) (*v1.Claim, error) {
	read, err := ask(ctx, x.options, x.options.Client.Review.FindClaim, &v1.FindClaimRequest{Token: token})
	now := read.GetClaim()
	if now.GetState() == found {
		now, err = x.settle(ctx, f, &v1.Finding{Token: token, Outcome: v1.Outcome_OUTCOME_KEPT, Version: now.Version})
	}
	if err == nil && now.GetCommitSeq() == 0 {
		err = unfit{fmt.Errorf("the claim %s was made, but could not be kept; see intentledger claim show", token)}
	}
	return now, err
}

// importKeepingNeeds imports a finding's line. That call shows that a step had committed what it needs or replaces.
func (x fixer) importKeepingNeeds(ctx context.Context, f *Finding, values map[string]string) (*v1.Claim, error) {
	for {
		imported, err := x.importLine(ctx, f.Line, values)
		need := unmetNeed(err, values["replaces"])
		if need.GetState() != found {
			return imported, err
		}
		if _, err := x.keep(ctx, f, need.Token); err != nil {
			return nil, err
		}
	}
}

// unmetNeed is nil unless an error names a claim, and is UNMET or about the one to be replaced.
func unmetNeed(err error, replaces string) *v1.Claim {
	refused, is := errors.AsType[*connect.Error](err)
	if !is {
		return nil
	}
	for _, detail := range refused.Details() {
		message, _ := connectproto.UnmarshalErrorDetail(detail) // One that cannot be read is no refusal.
		if r, is := message.(*v1.Refusal); is && len(r.Claims) > 0 && (r.Reason == v1.Reason_REASON_UNMET || r.Claims[0].Token == replaces) {
			return r.Claims[0]
		}
	}
	return nil
}
