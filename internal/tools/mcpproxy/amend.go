package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// A tool that amends changes an effect in place. Its arguments pick the effect, as a cancellation's
// do, and whatever its configuration leaves out stays as that effect has it.

// aimAmendment makes e an amendment of the effect that the call names, or else refuses the call.
// The read may be out of date, which is safe: the ledger lets an effect be amended only once.
func (c *call) aimAmendment(ctx context.Context, e *client.Effect, known string) *mcp.CallToolResult {
	ctx, stop := context.WithTimeout(ctx, c.config.Wait.Duration+slack)
	defer stop()
	claims, err := c.claims(ctx, c.step.Task)
	if err != nil {
		return unreadLedger(err)
	}
	c.before = claims
	candidates := where(claims, func(claim *client.Claim) bool {
		return claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED && claim.Provider == c.tool.Provider
	})
	picked := where(candidates, c.names)
	switch {
	case len(candidates) == 0:
		return notDone("task %q has nothing on record that this tool can change. If a call's outcome is still unknown, repeat that call first.", clip(c.step.Task))
	case len(picked) == 0:
		return notDone("these arguments name nothing that stands. You have:\n%s", c.config.describe(candidates, c.taskArguments()))
	case len(picked) > 1:
		return notDone("these arguments fit %d effects, so none was changed. Tell the user.", len(picked))
	}
	now := picked[0]
	base := &v1.Amended{Token: now.Token, Amount: now.Amount}
	if len(now.Amended) > 0 && known != now.Token {
		// The model has not shown that it knows of the last change, so this may be a retry of that.
		base = now.Amended[len(now.Amended)-1]
	}
	e.Amount, err = c.tool.newTotal(base.Amount, e.Amount)
	switch {
	case err != nil && base.Token == now.Token:
		return notDone("%v. Correct that and call again.", err)
	case err != nil:
		return c.changedAlready(now)
	}
	c.step.Name, e.Amends, e.Budget = now.Step, base.Token, now.Budget
	if c.tool.Subject == nil {
		e.Intent.Subject = now.Intent.Subject
	}
	if c.tool.From == nil {
		e.Intent.Span = now.Intent.Span
	}
	return nil
}

// names reports whether the call's arguments are those that its tool's amends gives for an effect.
func (c *call) names(claim *client.Claim) bool {
	wanted, err := c.tool.Amends.about(original(claim))
	for name, value := range wanted {
		if !sameValue(value, c.args[name]) {
			return false
		}
	}
	return err == nil
}

// original gives an amended effect the token and receipt of its first call, by which its provider knows it.
func original(claim *client.Claim) *client.Claim {
	if len(claim.Amended) == 0 {
		return claim
	}
	return &client.Claim{Token: claim.Amended[0].Token, Receipt: claim.Amended[0].Receipt, Request: claim.Request}
}

// newTotal takes what the call's amount, adds or subtracts came to.
func (t *tool) newTotal(old, stated int64) (int64, error) {
	switch {
	case t.Amount != nil:
		return stated, nil
	case t.Subtracts != nil && stated > old:
		return 0, fmt.Errorf("that would take %d off a total of %d (in minor units, such as cents)", stated, old)
	case t.Subtracts != nil:
		return old - stated, nil
	case stated > math.MaxInt64-old:
		return 0, errors.New("the amount is too large")
	}
	return old + stated, nil
}

func (c *call) changedAlready(now *client.Claim) *mcp.CallToolResult {
	return notDone("this has been changed already, and is now:\n%s\nIf that meets the need, use it. Only if you need a further change on top of it, call again with %q: %q.",
		c.config.describe([]*client.Claim{now}, c.taskArguments()), inAdditionTo, now.Token)
}

// refuseAmendment is nil unless the refusal concerns the effect that the call would change.
func (c *call) refuseAmendment(ctx context.Context, err error) *mcp.CallToolResult {
	holders := client.InTheWay(err)
	overEffect := errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrDiffers)
	if c.tool.Amends == nil || !overEffect || len(holders) == 0 {
		return nil
	}
	switch now := c.whole(ctx, holders)[0]; {
	case !stands(now) || !c.names(now):
		return nil
	case now.Pending:
		return notDone("it cannot be changed while its provider has yet to confirm it. Repeat this call later, or tell the user.")
	case now.Unfounded && errors.Is(err, client.ErrDiffers) && c.repeats(now):
		return nil
	case len(now.Amended) > 0:
		return c.changedAlready(now)
	}
	return notDone("it cannot be changed that way (%s). Tell the user.", clip(err.Error()))
}
