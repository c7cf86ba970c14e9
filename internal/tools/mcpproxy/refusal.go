package mcpproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// failure is a tool error, which hosts show to the model. A protocol error they often do not.
func failure(format string, args ...any) *mcp.CallToolResult {
	result := textResult(fmt.Sprintf(format, args...))
	result.IsError = true
	return result
}

// notDone says that nothing was sent to the upstream, or that it had no effect.
func notDone(format string, args ...any) *mcp.CallToolResult {
	return failure("Not done: "+format, args...)
}

// advised gives a refusal in the ledger's own words.
func advised(err error) *mcp.CallToolResult {
	return notDone("%s", strings.TrimPrefix(cmp.Or(client.Advice(err), jsondoc.Clip(err.Error())), "Not done: "))
}

func unreadLedger(err error) *mcp.CallToolResult {
	return notDone("the ledger could not be read (%s). Repeat this call later, or tell the user.", jsondoc.Clip(err.Error()))
}

// refusal says why a call was not sent, and what the model can do next.
func (c *call) refusal(ctx context.Context, err error) *mcp.CallToolResult {
	if own, ok := errors.AsType[correction](err); ok {
		return own.result
	}
	if refusal := c.refuseAmendment(ctx, err); refusal != nil {
		return refusal
	}
	holders := client.InTheWay(err)
	_, finished := errors.AsType[*client.Finished](err)
	undone, isUndone := errors.AsType[*client.Undone](err)
	switch {
	case isUndone && !undone.Finished:
		return c.refuseChanged(undone.Effects, c.standsNow(err), confirmation(undone))
	// The proxy finishes no step, but it may share one with an agent that uses an SDK.
	case isUndone:
		return notDone("this was done earlier and then cancelled, perhaps on purpose. Do not pay for it or arrange it again. Tell the user. %s", c.standsNow(err))
	case finished:
		return notDone("this part of the task has already been finished. Do not repeat this call. Tell the user.")
	case errors.Is(err, rules.ErrCrowded):
		return notDone("%v. Repeat this call later.", rules.ErrCrowded)
	case errors.Is(err, client.ErrStale):
		return withNote(advised(err), "In full:\n"+c.describe(c.whole(ctx, shownAsStale(err)), c.taskArguments()))
	case isAboutAccount(err), errors.Is(err, client.ErrTaskClosed), errors.Is(err, client.ErrProviderDown), slices.ContainsFunc(holders, (*client.Claim).GetDisputed):
		return advised(err)
	case errors.Is(err, client.ErrConflict) && slices.ContainsFunc(holders, isCancelled):
		return notDone("someone else has already changed this. Do not arrange another. Tell the user. %s", c.standsNow(err))
	case errors.Is(err, client.ErrBusy), errors.Is(err, client.ErrConflict) && !slices.ContainsFunc(holders, stands):
		return notDone("another call for the same purpose is in progress. Repeat this call shortly to learn how that ended.")
	case errors.Is(err, client.ErrUnmet):
		return c.refuseUnmet(ctx, holders)
	case errors.Is(err, client.ErrDiffers) && holders[0].Unfounded:
		return c.refuseUnfounded(ctx, holders[0])
	case errors.Is(err, client.ErrDiffers), errors.Is(err, client.ErrConflict):
		list := c.describe(c.whole(ctx, holders), c.taskArguments())
		return notDone("you already have this instead:\n%s\nUse it, or if you really want a change, cancel it first and then call again.", list)
	case errors.Is(err, client.ErrDrift):
		own := c.onRecord(ctx, holders, func(e *client.Claim) bool { return e.Step == c.step.Name && stands(e) || hasToken(holders, e.Token) })
		list, latest := c.describe(own, c.taskArguments()), own[len(own)-1].Token
		return notDone("you already have this:\n%s\nIf that meets the need, use it. Only if you need one more as well, call again with %q: %q.", list, inAdditionTo, latest)
	case errors.Is(err, client.ErrUnresolved):
		what := "an earlier call"
		if len(holders) > 0 {
			what += fmt.Sprintf(" to %s (task %q, token %s)", holders[0].Provider, c.step.Task, holders[0].Token)
		}
		return notDone("the outcome of %s is not settled yet. Do not try an alternative. Repeat this call later, or tell the user.", what)
	case errors.Is(err, client.ErrOverBudget):
		return notDone("%v (amounts are in minor units, such as cents). Choose something cheaper, or tell the user.", err)
	case errors.Is(err, client.ErrInvalid):
		return notDone("%s. Correct that and call again.", jsondoc.Clip(err.Error()))
	}
	c.log.Warn("a call was not made", "tool", c.params.Name, "task", c.step.Task, "error", err)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return notDone("the ledger is not set up for this call (%s). Tell the user.", jsondoc.Clip(err.Error()))
	}
	if unavailable, ok := errors.AsType[*client.Error](err); ok && strings.HasPrefix(unavailable.Message, "HELD:") {
		return notDone("the ledger that guards against duplicates is on hold until an operator releases it. Do not try an alternative. Tell the user.")
	}
	return notDone("the ledger that guards against duplicates could not clear this call in time. An earlier call may have gone through, so do not try an alternative. Repeat this one later, or tell the user.")
}

// isAboutAccount is also true of a conflict with no claim in its way, such as a wrong currency. Repeating that call cannot help.
func isAboutAccount(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && (refusal.Account != nil || errors.Is(err, client.ErrConflict) && len(refusal.Claims) == 0)
}

// standsNow describes what has taken the place of the cancelled effects in a refusal.
func (c *call) standsNow(err error) string {
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || len(refusal.Standing) == 0 {
		return "Nothing stands in its place."
	}
	return "What stands now:\n" + c.describe(refusal.Standing, c.taskArguments())
}

// taskArguments are the call's values for the top-level task's placeholders.
func (c *call) taskArguments() object {
	file, values := cmp.Or(c.config.asWritten, c.config), rules.Scope{rules.FromArgs: c.args, rules.FromHeader: c.config.header}
	args, own := object{}, file.Tools[c.params.Name].Task.Refs()
	for i, ref := range file.Task.Refs() {
		if ref.Source == rules.FromArgs {
			args = jsondoc.With(args, ref.Path, values.Value(own[i]))
		}
	}
	return args
}
