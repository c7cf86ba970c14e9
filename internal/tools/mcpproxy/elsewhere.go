package mcpproxy

import (
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// A booking and its charge may go through different processes: a host may start a proxy for each call, or for
// each server. So a failed call leaves its intent in the task's history, and a call that needs an effect which
// its own session was not given looks there.

// failureKey is the decision that holds such an intent. Briefings leave out keys with this prefix.
const failureKey = "intentledger/mcp/failed"

func (c *call) journalFailure(ctx context.Context, a *client.Attempt) {
	intent, err := protojson.Marshal(c.wish.intent)
	if err == nil {
		_, err = a.Revise(ctx, failureKey, intent)
	}
	if err != nil && ctx.Err() == nil {
		c.log.Warn("other proxies will not know that a call has failed", "tool", c.params.Name, "task", c.step.Task, "error", err)
	}
}

// failuresElsewhere returns the events of the failed calls for what this one needs, if the session was not given all such
// effects. It leaves out those whose slot was got afterwards, and those that the model has confirmed.
func (c *call) failuresElsewhere(ctx context.Context) (events []uint64, _ error) {
	foreign := map[string]bool{}
	for _, effect := range c.history {
		delete(foreign, effect.Token)
		if stands(effect) && c.isNeed(effect) && !c.session.wasGiven(c.step.Task, effect) {
			foreign[effect.Token] = true
		}
	}
	got := []*client.Intent{c.wish.intent} // Its own earlier tries do not count.
	for request := (&v1.GetHistoryRequest{Task: c.step.Task, NewestFirst: true}); len(foreign) > 0; {
		page, err := c.ledger.History(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			switch failed := new(client.Intent); {
			case e.Kind == v1.EventKind_EVENT_KIND_MOVED && stands(e.Claim) && (e.Cause == v1.Cause_CAUSE_COMMIT || e.Cause == v1.Cause_CAUSE_ADOPT):
				got = append(got, e.Claim.Intent)
			case e.Key == failureKey && protojson.Unmarshal(e.Payload, failed) == nil && isNeeded(failed, c.effect.Needs):
				if !slices.ContainsFunc(got, func(slot *client.Intent) bool { return sameSlot(slot, failed) }) {
					events = append(events, e.Id)
				}
			}
		}
		if request.Cursor = page.NextCursor; request.Cursor == 0 {
			break
		}
	}
	return c.session.unconfirmed(c.step.Task, events), nil
}
