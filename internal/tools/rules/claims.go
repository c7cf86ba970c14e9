package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// A task may hold gigabytes of payloads, so it is read page by page, and only what is wanted is kept.

// selection has each wanted claim as it was last read.
type selection struct {
	wanted  func(*client.Claim) bool
	byToken map[string]*client.Claim
}

func (s selection) take(claim *client.Claim) {
	if delete(s.byToken, claim.Token); s.wanted(claim) {
		s.byToken[claim.Token] = claim.CloneVT() // It would keep its whole page in memory.
	}
}

// Claims returns those that are wanted of the task's open claims and all that were ever committed, oldest first.
func Claims(ctx context.Context, ledger *client.Client, task string, wanted func(*client.Claim) bool) ([]*client.Claim, error) {
	s := selection{wanted, map[string]*client.Claim{}}
	// In this order, a claim that commits between two reads is in both and not in neither.
	state, err := ledger.GetTask(ctx, task)
	for _, claim := range state.GetOpen() {
		s.take(claim)
	}
	var seq uint64
	if err == nil {
		seq, err = s.readLog(ctx, ledger, task, 0)
	}
	if err == nil { // The log has them only as they were.
		err = s.readStanding(ctx, ledger, task)
	}
	if err == nil { // An effect that ended during the last two reads would seem to stand.
		_, err = s.readLog(ctx, ledger, task, seq)
	}
	if err != nil {
		return nil, err
	}
	return oldestFirst(s.byToken), nil
}

// readLog returns the seq at which the task's log of effects ends.
func (s selection) readLog(ctx context.Context, ledger *client.Client, task string, after uint64) (uint64, error) {
	for more := true; more; {
		res, err := ledger.Do(ctx, &v1.Op{Request: &v1.Op_ListEffects{ListEffects: &v1.ListEffectsRequest{Task: task, AfterSeq: after}}})
		if err != nil {
			return 0, err
		}
		for _, effect := range res.GetListEffects().GetEffects() {
			s.take(effect.Claim)
			after = effect.Seq
		}
		more = res.GetListEffects().GetMore()
	}
	return after, nil
}

func (s selection) readStanding(ctx context.Context, ledger *client.Client, task string) error {
	for after := uint64(0); ; {
		res, err := ledger.Do(ctx, &v1.Op{Request: &v1.Op_GetStanding{GetStanding: &v1.GetStandingRequest{Task: task, AfterSeq: after}}})
		for _, effect := range res.GetGetStanding().GetEffects() {
			s.take(effect.Claim)
		}
		if after = res.GetGetStanding().GetNextSeq(); after == 0 {
			return err
		}
	}
}

// AllClaims is Claims with those that ended before any commit: void ones, and those that were found and then cancelled.
// It reads the task's whole history.
func AllClaims(ctx context.Context, ledger *client.Client, task string, wanted func(*client.Claim) bool) ([]*client.Claim, error) {
	// In this order, a claim that ends between the two reads is in the second.
	claims, err := Claims(ctx, ledger, task, wanted)
	if err != nil {
		return nil, err
	}
	s, uncommitted := selection{wanted, map[string]*client.Claim{}}, map[string]*client.Claim{}
	for req := (&v1.GetHistoryRequest{Task: task, Limit: 1000}); ; {
		page, err := ledger.History(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, event := range page.Events {
			if claim := follow(uncommitted, event); claim != nil {
				s.take(claim)
			}
		}
		if req.Cursor = page.NextCursor; req.Cursor == 0 {
			break
		}
	}
	for _, claim := range claims {
		s.byToken[claim.Token] = claim
	}
	return oldestFirst(s.byToken), nil
}

// follow returns a claim as an event has left it, up to its commit. An event's claim lacks the request and the receipt.
func follow(uncommitted map[string]*client.Claim, event *v1.Event) *client.Claim {
	claim := event.Claim
	switch before := uncommitted[claim.GetToken()]; {
	case event.Kind == v1.EventKind_EVENT_KIND_GRANTED:
		claim.Request = event.Payload
	case event.Kind == v1.EventKind_EVENT_KIND_MOVED && before != nil:
		if claim.Request, claim.Receipt = before.Request, before.Receipt; len(event.Payload) > 0 {
			claim.Receipt = event.Payload
		}
	default:
		return nil
	}
	if delete(uncommitted, claim.Token); claim.CommitSeq == 0 {
		uncommitted[claim.Token] = claim
	}
	return claim
}

func oldestFirst(byToken map[string]*client.Claim) []*client.Claim {
	return slices.SortedFunc(maps.Values(byToken), func(a, b *client.Claim) int { return cmp.Compare(a.Fence, b.Fence) })
}

// AddsToSale reports a capture or an addition that was made. Its provider may give it an id of its own, and take refunds by that.
func AddsToSale(claim *client.Claim) bool {
	purpose := claim.Part.GetPurpose()
	return claim.CommitSeq > 0 && (purpose == client.Capture || purpose == client.Add) && !HasFailed(claim)
}
