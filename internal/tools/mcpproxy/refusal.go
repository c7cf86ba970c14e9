package mcpproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// maxListed bounds the effects that one text describes.
const maxListed = 5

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

func unreadLedger(err error) *mcp.CallToolResult {
	return notDone("the ledger could not be read (%s). Repeat this call later, or tell the user.", clip(err.Error()))
}

// refusal says why a call was not sent, and what the model can do next.
func (c *call) refusal(ctx context.Context, err error) *mcp.CallToolResult {
	if refusal := c.refuseAmendment(ctx, err); refusal != nil {
		return refusal
	}
	holders := client.InTheWay(err)
	_, finished := errors.AsType[*client.Finished](err)
	switch {
	// The proxy finishes no step, but it may share one with an agent that uses an SDK.
	case errors.Is(err, client.ErrUndone):
		return notDone("this was done earlier and then cancelled, perhaps on purpose. Do not pay for it or arrange it again. Tell the user.%s", c.standsNow(err))
	case finished:
		return notDone("this part of the task has already been finished. Do not repeat this call. Tell the user.")
	case errors.Is(err, client.ErrTaskClosed):
		return notDone("this task has been closed. Do nothing more for it, and tell the user.")
	case errors.Is(err, client.ErrConflict) && slices.ContainsFunc(holders, isCancelled):
		return notDone("someone else has already changed this. Do not arrange another. Tell the user.%s", c.standsNow(err))
	case errors.Is(err, client.ErrBusy), errors.Is(err, client.ErrConflict) && !slices.ContainsFunc(holders, stands):
		return notDone("another call for the same purpose is in progress. Repeat this call shortly to learn how that ended.")
	case errors.Is(err, client.ErrUnmet):
		return c.refuseUnmet(ctx, holders)
	case errors.Is(err, client.ErrDiffers) && holders[0].Unfounded:
		return c.refuseUnfounded(holders[0])
	case errors.Is(err, client.ErrDiffers), errors.Is(err, client.ErrConflict):
		list := c.config.describe(c.whole(ctx, holders), c.taskArguments())
		return notDone("you already have this instead:\n%s\nUse it, or if you really want a change, cancel it first and then call again.", list)
	case errors.Is(err, client.ErrDrift):
		own := c.onRecord(ctx, holders, func(e *client.Claim) bool { return e.Step == c.step.Name && stands(e) })
		list, latest := c.config.describe(own, c.taskArguments()), own[len(own)-1].Token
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
		return notDone("%s. Correct that and call again.", clip(err.Error()))
	}
	c.log.Warn("a call was not made", "tool", c.params.Name, "task", c.step.Task, "error", err)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return notDone("the ledger is not set up for this call (%s). Tell the user.", clip(err.Error()))
	}
	if unavailable, ok := errors.AsType[*client.Error](err); ok && strings.HasPrefix(unavailable.Message, "HELD:") {
		return notDone("the ledger that guards against duplicates is on hold until an operator releases it. Do not try an alternative. Tell the user.")
	}
	return notDone("the ledger that guards against duplicates could not clear this call in time. Repeat it later, or tell the user.")
}

func stands(c *client.Claim) bool {
	return c.State == v1.ClaimState_CLAIM_STATE_COMMITTED || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE
}

func isCancelled(c *client.Claim) bool {
	return c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED || c.State == v1.ClaimState_CLAIM_STATE_CANCELLING
}

// standsNow describes what has taken the place of the cancelled effects in a refusal.
func (c *call) standsNow(err error) string {
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || len(refusal.Standing) == 0 {
		return " Nothing stands in its place."
	}
	return " What stands now:\n" + c.config.describe(refusal.Standing, c.taskArguments())
}

// onRecord returns the task's effects that are wanted, oldest first. The refusal's own claims are
// the second choice, since it leaves out payloads and long tails.
func (c *call) onRecord(ctx context.Context, holders []*client.Claim, wanted func(*client.Claim) bool) []*client.Claim {
	claims, _ := c.claims(ctx, c.step.Task)
	if claims = where(claims, wanted); len(claims) > 0 {
		return claims
	}
	return holders
}

