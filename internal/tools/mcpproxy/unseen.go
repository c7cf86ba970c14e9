package mcpproxy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"maps"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// The ledger judges a call by its step and its view. But all sessions share a step, so one of them may
// have reopened it, and a proxy that has just started has no view. So a new call is also refused over
// changes that this session has not been shown, until the model cites them with despite. That token
// comes from the ledger's record, so it works for a host that starts a proxy for each call.

// readChanges notes the task's effects that were cancelled or amended, and its failed calls, if they can bear on the call.
// It comes before the claim, so that a grant which is given back is held for no longer than need be.
func (c *call) readChanges(ctx context.Context, a *client.Attempt) error {
	if a.Epoch() == 1 && len(c.effect.Needs) == 0 && !c.paysForAll() {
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
	if c.elsewhere, err = c.failuresElsewhere(ctx); err != nil {
		return correction{unreadLedger(err)}
	}
	return nil
}

// refuseUnseen is nil if a call that the ledger has granted may be sent. needs are the effects that it is for.
// refund is the advice on one that the call may take back, if there is any.
func (c *call) refuseUnseen(needs []*client.Claim, refund string) *mcp.CallToolResult {
	var refusal *mcp.CallToolResult
	var token string
	revived := c.revived()
	gone := where(revived, func(e *client.Claim) bool { return !c.session.knows(c.step.Task, e) })
	failed := slices.DeleteFunc(c.session.failures(c.step.Task), func(f failedCall) bool { return !c.isDoubtedBy(f) })
	switch {
	case c.doubtsNeeds(needs, failed):
		token = c.needsToken(slices.Concat(needs, revived), failed)
		refusal = notDone("this call is for the following, which may not be what you asked for or last saw:\n%s\nCheck its amount against that, and correct it if need be. Then call again with %q: %q.",
			c.describe(needs, c.taskArguments()), despite, token)
		if len(gone) > 0 {
			withNote(refusal, "Ask the user first, since someone else has cancelled this, perhaps on purpose:\n"+c.describe(gone, c.taskArguments()))
		}
	case c.paysForAll() && len(c.elsewhere) > 0 && !c.paysExactlyFor(c.standingFor()):
		if own := c.refuseAfterFailure(); own != nil { // That names the call which failed.
			return own
		}
		needs = c.standingFor()
		token = c.needsToken(needs, nil)
		refusal = notDone("this amount is not the total of what stands, and another call for this task may not have gone as asked, so this one was not sent. What stands:\n%s\nOnly if this call is right even so, call again with %q: %q.",
			cmp.Or(c.describe(needs, c.taskArguments()), "Nothing."), despite, token)
	case len(gone) == 0 && c.paysForNothing():
		if own := c.refuseAfterFailure(); own != nil {
			return own
		}
		token = c.needsToken(nil, nil)
		refusal = notDone("no booking stands in this task, so this payment was not sent. If one has failed, put that right first. Only if this call is right even so, call again with %q: %q.", despite, token)
	case len(gone) > 0:
		token = gone[len(gone)-1].Token
		refusal = c.refuseChanged(gone, "", token)
	case refund != "":
		if own := c.refuseAfterFailure(); own != nil {
			return own
		}
		token = tokenFor(needs, refund)
		refusal, refund = notDone("%s Only if this amount is right even so, call again with %q: %q.", refund, despite, token), ""
	default:
		return c.refuseAfterFailure()
	}
	if refund != "" {
		withNote(refusal, "Also, "+refund)
	}
	if c.added[despite] != token {
		return refusal
	}
	c.session.noteShown(c.step.Task, slices.Concat(gone, needs, where(c.history, c.isChangedNeed))...)
	c.session.forgetFailures(c.step.Task, failed)
	c.session.noteConfirmed(c.step.Task, c.elsewhere)
	return c.refuseAfterFailure()
}

// needsToken is also another once a further call has failed. Asking for the token does not change it.
func (c *call) needsToken(effects []*client.Claim, failed []failedCall) string {
	more := []any{c.elsewhere}
	for _, f := range failed {
		if !f.held && !c.wish.retries(f.wish) {
			more = append(more, f.token)
		}
	}
	return tokenFor(effects, more...)
}

// tokenFor gives another token once any of the effects has gone or changed, or there is one more.
func tokenFor(effects []*client.Claim, more ...any) string {
	for _, effect := range effects {
		more = append(more, effect.Token, effect.Amount, isCancelled(effect))
	}
	digest := sha256.Sum256(fmt.Appendln(nil, more...))
	return base32.StdEncoding.EncodeToString(digest[:])[:len(tokenStandIn)]
}

func (c *call) refuseAfterFailure() *mcp.CallToolResult {
	return c.session.refuseAfterFailure(c.step.Task, c.added[despite], c.effect.Intent, func(f failedCall) bool { return f.stops(&c.effect) })
}

func (c *call) refuseChanged(effects []*client.Claim, standing, token string) *mcp.CallToolResult {
	return notDone("someone else has cancelled or changed this, perhaps on purpose:\n%s\n%s\nAsk the user. Only if this call is still wanted, call again with %q: %q.",
		c.describe(effects, c.taskArguments()), standing, despite, token)
}

// revived returns the step's cancelled effects that the call would bring back: those that this
// very call made, and the last one for its subject.
func (c *call) revived() []*client.Claim {
	if c.tool.Amends != nil {
		return nil
	}
	own := where(c.history, func(e *client.Claim) bool { return e.Step == c.step.Name && isAbout(e, c.effect.Intent) })
	var newest uint64
	for _, effect := range own {
		newest = max(newest, effect.Fence)
	}
	return where(c.history, func(e *client.Claim) bool {
		if !isCancelled(e) || e.Ended {
			return false
		}
		return e.Fence == newest || c.repeats(original(e))
	})
}

// doubtsNeeds reports that the model may be wrong about what its call is for. A call that bears on it has
// failed, and the host may have sent this one regardless. Or such an effect has changed without the model.
func (c *call) doubtsNeeds(needs []*client.Claim, failed []failedCall) bool {
	if len(c.effect.Needs) == 0 || len(needs) == 0 { // A grant that is resent shows none that have gone.
		return false
	}
	return len(failed) > 0 || len(c.elsewhere) > 0 && !c.paysExactlyFor(needs) || slices.ContainsFunc(where(c.history, c.isChangedNeed), func(old *client.Claim) bool {
		successors := where(needs, func(e *client.Claim) bool { return e.Fence > old.Fence && isAbout(e, old.Intent) })
		if len(successors) > 0 {
			return !c.session.knows(c.step.Task, successors...)
		}
		return !c.session.knows(c.step.Task, old)
	})
}

// paysForNothing reports a new payment in a task with no booking, though the file has tools whose bookings another call pays. One
// may have failed at a proxy that could not tell the ledger.
func (c *call) paysForNothing() bool {
	books := func(t *tool) bool { return t.Purpose == "book" }
	return c.paysForAll() && !c.tool.IsFollowUp() && len(c.standingFor()) == 0 && slices.ContainsFunc(slices.Collect(maps.Values(c.config.Tools)), books)
}

// paysExactlyFor reports that a call's amount is the total of what stands, as when the model has read a refusal and keeps its room.
// The total of a sale that has had a refund shows nothing, since that refund may or may not be in the bookings' prices.
func (c *call) paysExactlyFor(needs []*client.Claim) bool {
	if (c.raisesPayment() || c.effect.Purpose == client.Capture) && c.target.GetRefunded() > 0 {
		return false
	}
	left := c.totalAsked()
	if c.effect.Purpose == client.Capture {
		left += c.target.GetPart().GetPaid()
	}
	for _, need := range needs {
		left -= need.Amount
	}
	return c.effect.Amount > 0 && left == 0
}

// isDoubtedBy reports that a failed call was for something that this one needs, or was refused over a change of that.
func (c *call) isDoubtedBy(f failedCall) bool {
	return !f.pending && isNeeded(f.intent, c.effect.Needs) || slices.ContainsFunc(f.unread, c.isNeed)
}

func (c *call) isChangedNeed(effect *client.Claim) bool {
	changed := isCancelled(effect) || effect.State == v1.ClaimState_CLAIM_STATE_AMENDED
	return changed && c.isNeed(effect)
}

func (c *call) isNeed(effect *client.Claim) bool { return isNeeded(effect.Intent, c.effect.Needs) }

func isAbout(effect *client.Claim, intent *client.Intent) bool {
	return sameTopic(effect.Intent, intent)
}
