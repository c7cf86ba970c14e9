package mcpproxy

import (
	"context"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/rules"
)

func (p *Proxy) claims(ctx context.Context, task string) ([]*client.Claim, error) {
	return rules.Claims(ctx, p.ledger, task, func(*client.Claim) bool { return true })
}

// onRecord returns the task's effects that are wanted, oldest first. The refusal's own claims are
// the second choice, since it leaves out payloads and long tails.
func (c *call) onRecord(ctx context.Context, holders []*client.Claim, wanted func(*client.Claim) bool) []*client.Claim {
	if claims, _ := rules.Claims(ctx, c.ledger, c.step.Task, wanted); len(claims) > 0 {
		return claims
	}
	return holders
}

// whole returns a refusal's claims with their payloads.
func (c *call) whole(ctx context.Context, holders []*client.Claim) []*client.Claim {
	return c.onRecord(ctx, holders, func(e *client.Claim) bool { return hasToken(holders, e.Token) })
}

func hasToken(claims []*client.Claim, token string) bool {
	return slices.ContainsFunc(claims, func(c *client.Claim) bool { return c.Token == token })
}

func where(claims []*client.Claim, wanted func(*client.Claim) bool) []*client.Claim {
	return slices.DeleteFunc(slices.Clone(claims), func(c *client.Claim) bool { return !wanted(c) })
}

// isPartOf reports whether a claim is the effect, or one that the effect amends.
func isPartOf(effect, claim *client.Claim) bool {
	return claim.Token == effect.Token || slices.ContainsFunc(effect.Amended, func(part *v1.Amended) bool { return part.Token == claim.Token })
}

func stands(c *client.Claim) bool {
	return c.State == v1.ClaimState_CLAIM_STATE_COMMITTED || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE
}

func isCancelled(c *client.Claim) bool {
	return c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED || c.State == v1.ClaimState_CLAIM_STATE_CANCELLING
}
