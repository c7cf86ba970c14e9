package mcpproxy

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
)

// The proxy finishes no step, so the ledger never stops it over an effect that has lost what it was
// for. The model is told instead: when it causes the loss, and whenever it meets that effect again.

// keepAsIs is the argument by which a model says that such an effect is right for what stands now.
const keepAsIs = "keep_as_is"

const putItRight = "If it is no longer wanted or its amount is wrong, cancel it or change it. If you cannot, tell the user."

func (c *call) repeats(claim *client.Claim) bool {
	req, err := journaled(claim)
	return err == nil && req.Tool == c.params.Name && bytes.Equal(encode(req.Arguments), encode(c.args))
}

// keepOnNewNeeds gives the unfounded effect that keep_as_is names the call's needs, if the call repeats it.
func (c *call) keepOnNewNeeds(ctx context.Context, a *client.Attempt) error {
	token := c.added[keepAsIs]
	if token == "" {
		return nil
	}
	claims, err := c.claims(ctx, c.step.Task)
	i := slices.IndexFunc(claims, func(claim *client.Claim) bool { return claim.Token == token })
	if i < 0 || !claims[i].Unfounded || !c.repeats(claims[i]) {
		return err
	}
	_, err = a.KeepOn(ctx, token, c.effect.Needs...)
	return err
}

func (c *call) refuseUnfounded(effect *client.Claim) *mcp.CallToolResult {
	keep := ""
	if c.tool.Needs != nil && c.repeats(effect) {
		keep = fmt.Sprintf(" If it is exactly right for what stands now, repeat this call with %q: %q, which sends nothing.", keepAsIs, effect.Token)
	}
	return notDone("you already have this, but what it was for has since been cancelled or changed:\n%s\n%s%s",
		c.config.describe([]*client.Claim{effect}, c.taskArguments()), putItRight, keep)
}

// refuseUnmet takes the effects that are needed and not final, if the ledger named any.
func (c *call) refuseUnmet(ctx context.Context, unsettled []*client.Claim) *mcp.CallToolResult {
	if len(unsettled) > 0 && !isCancelled(unsettled[0]) {
		return notDone("this is for %s at %s, which is not confirmed yet. Do not arrange an alternative. Repeat this call later, or tell the user.",
			describeIntent(unsettled[0].Intent), unsettled[0].Provider)
	}
	text := "this call is only for something that stands, and needs each of:"
	for _, need := range c.effect.Needs {
		text += "\n- " + describeIntent(need.Intent)
	}
	claims, err := c.claims(ctx, c.step.Task)
	if standing := where(claims, stands); len(standing) > 0 {
		text += "\nYou have:\n" + c.config.describe(standing, c.taskArguments())
	} else if err == nil {
		text += "\nNothing stands in this task."
	}
	return notDone("%s\nArrange what is missing first, or correct this call's arguments to fit what you have.", text)
}

// withConsequences adds to the result of a cancellation or a change what that means for other effects.
// before is the task's claims as they were, and own the token of the one that was cancelled.
func (p *Proxy) withConsequences(ctx context.Context, result *mcp.CallToolResult, task string, taskArgs object, before []*client.Claim, own string) *mcp.CallToolResult {
	claims, err := p.claims(ctx, task)
	if err != nil {
		return withNote(result, "The ledger could not say whether anything else, such as a payment, was for this. Look into that, or tell the user.")
	}
	stood := map[string]bool{}
	for _, claim := range before {
		stood[claim.Token] = stands(claim) && claim.Token != own
	}
	if gone := where(claims, func(c *client.Claim) bool { return stood[c.Token] && isCancelled(c) }); len(gone) > 0 {
		p.session.noteChanges(task, gone...)
		result = withNote(result, "This is being cancelled as well, with no call from you:\n"+p.config.describe(gone, taskArgs))
	}
	if left := where(claims, func(c *client.Claim) bool { return c.Unfounded && stands(c) }); len(left) > 0 {
		result = withNote(result, "Still to be dealt with: this stands, but what it was for has been cancelled or changed:\n"+
			p.config.describe(left, taskArgs)+"\n"+putItRight)
	}
	return result
}