// whole returns a refusal's claims with their payloads.
func (c *call) whole(ctx context.Context, holders []*client.Claim) []*client.Claim {
	return c.onRecord(ctx, holders, func(e *client.Claim) bool {
		return slices.ContainsFunc(holders, func(h *client.Claim) bool { return h.Token == e.Token })
	})
}

func where(claims []*client.Claim, wanted func(*client.Claim) bool) []*client.Claim {
	return slices.DeleteFunc(slices.Clone(claims), func(c *client.Claim) bool { return !wanted(c) })
}

// taskArguments are the call's values for the top-level task's placeholders.
func (c *call) taskArguments() object {
	args, own := object{}, c.tool.Task.refs()
	for i, ref := range c.config.Task.refs() {
		args = with(args, ref.path, at(c.args, own[i].path))
	}
	return args
}

// claims returns the task's open claims and all that were ever committed, oldest first.
func (p *Proxy) claims(ctx context.Context, task string) ([]*client.Claim, error) {
	// In this order, a claim that commits between two reads is in both and not in neither.
	state, err := p.ledger.GetTask(ctx, task)
	if err != nil {
		return nil, err
	}
	effects, err := p.ledger.Effects(ctx, task, 0)
	if err != nil {
		return nil, err
	}
	standing, err := p.ledger.Standing(ctx, task)
	if err != nil {
		return nil, err
	}
	// An effect that ended between the last two reads would seem to stand.
	later, err := p.ledger.Effects(ctx, task, uint64(len(effects)))
	if err != nil {
		return nil, err
	}
	byToken := map[string]*client.Claim{}
	for _, claim := range state.GetOpen() {
		byToken[claim.Token] = claim
	}
	for _, effect := range effects {
		byToken[effect.Claim.Token] = effect.Claim
	}
	for _, effect := range standing.Effects { // The log has them only as they were.
		byToken[effect.Claim.Token] = effect.Claim
	}
	for _, effect := range later {
		byToken[effect.Claim.Token] = effect.Claim
	}
	var claims []*client.Claim
	for _, claim := range byToken {
		claims = append(claims, claim)
	}
	slices.SortFunc(claims, func(a, b *client.Claim) int { return cmp.Compare(a.Fence, b.Fence) })
	return claims, nil
}

// describe gives each of the newest effects a line, with the call that cancels it.
func (c *Config) describe(claims []*client.Claim, taskArgs object) string {
	var lines []string
	if extra := len(claims) - maxListed; extra > 0 {
		lines, claims = append(lines, fmt.Sprintf("- %d older ones", extra)), claims[extra:]
	}
	for _, claim := range claims {
		line := "- " + describeIntent(claim.Intent) + " at " + claim.Provider
		if req, err := journaled(claim); err == nil {
			line += fmt.Sprintf(", by %s %s", req.Tool, clip(string(encode(req.Arguments))))
		}
		if len(claim.Amended) > 0 {
			line += fmt.Sprintf(", changed since it was made, to a total of %d in minor units", claim.Amount)
		}
		if claim.Pending {
			line += ", still pending"
		}
		if claim.Unfounded && stands(claim) {
			line += ", for something that has since been cancelled or changed"
		}
		line += ". Result: " + strings.Join(strings.Fields(clip(stored(claim.Receipt).text())), " ")
		if u, args := c.cancelCall(claim); u != nil && !isCancelled(claim) {
			args = u.naming(args)
			for name, value := range taskArgs {
				args[name] = cmp.Or(args[name], value)
			}
			line += fmt.Sprintf(". To cancel: %s %s", u.Tool, encode(args))
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

func describeIntent(intent *client.Intent) string {
	text := intent.GetKind()
	if subject := intent.GetSubject(); subject != "" {
		text += fmt.Sprintf(" for %q", subject)
	}
	if span := intent.GetSpan(); span != nil {
		text += fmt.Sprintf(" from %s until %s", client.Date(span.From).Format(time.DateOnly), client.Date(span.To).Format(time.DateOnly))
	}
	return text
}
