package mcpproxy

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/segmentio/encoding/json"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"
)

// The agent's call of a cancel tool is never forwarded, or the ledger would go on holding a
// slot for an effect that is gone. It only picks the effect: the one whose configured
// cancellation has those arguments. The ledger then has that cancellation made as a chore.

// cancelsBy returns the cancellations that use a tool.
func (c *Config) cancelsBy(tool string) (cancels []*cancel) {
	for _, p := range c.Providers {
		if p.Cancel != nil && p.Cancel.Tool == tool {
			cancels = append(cancels, p.Cancel)
		}
	}
	return cancels
}

// variesByEffect reports whether a part of some arguments draws on a claim's own call.
func variesByEffect(doc any) bool {
	return rules.RefsIn(doc).Uses(rules.FromArgs, rules.FromResult, rules.FromToken)
}

// naming returns those of args that differ from one effect to the next.
func (u *cancel) naming(args object) object {
	named := object{}
	for name, value := range u.Arguments {
		if variesByEffect(value) {
			named[name] = args[name]
		}
	}
	return named
}

// cancelSchema offers the arguments that pick an effect, and adds those that name its task.
func (c *Config) cancelSchema(schema object, cancels []*cancel) object {
	properties, _ := schema["properties"].(object)
	for name := range properties {
		if !slices.ContainsFunc(cancels, func(u *cancel) bool { return variesByEffect(u.Arguments[name]) }) {
			schema = without(schema, name)
		}
	}
	for _, ref := range c.Task.Refs() {
		if name, _, nested := strings.Cut(ref.Path, "."); jsondoc.At(schema, "properties."+name) == nil {
			property := object{"type": "string", "description": "The " + ref.Path + " of the call that is to be undone."}
			if nested {
				property["type"] = "object"
			}
			required, _ := schema["required"].([]any)
			schema = jsondoc.With(jsondoc.With(schema, "properties."+name, property), "required", append(slices.Clip(required), name))
		}
	}
	return schema
}

// cancelCall returns how a claim's effect is undone, or nil if this proxy cannot do that.
func (c *Config) cancelCall(claim *client.Claim) (*cancel, object) {
	if p := c.Providers[claim.Provider]; p != nil && p.Cancel != nil {
		if args, err := c.cancelArguments(p.Cancel, claim); err == nil {
			return p.Cancel, args
		}
	}
	return nil, nil
}

// offersCancel reports whether a model may cancel an effect that has a cancellation. Other steps' effects are
// theirs to cancel, unless the file says otherwise. An import that names no step is every step's.
func (c *Config) offersCancel(claim *client.Claim) bool {
	if c.Providers[claim.Provider].Cancel.OtherSteps || c.toolOf(original(claim)) != nil {
		return true
	}
	for _, t := range c.Tools {
		usesStep := t.Amends == nil && pattern(t.Step, func(p rules.Part) bool { return p.Source != "" }).MatchString(claim.Step)
		if usesStep || claim.Step == limits.DefaultImportStep && rules.SameName(t.Kind, claim.Intent.Kind) {
			return true
		}
	}
	return false
}

// cancelsWhole reports whether the configured cancellation is known to undo all of an effect. It names
// the first call, so that holds only for amendments that a tool made to that call's effect in place. And
// it must not pass the first call's amount once the total may be another. all is the task's claims.
func (c *Config) cancelsWhole(claim *client.Claim, all []*client.Claim) bool {
	if len(claim.Amended) == 0 {
		t := c.toolOf(claim)
		return t == nil || !t.PassesOldAmount(c.Providers[claim.Provider].Cancel.Arguments.Refs(), c.scopeOf(claim), claim)
	}
	amendments := where(all, func(part *client.Claim) bool { return isPartOf(claim, part) && part.Token != claim.Amended[0].Token })
	for _, amendment := range amendments {
		if _, err := journaled(amendment); err != nil {
			return false
		}
	}
	passed, first := c.Providers[claim.Provider].Cancel.Arguments, c.toolOf(original(claim))
	var amounts []rules.Part
	switch {
	case sameAmount(claim.Amount, claim.Amended[0].Amount):
		return true
	case first != nil:
		amounts = slices.Concat(first.Amount.Refs(), first.Charged.Refs())
	case claim.Amount != claim.Amended[0].Amount && passed.Uses(rules.FromArgs):
		return false
	}
	return !slices.ContainsFunc(rules.RefsIn(object(passed)), func(ref rules.Part) bool {
		return slices.Contains(amounts, ref) || c.mayBeAmount(ref, claim)
	})
}

