package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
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
	return oldestFirst(byToken), nil
}

// AllClaims is Claims with those that ended before any commit: void ones, and those that were found and then cancelled.
// It reads the task's whole history.
func AllClaims(ctx context.Context, ledger *client.Client, task string) ([]*client.Claim, error) {
	// In this order, a claim that ends between the two reads is in the second.
	claims, err := Claims(ctx, ledger, task)
	if err != nil {
		return nil, err
	}
	byToken := map[string]*client.Claim{}
	for req := (&v1.GetHistoryRequest{Task: task, Limit: 1000}); ; {
		page, err := ledger.History(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, event := range page.Events {
			follow(byToken, event)
		}
		if req.Cursor = page.NextCursor; req.Cursor == 0 {
			break
		}
	}
	for _, claim := range claims {
		byToken[claim.Token] = claim
	}
	return oldestFirst(byToken), nil
}

// follow keeps each claim as its last event left it. An event's claim lacks the request and the receipt.
func follow(byToken map[string]*client.Claim, event *v1.Event) {
	claim := event.Claim
	switch before := byToken[claim.GetToken()]; {
	case event.Kind == v1.EventKind_EVENT_KIND_GRANTED:
		claim.Request, byToken[claim.Token] = event.Payload, claim
	case event.Kind == v1.EventKind_EVENT_KIND_MOVED && before != nil:
		if claim.Request, claim.Receipt = before.Request, before.Receipt; len(event.Payload) > 0 {
			claim.Receipt = event.Payload
		}
		byToken[claim.Token] = claim
	}
}

func oldestFirst(byToken map[string]*client.Claim) []*client.Claim {
	return slices.SortedFunc(maps.Values(byToken), func(a, b *client.Claim) int { return cmp.Compare(a.Fence, b.Fence) })
}
