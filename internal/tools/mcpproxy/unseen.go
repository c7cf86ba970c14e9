package mcpproxy

import (
	"context"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// The ledger judges a call by its step and its view. But all sessions share a step, so one of them may
// have reopened it, and a proxy that has just started has no view. So a new call is also refused over
// changes that this session has not been shown, until the model cites them with despite. That token
// comes from the ledger's record, so it works for a host that starts a proxy for each call.

// readChanges notes the task's effects that were cancelled or amended, if they can bear on the call.
// It comes before the claim, so that a grant which is given back is held for no longer than need be.
func (c *call) readChanges(ctx context.Context, a *client.Attempt) error {
	if a.Epoch() == 1 && len(c.effect.Needs) == 0 {
		return nil
	}
	log, err := c.ledger.Effects(ctx, c.step.Task, 0)
	if err != nil {
		return correction{unreadLedger(err)}
	}
	c.history = nil
	for _, entry := range log {
		c.history = append(c.history, entry.Claim)
	}
	return nil
}

// refuseUnseen is nil if a call that the ledger has granted may be sent. needs are the effects that it is for.
func (c *call) refuseUnseen(needs []*client.Claim) *mcp.CallToolResult {
	var refusal *mcp.CallToolResult
	var token string
	gone := c.unseenCancellations()
	switch {
	case c.doubtsNeeds(needs):
		token = needs[len(needs)-1].Token
		refusal = notDone("this call is for the following, which may not be what you asked for or last saw:\n%s\nCheck its amount against that, and correct it if need be. Then call again with %q: %q.",
			c.config.describe(needs, c.taskArguments()), despite, token)
		if len(gone) > 0 {
			withNote(refusal, "Ask the user first, since someone else has cancelled this, perhaps on purpose:\n"+c.config.describe(gone, c.taskArguments()))
		}
	case len(gone) > 0:
		token = gone[len(gone)-1].Token
		refusal = c.refuseChanged(gone, "", token)
	default:
		return c.refuseAfterFailure()
	}
	if c.added[despite] != token {
		return refusal
	}
	c.session.noteShown(c.step.Task, slices.Concat(gone, needs, where(c.history, c.isChangedNeed))...)
	return c.refuseAfterFailure()
}

func (c *call) refuseAfterFailure() *mcp.CallToolResult {
	return c.session.refuseAfterFailure(c.step.Task, c.added[despite], func(f failedCall) bool { return f.stops(&c.effect) })
}

func (c *call) refuseChanged(effects []*client.Claim, standing, token string) *mcp.CallToolResult {
	return notDone("someone else has cancelled or changed this, perhaps on purpose:\n%s\n%s\nAsk the user. Only if this call is still wanted, call again with %q: %q.",
		c.config.describe(effects, c.taskArguments()), standing, despite, token)
}

// unseenCancellations returns the step's cancelled effects that the call would bring back: those that this
// very call made, and the last one for its subject.
func (c *call) unseenCancellations() []*client.Claim {
	if c.tool.Amends != nil {
		return nil
	}
	own := where(c.history, func(e *client.Claim) bool { return e.Step == c.step.Name && isAbout(e, c.effect.Intent) })
	var newest uint64
	for _, effect := range own {
		newest = max(newest, effect.Fence)
	}
	return where(c.history, func(e *client.Claim) bool {
		if !isCancelled(e) || e.Ended || c.session.knows(c.step.Task, e) {
			return false
		}
		return e.Fence == newest || c.repeats(original(e))
	})
}

// doubtsNeeds reports that the model may be wrong about what its call is for. A call for such an effect has
// failed, and the host may have sent this one regardless. Or such an effect has changed without the model.
func (c *call) doubtsNeeds(needs []*client.Claim) bool {
	if len(c.effect.Needs) == 0 || len(needs) == 0 { // A grant that is resent shows none that have gone.
		return false
	}
	if c.session.failure(c.step.Task, func(f failedCall) bool { return !f.pending && isNeeded(f.asked, c.effect.Needs) }) != nil {
		return true
	}
	return slices.ContainsFunc(where(c.history, c.isChangedNeed), func(old *client.Claim) bool {
		successors := where(needs, func(e *client.Claim) bool { return e.Fence > old.Fence && isAbout(e, old.Intent) })
		if len(successors) > 0 {
			return !c.session.knows(c.step.Task, successors...)
		}
		return !c.session.knows(c.step.Task, old)
	})
}

func (c *call) isChangedNeed(effect *client.Claim) bool {
	changed := isCancelled(effect) || effect.State == v1.ClaimState_CLAIM_STATE_AMENDED
	return changed && slices.ContainsFunc(c.effect.Needs, func(need *client.Need) bool { return isAbout(effect, need.Intent) })
}

func isAbout(effect *client.Claim, intent *client.Intent) bool {
	return sameTopic(effect.Intent, intent)
}