// mayBeAmount reports whether a placeholder may stand for an amended effect's first amount, though no tool says so.
// It may if it has that amount's digits, in whatever unit, or is a number in the result. If no amount is on
// record, any number may, also in a text. The effect's name does not.
func (c *Config) mayBeAmount(ref rules.Part, claim *client.Claim) (may bool) {
	for _, t := range c.Tools {
		if t.Provider == claim.Provider && slices.Contains(rules.RefsIn(object(t.Amends)), ref) {
			return false
		}
	}
	if ref.Source != rules.FromArgs && ref.Source != rules.FromResult {
		return false
	}
	filled, _ := c.argumentsFor(rules.Arguments{"value": rules.Template{ref}}, original(claim))
	first := significantDigits(strconv.FormatInt(claim.Amended[0].Amount, 10))
	jsondoc.MapLeaves(filled, func(leaf any) any {
		_, isNumber := leaf.(json.Number)
		may = may || isNumber && ref.Source == rules.FromResult
		if first == "" {
			may = may || isNumber || moneyText.MatchString(jsondoc.Scalar(leaf))
		} else {
			may = may || significantDigits(jsondoc.Scalar(leaf)) == first
		}
		return leaf
	})
	return may
}

var (
	notDigits = regexp.MustCompile(`\D`)
	moneyText = regexp.MustCompile(`^(\p{Sc}|[A-Z]{3} )? ?\d[\d.,]* ?(\p{Sc}|[A-Z]{3})?$`)
)

func significantDigits(text string) string {
	return strings.Trim(notDigits.ReplaceAllString(text, ""), "0")
}

// picks reports whether the agent's arguments ask for the cancellation with wanted. Any
// argument that it would drop, such as a partial amount, asks for something else.
func (c *Config) picks(u *cancel, wanted, given object) bool {
	for name := range u.naming(wanted) {
		if given[name] == nil {
			return false
		}
	}
	for name, value := range given {
		namesTask := slices.ContainsFunc(c.Task.Refs(), func(ref rules.Part) bool { return strings.HasPrefix(ref.Path+".", name+".") })
		if !sameValue(value, wanted[name]) && (wanted[name] != nil || !namesTask) {
			return false
		}
	}
	return true
}

func sameValue(a, b any) bool {
	return bytes.Equal(jsondoc.Encode(a), jsondoc.Encode(b)) || jsondoc.Scalar(a) != "" && jsondoc.Scalar(a) == jsondoc.Scalar(b)
}

// cancelEffect takes the call's despite as cited. It also reports whether the tool could have cancelled no other effect.
func (p *Proxy) cancelEffect(ctx context.Context, tool string, given object, cited string) (_ *mcp.CallToolResult, onlyChoice bool) {
	task, err := p.config.Task.Fill(rules.Scope{rules.FromArgs: given})
	if err != nil {
		return notDone("%v. Correct that and call again.", err), false
	}
	ctx, stop := context.WithTimeout(ctx, p.config.Wait.Duration+rules.Slack)
	defer stop()
	claims, err := p.claims(ctx, task)
	if err != nil {
		return unreadLedger(err), false
	}
	var choices int
	var standing, picked, gone []*client.Claim
	for _, claim := range claims {
		u, wanted := p.config.cancelCall(claim)
		match := u != nil && u.Tool == tool && p.config.picks(u, wanted, given)
		if u != nil && u.Tool == tool && claim.State != v1.ClaimState_CLAIM_STATE_COMPENSATED && claim.State != v1.ClaimState_CLAIM_STATE_AMENDED {
			choices++
		}
		if claim.State == v1.ClaimState_CLAIM_STATE_COMPENSATED {
			if match {
				gone = append(gone, claim)
			}
		} else if match && claim.State != v1.ClaimState_CLAIM_STATE_AMENDED {
			picked = append(picked, claim)
		} else if stands(claim) || claim.State == v1.ClaimState_CLAIM_STATE_FOUND {
			standing = append(standing, claim)
		}
	}
	picked = where(picked, func(part *client.Claim) bool { return !amendsAny(part, picked) })
	taskArgs := object{}
	for _, ref := range p.config.Task.Refs() {
		taskArgs = jsondoc.With(taskArgs, ref.Path, jsondoc.At(given, ref.Path))
	}
	switch {
	case len(picked) == 1 && !p.config.offersCancel(picked[0]):
		return notDone("another part of the task, the step %q, made this, so you may not cancel it. It stands. Tell the user.", jsondoc.Clip(picked[0].Step)), false
	case len(picked) == 1 && p.hasUnseenAmendment(picked[0]) && cited != picked[0].Token:
		return notDone("it has been changed since it was made, perhaps by someone else, and is now:\n%s\nOnly if you want to cancel it even so, call again with %q: %q.",
			p.describe(picked, taskArgs), despite, picked[0].Token), false
	case len(picked) == 1:
		result := p.undo(ctx, picked[0], claims)
		if result.IsError {
			return result, false
		}
		return p.withConsequences(ctx, result, task, taskArgs, claims, picked[0].Token), choices == 1
	case len(picked) > 1:
		return notDone("these arguments fit %d effects, so none was cancelled. Tell the user.", len(picked)), false
	case len(gone) > 0:
		return p.cancelAgain(ctx, gone[len(gone)-1], standing, taskArgs), false
	case len(standing) == 0:
		return notDone("task %q has nothing on record to cancel. If a call's outcome is still unknown, repeat that call first.", jsondoc.Clip(task)), false
	}
	return notDone("nothing on record is cancelled by exactly these arguments. You have:\n%s", p.describe(standing, taskArgs)), false
}

