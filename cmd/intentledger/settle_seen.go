package main

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	sdk "intentledger/client"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/apiclient"
)

// A finding by hand must not reach a claim that has changed since its author saw it. A command line
// says what was seen, and these turn that into the version by which the ledger judges the finding.

// nameVersion ties a finding to the claim as it is now, if that is in the state which its author saw. With no
// such state, it refuses what a second run of the command would do to the loose end that the first has left.
func nameVersion(finding *v1.Finding, c *v1.Claim, seen v1.ClaimState) error {
	switch meaning := acceptedLoss(c, finding.Outcome); {
	case seen == v1.ClaimState_CLAIM_STATE_UNSPECIFIED && meaning == "":
	case seen == v1.ClaimState_CLAIM_STATE_UNSPECIFIED:
		return fmt.Errorf("%s is %s, so this would %s. If you mean that, add --state %s",
			c.Token, stateWords(c), meaning, strings.ToLower(word(c.State, "CLAIM_STATE_")))
	case c == nil:
		return fmt.Errorf("%s is not among the open claims of %s, and does not stand, so nothing was settled", plain(finding.Token), plain(finding.Task))
	case c.State != seen:
		return fmt.Errorf("%s is %s, not %s, so nothing was settled", c.Token, stateWords(c), word(seen, "CLAIM_STATE_"))
	default:
		finding.Version = c.Version
	}
	return nil
}

// acceptedLoss is empty unless an outcome would accept that a claim's effect is unwanted or gone. c may be nil.
func acceptedLoss(c *v1.Claim, outcome v1.Outcome) string {
	gone := c.GetState() == v1.ClaimState_CLAIM_STATE_COMPENSATED || c.GetState() == v1.ClaimState_CLAIM_STATE_VOID
	switch {
	case outcome == v1.Outcome_OUTCOME_KEPT && slices.Contains(c.GetLooseEnds(), v1.LooseEnd_LOOSE_END_CANCEL_REFUSED):
		return "write the effect off, and needs would ignore it"
	case outcome == v1.Outcome_OUTCOME_CANCELLED && gone && len(c.LooseEnds) > 0:
		return "take it off the list with nothing in its place"
	}
	return ""
}

// guardAmount ties the correction of an amount to the claim as it is now. The receipt that a correction names does
// not show that its author has seen a later correction of the amount alone, so the author must then name the amount.
func guardAmount(ctx context.Context, client *apiclient.Client, finding *v1.Finding, c *v1.Claim, seen *int64) error {
	if c == nil || finding.Corrects == nil || finding.Amount == nil || *finding.Amount == sdk.OwnAmount(c) {
		return nil
	}
	if seen != nil {
		if *seen != sdk.OwnAmount(c) {
			return fmt.Errorf("%s has the amount %s, not %d, so nothing was corrected", c.Token, amountWords(c), *seen)
		}
		finding.Version = c.Version
		return nil
	}
	var before *v1.Claim
	var unseen *v1.Event
	repeat, hasReceipt := false, len(finding.Corrects) == 0
	for e, err := range eventsAfter(ctx, client, finding.Task, 0) {
		if err != nil {
			return err
		}
		if !movesClaim(e) || e.Claim.Token != c.Token {
			continue
		}
		if hasReceipt && correctsAmount(e, before) {
			unseen = e
		}
		hasReceipt = hasReceipt || e.Kind == v1.EventKind_EVENT_KIND_MOVED && bytes.Equal(e.Payload, finding.Corrects)
		before, repeat = e.Claim, repeat || records(e, finding)
	}
	if unseen != nil {
		return fmt.Errorf("%s has corrected its amount to %d (%s), so nothing was corrected. If you mean to replace the amount of %s, add --correct-amount %d",
			plain(unseen.Actor), sdk.OwnAmount(unseen.Claim), plain(unseen.Note), c.Token, sdk.OwnAmount(c))
	}
	if !repeat { // The ledger ignores a repeat only if it has no version.
		finding.Version = c.Version
	}
	return nil
}

// correctsAmount reports whether a person has replaced a claim's known amount, and not moved it.
func correctsAmount(e *v1.Event, before *v1.Claim) bool {
	unmoved := before.GetState() == e.Claim.State && before.GetPending() == e.Claim.Pending
	return e.Manual && unmoved && !before.AmountUnknown && sdk.OwnAmount(before) != sdk.OwnAmount(e.Claim)
}

// readClaim returns a claim with its version, or nil if it is neither listed nor stands.
func readClaim(ctx context.Context, client *apiclient.Client, task, token string) (*v1.Claim, error) {
	hasToken := func(c *v1.Claim) bool { return strings.EqualFold(c.Token, token) }
	listed, err := client.Ledger.GetTask(ctx, &v1.GetTaskRequest{Task: task})
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(listed.Open, hasToken); i >= 0 {
		return listed.Open[i], nil
	}
	request := &v1.GetStandingRequest{Task: task}
	for more := true; more; more = request.AfterSeq != 0 {
		page, err := client.Ledger.GetStanding(ctx, request)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(page.Effects, func(e *v1.StandingEffect) bool { return hasToken(e.Claim) }); i >= 0 {
			return page.Effects[i].Claim, nil
		}
		request.AfterSeq = page.NextSeq
	}
	if len(listed.Open) < limits.MaxListedClaims {
		return nil, nil
	}
	found, err := client.Review.FindClaim(ctx, &v1.FindClaimRequest{Token: token})
	if err == nil && found.Claim.GetTask() == task {
		return found.Claim, nil
	}
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return nil, nil // The token was imported.
	}
	return nil, err
}
