package mcpproxy

import (
	"context"
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// A booking and its charge may go through different processes: a host may start a proxy for each call, or for
// each server. So a failed call leaves its intent in the task's history, and a charge looks there.

const (
	// failureKey is the decision that holds such an intent. Briefings leave out keys with this prefix.
	failureKey = "intentledger/mcp/failed"
	// failureStep holds the notes of calls that never reached a step of their own.
	failureStep = "failed-calls"
)

// A failureNote is an intent as JSON, with one more field for the session whose call it was.
type failureNote struct {
	Session string `json:"session"`
}

func (p *Proxy) journalFailure(ctx context.Context, a *client.Attempt, intent *client.Intent, session string) error {
	var fields object
	text, err := protojson.Marshal(intent)
	if err == nil {
		err = parseJSON(text, &fields)
	}
	if err == nil {
		_, err = a.Revise(ctx, failureKey, encode(with(fields, "session", session)))
	}
	return err
}

// journalUnstarted is for a call that failed before its step began, as with bad arguments.
func (p *Proxy) journalUnstarted(ctx context.Context, task string, w wish) {
	if task == "" || p.config.Tools[w.tool] == nil {
		return
	}
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), slack)
	defer stop()
	if p.journalApart(ctx, task, w.intent, p.session.id) != nil {
		p.spoolFailure(task, w.intent)
	}
}

func (p *Proxy) journalApart(ctx context.Context, task string, intent *client.Intent, session string) error {
	a, err := p.ledger.Begin(ctx, p.timed(client.Step{Task: task, Name: failureStep}))
	if err == nil {
		err = p.journalFailure(ctx, a, intent, session)
		_ = a.Release(ctx)
	}
	return err
}

// paysForAll reports that the call takes money and names no needs. It is then taken to be for every booking of its task.
func (c *call) paysForAll() bool {
	return c.tool.pays() && c.tool.Needs == nil
}

// isFor reports whether the call may be for an effect with this intent.
func (c *call) isFor(intent *client.Intent) bool {
	if c.paysForAll() {
		return !c.config.isPayment(intent.Kind)
	}
	return isNeeded(intent, c.effect.Needs)
}

// standingFor returns the effects in the call's history that stand, and that it may be for.
func (c *call) standingFor() (effects []*client.Claim) {
	for _, entry := range c.history {
		effects = slices.DeleteFunc(effects, func(e *client.Claim) bool { return e.Token == entry.Token })
		if stands(entry) && c.isFor(entry.Intent) {
			effects = append(effects, entry)
		}
	}
	return effects
}

// failuresElsewhere returns the events of other sessions' failed calls for what this call is for. It leaves out those whose slot
// was got afterwards, and those that the model has confirmed. A session that was itself given all that a call needs has none.
func (c *call) failuresElsewhere(ctx context.Context) (events []uint64, _ error) {
	isForeign := func(effect *client.Claim) bool { return !c.session.wasGiven(c.step.Task, effect) }
	standing := c.standingFor()
	if !slices.ContainsFunc(standing, isForeign) && (len(standing) > 0 || !c.paysForAll()) {
		return nil, nil
	}
	got := []*client.Intent{c.wish.intent} // Its own earlier tries do not count.
	request := &v1.GetHistoryRequest{Task: c.step.Task, NewestFirst: true}
	for more := true; more; more = request.Cursor != 0 {
		page, err := c.ledger.History(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			if e.Kind == v1.EventKind_EVENT_KIND_MOVED && stands(e.Claim) && (e.Cause == v1.Cause_CAUSE_COMMIT || e.Cause == v1.Cause_CAUSE_ADOPT) {
				got = append(got, e.Claim.Intent)
			} else if failed := c.failedElsewhere(e); failed != nil && c.isFor(failed) && !slices.ContainsFunc(got, madeGood(failed)) {
				events = append(events, e.Id)
			}
		}
		request.Cursor = page.NextCursor
	}
	return c.session.unconfirmed(c.step.Task, events), nil
}

// failedElsewhere returns the intent of another session's failed call, or nil for any other event.
func (c *call) failedElsewhere(e *v1.Event) *client.Intent {
	var note failureNote
	failed := new(client.Intent)
	if e.Key != failureKey || json.Unmarshal(e.Payload, &note) != nil || note.Session == c.session.id {
		return nil
	}
	if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(e.Payload, failed) != nil {
		return nil
	}
	return failed
}

// madeGood takes any slot of the kind for a call whose arguments named none.
func madeGood(failed *client.Intent) func(got *client.Intent) bool {
	return func(got *client.Intent) bool {
		return sameSlot(got, failed) || failed.Subject == "" && failed.Span == nil && sameName(got.Kind, failed.Kind)
	}
}