// amendsAny reports whether a claim is an open part of one of some effects, as a capture in doubt is of its hold.
func amendsAny(part *client.Claim, effects []*client.Claim) bool {
	return part.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND &&
		slices.ContainsFunc(effects, func(base *client.Claim) bool { return base.Token == part.Follows.Token })
}

// hasUnseenAmendment does for a cancel what the ledger cannot: its step counts on nothing.
func (p *Proxy) hasUnseenAmendment(effect *client.Claim) bool {
	return len(effect.Amended) > 0 && !isCancelled(effect) && !p.session.knows(effect.Task, effect)
}

// cancelAgain answers the cancellation of an effect that has gone. If someone else has booked
// in its place, success would have the model believe that nothing stands.
func (p *Proxy) cancelAgain(ctx context.Context, gone *client.Claim, standing []*client.Claim, taskArgs object) *mcp.CallToolResult {
	successors := where(standing, func(c *client.Claim) bool {
		return c.Fence > gone.Fence && c.Intent.Kind == gone.Intent.Kind && c.Intent.Subject == gone.Intent.Subject
	})
	if len(successors) > 0 && !p.session.madeChanges(gone.Task, gone) {
		return notDone("it had been cancelled already, and this was arranged after it and still stands:\n%s\nAsk the user before you cancel that too.",
			p.describe(successors, taskArgs))
	}
	p.session.noteChanges(gone.Task, gone)
	return p.withConsequences(ctx, textResult("It was already cancelled."), gone.Task, taskArgs, nil, "")
}

// undo has a step of its own, so that it need not wait for a booking in progress. That step counts on
// nothing, and is undone only if an earlier try made it older than the effect's step.
func (p *Proxy) undo(ctx context.Context, claim *client.Claim, all []*client.Claim) *mcp.CallToolResult {
	p.session.noteChanges(claim.Task, claim)
	step := client.Step{Task: claim.Task, Name: "cancel/" + claim.Token}
	err := p.attempt(ctx, step, p.ledger.Begin, func(*client.Undone) bool { return true }, func(a *client.Attempt) error {
		_, err := a.Cancel(ctx, claim.Token)
		return err
	})
	switch {
	case err == nil:
		return textResult("Cancelled.")
	case errors.Is(err, client.ErrKept) && !p.config.cancelsWhole(claim, all):
		return notDone("it has been changed since it was made, and the cancel tool is not known to undo all of it. It stands. Tell the user.")
	case errors.Is(err, client.ErrTaskClosed), errors.Is(err, client.ErrStale), errors.Is(err, client.ErrUndone):
		return advised(err)
	case errors.Is(err, client.ErrKept):
		return notDone("the provider will not cancel it, so it stands. Use it, or tell the user.")
	case errors.Is(err, client.ErrConflict):
		return notDone("it was changed just now, so it was not cancelled. Repeat this call if you still want that.")
	}
	p.log.Warn("a cancellation is not confirmed", "task", claim.Task, "token", claim.Token, "error", err)
	return failure("Outcome unknown: the cancellation is not confirmed yet, and may still go through. Repeat this exact call later, which is safe, or tell the user.")
}
