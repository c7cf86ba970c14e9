package mcpproxy

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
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

// naming returns those of args that differ from one effect to the next.
func (u *cancel) naming(args object) object {
	named := object{}
	for name, value := range u.Arguments {
		if len(refsIn(value)) > 0 {
			named[name] = args[name]
		}
	}
	return named
}

// cancelSchema offers the arguments that pick an effect, and adds those that name its task.
func (c *Config) cancelSchema(schema object, cancels []*cancel) object {
	properties, _ := schema["properties"].(object)
	for name := range properties {
		if !slices.ContainsFunc(cancels, func(u *cancel) bool { return len(refsIn(u.Arguments[name])) > 0 }) {
			schema = without(schema, name)
		}
	}
	for _, ref := range c.Task.refs() {
		if name, _, nested := strings.Cut(ref.path, "."); at(schema, "properties."+name) == nil {
			property := object{"type": "string", "description": "The " + ref.path + " of the call that is to be undone."}
			if nested {
				property["type"] = "object"
			}
			required, _ := schema["required"].([]any)
			schema = with(with(schema, "properties."+name, property), "required", append(slices.Clip(required), name))
		}
	}
	return schema
}

// cancelCall returns how a claim's effect is undone, or nil if this proxy cannot do that.
func (c *Config) cancelCall(claim *client.Claim) (*cancel, object) {
	if p := c.Providers[claim.Provider]; p != nil && p.Cancel != nil {
		if args, err := p.Cancel.Arguments.about(original(claim)); err == nil {
			return p.Cancel, args
		}
	}
	return nil, nil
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
		namesTask := slices.ContainsFunc(c.Task.refs(), func(ref part) bool { return strings.HasPrefix(ref.path+".", name+".") })
		if !sameValue(value, wanted[name]) && (wanted[name] != nil || !namesTask) {
			return false
		}
	}
	return true
}

func sameValue(a, b any) bool {
	return bytes.Equal(encode(a), encode(b)) || scalar(a) != "" && scalar(a) == scalar(b)
}

func (p *Proxy) cancelEffect(ctx context.Context, tool string, given object) *mcp.CallToolResult {
	task, err := p.config.Task.fill(scope{fromArgs: given})
	if err != nil {
		return notDone("%v. Correct that and call again.", err)
	}
	ctx, stop := context.WithTimeout(ctx, p.config.Wait.Duration+slack)
	defer stop()
	claims, err := p.claims(ctx, task)
	if err != nil {
		return unreadLedger(err)
	}
	var standing, picked []*client.Claim
	undone := false
	for _, claim := range claims {
		u, wanted := p.config.cancelCall(claim)
		match := u != nil && u.Tool == tool && p.config.picks(u, wanted, given)
		if claim.State == v1.ClaimState_CLAIM_STATE_COMPENSATED {
			undone = undone || match
		} else if match && claim.State != v1.ClaimState_CLAIM_STATE_AMENDED {
			picked = append(picked, claim)
		} else if stands(claim) || claim.State == v1.ClaimState_CLAIM_STATE_FOUND {
			standing = append(standing, claim)
		}
	}
	taskArgs := object{}
	for _, ref := range p.config.Task.refs() {
		taskArgs = with(taskArgs, ref.path, at(given, ref.path))
	}
	switch {
	case len(picked) == 1:
		result := p.undo(ctx, picked[0])
		if result.IsError {
			return result
		}
		return p.withConsequences(ctx, result, task, taskArgs, claims, picked[0].Token)
	case len(picked) > 1:
		return notDone("these arguments fit %d effects, so none was cancelled. Tell the user.", len(picked))
	case undone:
		return p.withConsequences(ctx, textResult("It was already cancelled."), task, taskArgs, nil, "")
	case len(standing) == 0:
		return notDone("task %q has nothing on record to cancel. If a call's outcome is still unknown, repeat that call first.", clip(task))
	}
	return notDone("nothing on record is cancelled by exactly these arguments. You have:\n%s", p.config.describe(standing, taskArgs))
}

// undo has a step of its own, so that it need not wait for a booking in progress.
func (p *Proxy) undo(ctx context.Context, claim *client.Claim) *mcp.CallToolResult {
	attempt, err := p.ledger.Begin(ctx, p.timed(client.Step{Task: claim.Task, Name: "cancel/" + claim.Token}))
	if err == nil {
		defer attempt.Release(ctx) //nolint:errcheck // If it fails, the lease's expiry does the same.
		_, err = attempt.Cancel(ctx, claim.Token)
	}
	switch {
	case err == nil:
		return textResult("Cancelled.")
	case errors.Is(err, client.ErrKept):
		return notDone("the provider will not cancel it, so it stands. Use it, or tell the user.")
	case errors.Is(err, client.ErrConflict):
		return notDone("it was changed just now, so it was not cancelled. Repeat this call if you still want that.")
	}
	p.log.Warn("a cancellation is not confirmed", "task", claim.Task, "token", claim.Token, "error", err)
	return failure("Outcome unknown: the cancellation is not confirmed yet, and may still go through. Repeat this exact call later, which is safe, or tell the user.")
}
