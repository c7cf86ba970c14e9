package rules

import (
	"cmp"
	"context"
	"slices"

	"intentledger/client"
)

// Claims returns the task's open claims and all that were ever committed, oldest first.
func Claims(ctx context.Context, ledger *client.Client, task string) ([]*client.Claim, error) {
	// In this order, a claim that commits between two reads is in both and not in neither.
	state, err := ledger.GetTask(ctx, task)
	if err != nil {
		return nil, err
	}
	effects, err := ledger.Effects(ctx, task, 0)
	if err != nil {
		return nil, err
	}
	standing, err := ledger.Standing(ctx, task)
	if err != nil {
		return nil, err
	}
	// An effect that ended between the last two reads would seem to stand.
	later, err := ledger.Effects(ctx, task, uint64(len(effects)))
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
