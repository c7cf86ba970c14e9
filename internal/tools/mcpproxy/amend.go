package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// A tool that amends changes an effect in place. Its arguments pick the effect, as a cancellation's
// do, and whatever its configuration leaves out stays as that effect has it.

// findTarget returns the effect that the call names, as it stands.
func (c *call) findTarget(ctx context.Context) (*client.Claim, error) {
	claims, err := c.claims(ctx, c.step.Task)
	if err != nil {
		return nil, correction{unreadLedger(err)}
	}
	c.before = claims
	candidates := where(claims, func(claim *client.Claim) bool {
		return claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED && claim.Provider == c.tool.Provider
	})
	picked := where(candidates, c.names)
	if len(picked) == 0 && c.tool.IsFollowUp() {
		parts := where(claims, func(part *client.Claim) bool { return rules.AddsToSale(part) && c.namesCall(part) })
		picked = where(candidates, func(sale *client.Claim) bool {
			return slices.ContainsFunc(parts, func(part *client.Claim) bool { return isPartOf(sale, part) })
		})
	}
	if len(picked) == 0 && c.effect.Purpose == client.Release { // The ledger hands a repeat the release that ended its hold.
		if released := where(claims, c.hasReleased); len(released) > 0 {
			return released[len(released)-1], nil
		}
	}
	c.onlyChoice = len(where(candidates, func(claim *client.Claim) bool { return rules.SameName(claim.Intent.Kind, c.tool.Kind) })) == 1
	switch {
	case len(candidates) == 0:
		return nil, correction{notDone("task %q has nothing on record that this tool can change. If a call's outcome is still unknown, repeat that call first.", jsondoc.Clip(c.step.Task))}
	case len(picked) == 0:
		return nil, correction{notDone("these arguments name nothing that stands. You have:\n%s", c.describe(candidates, c.taskArguments()))}
	case len(picked) > 1:
		return nil, correction{notDone("these arguments fit %d effects, so none was changed. Tell the user.", len(picked))}
	}
	return picked[0], nil
}

func (c *call) hasReleased(claim *client.Claim) bool {
	isGone := claim.State == v1.ClaimState_CLAIM_STATE_COMPENSATED && claim.Part.GetPurpose() == client.Release
	return isGone && claim.Provider == c.tool.Provider && c.names(claim)
}

// needsOf returns the needs that a claim was made with, if one of this file's tools made it.
func (c *Config) needsOf(claim *client.Claim) []*client.Need {
	t := c.toolOf(claim)
	if t == nil {
		return nil
	}
	req, _ := journaled(claim) // toolOf has read it.
	_, e, err := t.effect(req.Arguments)
	if err != nil { // The file has changed since.
		return nil
	}
	return e.Needs
}

// aimAmendment makes e an amendment of the effect that the call names.
func (c *call) aimAmendment(ctx context.Context, a *client.Attempt, e *client.Effect) error {
	// An earlier call may be in doubt. Only once it is settled does the ledger show what stands.
	standing, err := a.Inherited(ctx)
	if err != nil {
		return err
	}
	now, err := c.findTarget(ctx)
	if err != nil {
		return err
	}
	c.target = now
	intent := e.Intent.CloneVT()
	if c.tool.Subject == nil {
		intent.Subject = now.Intent.Subject
	}
	if c.tool.From == nil {
		intent.Span = now.Intent.Span
	}
	e.Intent, e.Budget = intent, now.Budget
	c.wish.intent, c.wish.aimed = intent, true
	c.session.noteRetry(c.step.Task, c.wish)
	if c.tool.IsFollowUp() {
		e.Of = now.Token
		return rules.Keep(ctx, a, standing)
	}
	if c.missedLastChange() {
		// The claim names a base that is amended already. The ledger replays it if it repeats
		// an earlier call, and can never grant it.
		e.Amends, e.Amount = now.Amended[len(now.Amended)-1].Token, now.Amount
		return nil
	}
	if e.Amount, err = c.tool.newTotal(now, e.Amount); err != nil {
		return correction{notDone("%v. Correct that and call again, or tell the user.", err)}
	}
	e.Amends = now.Token
	return rules.Keep(ctx, a, standing) // An amendment makes no further effect, so none of them is in its way.
}

// missedLastChange reports that the target has been amended, and the model has not shown that it knows.
func (c *call) missedLastChange() bool {
	return !c.tool.IsFollowUp() && len(c.target.Amended) > 0 && c.added[inAdditionTo] != c.target.Token
}

// names reports whether the call's arguments are those that its tool's amends gives for an effect.
func (c *call) names(claim *client.Claim) bool { return c.namesCall(original(claim)) }

func (c *call) namesCall(claim *client.Claim) bool {
	wanted, err := c.config.argumentsFor(c.tool.Amends, claim)
	for name, value := range wanted {
		if !sameValue(value, c.args[name]) {
			return false
		}
	}
	return err == nil
}

// original gives an amended effect the token, request and receipt of its first call, by which its provider knows it.
func original(claim *client.Claim) *client.Claim {
	if len(claim.Amended) == 0 {
		return claim
	}
	first := claim.Amended[0]
	return &client.Claim{Task: claim.Task, Provider: claim.Provider, Token: first.Token, Receipt: first.Receipt, Request: first.Request}
}

// newTotal takes what the call's amount, adds or subtracts came to.
func (t *tool) newTotal(effect *client.Claim, stated int64) (int64, error) {
	switch old := effect.Amount; {
	case t.Amount != nil:
		return stated, nil
	case effect.AmountUnknown:
		return 0, errors.New("the effect's amount is not on record")
	case t.Subtracts != nil && stated > old:
		return 0, fmt.Errorf("that would take %d off a total of %d (in minor units, such as cents)", stated, old)
	case t.Subtracts != nil:
		return old - stated, nil
	case stated > math.MaxInt64-old:
		return 0, errors.New("the amount is too large")
	default:
		return old + stated, nil
	}
}

func (c *call) changedAlready(now *client.Claim) *mcp.CallToolResult {
	return notDone("this has been changed already, and is now:\n%s\nIf that meets the need, use it. Only if you need a further change on top of it, call again with %q: %q.",
		c.describe([]*client.Claim{now}, c.taskArguments()), inAdditionTo, now.Token)
}

// refuseAmendment is nil unless the refusal concerns the effect that the call would change.
func (c *call) refuseAmendment(ctx context.Context, err error) *mcp.CallToolResult {
	overEffect := errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrDiffers) || errors.Is(err, client.ErrDrift)
	isTarget := func(holder *client.Claim) bool { return holder.Token == c.target.Token }
	switch now := c.target; {
	case now == nil || !overEffect || now.Disputed:
		return nil
	case now.Pending:
		return notDone("it cannot be changed while its provider has yet to confirm it. Repeat this call later, or tell the user.")
	case c.tool.IsFollowUp() && !errors.Is(err, client.ErrDrift):
		return advised(err)
	case now.Unfounded && c.repeats(now) && c.missedLastChange():
		return c.refuseUnfounded(ctx, now)
	case c.missedLastChange():
		return c.changedAlready(now)
	case slices.ContainsFunc(client.InTheWay(err), isTarget):
		return notDone("it cannot be changed that way (%s). Tell the user.", jsondoc.Clip(err.Error()))
	}
	return nil
}
