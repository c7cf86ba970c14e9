package mcpproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// replyTo tells the agent how its call ended. That is the upstream's own answer wherever it tells the whole story.
func (c *call) replyTo(ctx context.Context, done client.Performed, err error) reply {
	now := cmp.Or(done.AmendedTo, done.Claim)
	a, outcome := c.Answer, c.Outcome(now, err)
	switch {
	case c.unseen != nil && errors.Is(err, client.ErrNotPerformed):
		return refused(c.unseen)
	case err != nil && a != nil && errors.Is(a.neverRan, errMisfit):
		return refused(notDone("%v, so the call was not sent. Tell the user.", errMisfit))
	case err == nil && rules.HasFailed(done.Claim):
		outcome = rules.Gone
	}
	const repeatLater = "Do not try an alternative. Repeat this exact call later, which is safe, or tell the user."
	switch outcome {
	case rules.Made:
		return c.replyWith(ctx, done, a.result)
	case rules.Found:
		return c.replyWith(ctx, done, withNote(stored(done.Receipt).result,
			fmt.Sprintf("The call had no clear answer (%s), but the provider has confirmed that it took effect. Above is the provider's record.", jsondoc.Clip(a.Text()))))
	case rules.MadeBefore:
		return c.replyWith(ctx, done, withNote(stored(done.Receipt).result, "This exact call was already made, and was not made again. Above is its result."))
	case rules.Assumed:
		return c.replyWith(ctx, done, textResult("This call had no clear answer, so nobody knows whether it took effect. By its owner's standing order it counts as done. Do not repeat it."))
	case rules.Gone:
		return refused(failure("The call took effect, but it has since failed, or been cancelled or changed. Check what it was for, and repeat this exact call only if you still want it."))
	case rules.Unsent:
		return refused(c.refusal(ctx, err))
	case rules.UnsentUnheard:
		return refused(failure("Outcome unknown: the call has not been sent, but the ledger could not be told so, and may yet have it made. %s", repeatLater))
	case rules.NeverRan:
		return refused(notDone("%s, so the call had no effect. Repeat it later, or tell the user.", jsondoc.Clip(a.neverRan.Error())))
	case rules.Declined:
		return reply{result: a.result, err: a.err}
	case rules.NoEffect:
		return refused(notDone("the call failed (%s), and the provider has confirmed that it had no effect. You may try again, or choose something else.", jsondoc.Clip(a.Text())))
	}
	return refused(failure("Outcome unknown: the call may have taken effect (its answer: %s). %s", jsondoc.Clip(a.Text()), repeatLater))
}

// replyWith adds to a success what has become of its effect.
func (c *call) replyWith(ctx context.Context, done client.Performed, result *mcp.CallToolResult) reply {
	now := cmp.Or(done.AmendedTo, done.Claim)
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
