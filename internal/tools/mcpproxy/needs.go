package mcpproxy

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// The proxy finishes no step, so the ledger never stops it over an effect that has lost what it was
// for. The model is told instead: when it causes the loss, and whenever it meets that effect again.

// keepAsIs is the argument by which a model says that such an effect is right for what stands now.
const keepAsIs = "keep_as_is"

const putItRight = "If it is no longer wanted or its amount is wrong, cancel it or change it. If you cannot, tell the user."

func (c *call) repeats(claim *client.Claim) bool {
	req, err := journaled(claim)
	return err == nil && req.Tool == c.params.Name && bytes.Equal(jsondoc.Encode(req.Arguments), jsondoc.Encode(c.args))
}

// keepOnNewNeeds gives the unfounded effect that keep_as_is names the call's needs, if the call repeats it.
// The token is for the needs as they were shown. The ledger judges that by the view of the session that showed them.
// Any other session has no such view, so there they must be just as they were.
func (c *call) keepOnNewNeeds(ctx context.Context, a *client.Attempt) error {
	token := c.added[keepAsIs]
	if token == "" {
		return nil
	}
	claims, err := c.claims(ctx, c.step.Task)
	i := slices.IndexFunc(claims, func(claim *client.Claim) bool { return strings.HasPrefix(token, claim.Token) })
	if i < 0 || !claims[i].Unfounded || !c.repeats(claims[i]) {
		return err
	}
	hasUnread := slices.ContainsFunc(c.session.failures(c.step.Task), func(f failedCall) bool { return slices.ContainsFunc(f.unread, c.isNeed) })
	if token == c.keepToken(claims[i], claims) || c.session.hasOffered(c.step.Task, token) && !hasUnread {
		_, err = a.KeepOn(ctx, claims[i].Token, c.effect.Needs...)
	}
	return err
}

func (c *call) keepToken(effect *client.Claim, all []*client.Claim) string {
	return effect.Token + tokenFor(c.standingNeeds(all))
}

func (c *call) standingNeeds(all []*client.Claim) []*client.Claim {
	return where(all, func(claim *client.Claim) bool { return stands(claim) && c.isNeed(claim) })
}

func (c *call) refuseUnfounded(ctx context.Context, effect *client.Claim) *mcp.CallToolResult {
	text := c.describe([]*client.Claim{effect}, c.taskArguments()) + "\n" + putItRight
	if c.tool.Needs != nil && c.repeats(effect) {
		claims, err := c.claims(ctx, c.step.Task)
		if err != nil {
			return unreadLedger(err)
		}
		if needs := c.standingNeeds(claims); len(needs) > 0 {
			text += "\nWhat stands now:\n" + c.describe(needs, c.taskArguments())
		}
		token := c.keepToken(effect, claims)
		c.session.noteOffered(c.step.Task, token)
		text += fmt.Sprintf("\nIf it is exactly right for what stands now, repeat this call with %q: %q, which sends nothing.", keepAsIs, token)
	}
	return notDone("you already have this, but what it was for has since been cancelled or changed:\n%s", text)
}

// refuseUnmet takes the effects that are needed and not final, if the ledger named any.
func (c *call) refuseUnmet(ctx context.Context, unsettled []*client.Claim) *mcp.CallToolResult {
	if len(unsettled) > 0 && !isCancelled(unsettled[0]) {
		return notDone("this is for %s at %s, which is not confirmed yet. Do not arrange an alternative. Repeat this call later, or tell the user.",
			describeIntent(unsettled[0].Intent), unsettled[0].Provider)
	}
	text := "this call is only for something that stands, and needs each of:"
	for _, need := range slices.Concat(c.effect.Needs, c.effect.After) {
		text += "\n- " + describeIntent(need.Intent)
	}
	claims, err := c.claims(ctx, c.step.Task)
	if standing := where(claims, stands); len(standing) > 0 {
		text += "\nYou have:\n" + c.describe(standing, c.taskArguments())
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
		result = withNote(result, "This is being cancelled as well, with no call from you:\n"+p.describe(gone, taskArgs))
	}
	if left := where(claims, func(c *client.Claim) bool { return c.Unfounded && stands(c) }); len(left) > 0 {
		result = withNote(result, "Still to be dealt with: this stands, but what it was for has been cancelled or changed:\n"+
			p.describe(left, taskArgs)+"\n"+putItRight)
	}
	return result
}
