package mcpproxy

import (
	"context"
	"errors"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// replyTo tells the agent how its call ended. That is the upstream's own answer wherever it tells the whole story.
func (c *call) replyTo(ctx context.Context, done client.Performed, err error) reply {
	switch a := c.answer; {
	case err == nil:
		return c.replyToEffect(ctx, done)
	case c.unseen != nil && errors.Is(err, client.ErrNotPerformed):
		return refused(c.unseen)
	case a == nil && c.askedForToken && !errors.Is(err, client.ErrSealed) && !errors.Is(err, client.ErrNotPerformed):
		return refused(failure("Outcome unknown: the call has not been sent, but the ledger could not be told so, and may yet have it made. " +
			"Do not try an alternative. Repeat this exact call later, which is safe, or tell the user."))
	case a == nil:
		return refused(c.refusal(ctx, err))
	case errors.Is(a.neverRan, errMisfit):
		return refused(notDone("%v, so the call was not sent. Tell the user.", errMisfit))
	case !errors.Is(err, client.ErrNotPerformed):
		// Not even a clear answer is final unless the ledger has recorded it: a late success
		// may be cancelled as a stray, and a check may repeat a call that was declined.
		return refused(failure("Outcome unknown: the call may have taken effect (its answer: %s). Do not try an alternative. Repeat this exact call later, which is safe, or tell the user.", jsondoc.Clip(a.Text())))
	case a.neverRan != nil:
		return refused(notDone("%s, so the call had no effect. Repeat it later, or tell the user.", jsondoc.Clip(a.neverRan.Error())))
	case c.tool.WasDeclined(*a):
		return reply{result: a.result, err: a.err}
	case c.tool.Succeeded(*a):
		return refused(failure("The call took effect, but it has since failed or been cancelled. Check what it was for before you repeat it."))
	default:
		return refused(notDone("the call failed (%s), and the provider has confirmed that it had no effect. You may try again, or choose something else.", jsondoc.Clip(a.Text())))
	}
}

func (c *call) replyToEffect(ctx context.Context, done client.Performed) reply {
	now := done.Claim
	if done.AmendedTo != nil {
		now = done.AmendedTo
	}
	released := c.tool.Purpose == "release" && !now.Ended // One that leaves nothing frees its slot.
	if !stands(now) && !released {                        // A commit that had to be resent shows the claim as it is by then.
		return refused(failure("The call took effect, but another caller has since asked to cancel or change it. Repeat this exact call if you still want it."))
	}
	result := stored(done.Receipt).result
	switch a := c.answer; {
	case done.Assumed:
		result = textResult("This call had no clear answer, so nobody knows whether it took effect. By its owner's standing order it counts as done. Do not repeat it.")
	case a == nil:
		withNote(result, "This exact call was already made, and was not made again. Above is its result.")
	case c.tool.Succeeded(*a):
		result = a.result
	default:
		withNote(result, fmt.Sprintf("The call had no clear answer (%s), but the provider has confirmed that it took effect. Above is the provider's record.", jsondoc.Clip(a.Text())))
	}
	if done.AmendedTo != nil {
		withNote(result, "It has been changed since, and is now:\n"+c.describe(c.whole(ctx, []*client.Claim{now}), c.taskArguments()))
		if c.tool.Amends != nil && !c.tool.IsFollowUp() && c.tool.Adds == nil && c.tool.Subtracts == nil {
			withNote(result, fmt.Sprintf("Only if you need to change it back, call again with %q: %q.", inAdditionTo, now.Token))
		}
	}
	if now.Pending {
		withNote(result, "The provider has accepted this, and has yet to confirm it. It may still fail. Do not arrange an alternative, and tell the user that it is pending.")
	}
	if c.tool.Amends != nil {
		result = c.withConsequences(ctx, result, c.step.Task, c.taskArguments(), c.before, "")
	}
	if c.isOvertaken(done) {
		return reply{result: result}
	}
	return reply{result: result, asAsked: !now.Pending && !now.Disputed, got: now}
}

// isOvertaken reports that a call was replayed, and that what stands may no longer be what it asks for. Only
// a new effect whose slot and stated amount have outlasted its amendments is known to be.
func (c *call) isOvertaken(done client.Performed) bool {
	now := done.AmendedTo
	return now != nil && !c.tool.IsFollowUp() && (c.tool.Amends != nil || !now.Intent.EqualVT(done.Intent) || !sameAmount(now.Amount, done.Amount))
}

// sameAmount is false for 0, which is also the amount of an effect that has none on record.
func sameAmount(a, b int64) bool { return a == b && a != 0 }

func withNote(result *mcp.CallToolResult, note string) *mcp.CallToolResult {
	result.Content = append(result.Content, &mcp.TextContent{Text: note})
	return result
}
