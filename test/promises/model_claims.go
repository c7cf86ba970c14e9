package main

import (
	"fmt"
	"slices"
)

// A slot is the model's claim. It goes by its attempt and request, since the ledger chooses tokens.
type slot struct {
	owner                              attempt
	intent                             intent
	provider, request, budget, receipt string
	claimedAmount, amount, fee         int
	state                              string
	commitSeq, commitEpoch             int

	commitLanded       bool   // Its owner's Commit was accepted.
	failLanded         string // The state to which its owner's Fail moved it.
	cancelledBy        string // The step that began to cancel it.
	providerKeeps      bool
	accountedForBy     int                           // The last epoch of its own step that did so.
	highestResolveFrom [len(stepNames)]resolveSerial // Of each step's latest attempt to send one.
}

type resolveSerial struct{ epoch, seq int }

func nameOf(c claim) string { return fmt.Sprintf("%s/%s/%d/%s", c.Task, c.Step, c.Epoch, c.Request) }

func (c slot) shown() claim {
	return claim{
		Token: "?", Task: c.owner.Task, Step: c.owner.Step, Epoch: c.owner.Epoch, Intent: c.intent, State: c.state,
		Provider: c.provider, Request: []byte(c.request), Receipt: []byte(c.receipt), Budget: c.budget,
		Amount: c.amount, CommitSeq: c.commitSeq, CommitEpoch: c.commitEpoch,
	}
}

func (c slot) holds() bool { return c.state != void && c.state != compensated }

func (c slot) unresolved() bool {
	return c.state == inDoubt || c.state == found || c.state == cancelling || c.state == stray
}

func (c slot) concerns(step string) bool { return c.owner.Step == step || c.cancelledBy == step }

func (c slot) ignoredBy(a attempt) bool {
	return c.state == committed && c.owner.Step == a.Step && c.owner.Epoch < a.Epoch && c.accountedForBy != a.Epoch
}

func (c *slot) accountFor(a attempt) {
	if c.ignoredBy(a) {
		c.accountedForBy = a.Epoch
	}
}

func (c *slot) learn(state string, receipt []byte, amount int) {
	c.state, c.receipt, c.amount = state, string(receipt), amount
}

func overlap(a, b intent) bool {
	always := span{}
	return a.Kind == b.Kind &&
		(a.Subject == "" || b.Subject == "" || a.Subject == b.Subject) &&
		(a.Span == always || b.Span == always || max(a.Span.From, b.Span.From) < min(a.Span.To, b.Span.To))
}

func (t *task) any(test func(slot) bool) bool { return slices.ContainsFunc(t.slots, test) }

func (t *task) first(test func(slot) bool) *slot {
	if i := slices.IndexFunc(t.slots, test); i >= 0 {
		return &t.slots[i]
	}
	return nil
}

// named returns the claim whose token the request has, if it has been granted.
func (t *task) named(in *input) *slot {
	return t.first(func(c slot) bool {
		return c.owner.Step == in.about.Step && c.owner.Epoch == in.about.Epoch && c.request == string(in.about.Request)
	})
}

func (t *task) enter(c *slot, by attempt) {
	c.state, c.commitSeq, c.commitEpoch = committed, len(t.effects)+1, by.Epoch
	t.effects = append(t.effects, *c)
}

func (t *task) claim(in *input) (string, reply) {
	req, by := in.Request, in.Request.Attempt
	want := intent{spellings[req.Intent.Kind], spellings[req.Intent.Subject], req.Intent.Span}
	existing := func(c *slot) (string, reply) {
		c.accountFor(by)
		differs := c.provider != req.Provider || c.request != string(req.Request) || c.claimedAmount != req.Amount
		return ok, reply{Claim: c.shown(), Differs: differs}
	}
	if c := t.first(func(c slot) bool { return c.owner == by && c.request == string(req.Request) }); c != nil {
		switch c.state {
		case claimed:
			return ok, reply{Granted: true, Claim: c.shown()}
		case committed:
			return existing(c)
		}
		return "CONFLICT", reply{}
	}
	if t.any(func(c slot) bool {
		return c.unresolved() && (!t.stepGate || c.concerns(by.Step) || overlap(c.intent, want))
	}) {
		return "UNRESOLVED", reply{}
	}
	if c := t.first(func(c slot) bool { return c.state == committed && c.intent == want }); c != nil {
		return existing(c)
	}
	switch b := t.budget(); {
	case t.any(func(c slot) bool { return c.holds() && overlap(c.intent, want) }):
		return "CONFLICT", reply{}
	case t.any(func(c slot) bool { return c.ignoredBy(by) && c.intent.Kind == want.Kind }):
		return "DRIFT", reply{}
	case req.Budget != "" && t.version == 0:
		return "not_found", reply{}
	case req.Budget != "" && b.Reserved+b.Spent+req.Amount > b.Limit:
		return "OVER_BUDGET", reply{}
	}
	for _, d := range req.Decisions {
		t.decide(by, d, true)
	}
	c := slot{
		owner: by, intent: want, provider: req.Provider, request: string(req.Request),
		budget: req.Budget, claimedAmount: req.Amount, amount: req.Amount, state: claimed,
	}
	t.slots = append(t.slots, c)
	return ok, reply{Granted: true, Claim: c.shown()}
}

// commit and fail come only from the attempt that claimed.
func (t *task) commit(in *input) (string, reply) {
	req, by, c := in.Request, in.Request.Attempt, t.named(in)
	refusal := "CONFLICT"
	if !t.live(by) {
		refusal = "FENCED"
	}
	switch {
	case c == nil:
		return "not_found", reply{}
	case c.commitLanded:
		return ok, reply{Claim: c.shown(), Finished: req.Finish && t.finishedBy(by)}
	case c.state == void:
		c.learn(stray, req.Receipt, req.Amount)
	case !t.live(by) && c.state == inDoubt:
		c.learn(found, req.Receipt, req.Amount)
	case t.live(by) && (c.state == claimed || c.state == inDoubt || c.state == found):
		c.learn(committed, req.Receipt, req.Amount)
		c.commitLanded = true
		t.enter(c, by)
		return ok, reply{Claim: c.shown(), Finished: req.Finish && t.finish(req) == ok}
	}
	return refusal, reply{}
}

func (t *task) fail(in *input) (string, reply) {
	c, to := t.named(in), inDoubt
	if in.Request.Declined {
		to = void
	}
	switch live := t.live(in.Request.Attempt); {
	case c == nil:
		return "not_found", reply{}
	case c.failLanded == to:
	case !live:
		return "FENCED", reply{}
	case c.state != claimed:
		return "CONFLICT", reply{}
	default:
		c.state, c.failLanded = to, to
	}
	return ok, reply{Claim: c.shown()}
}

func (t *task) resolve(in *input) (string, reply) {
	req, by, c := in.Request, in.Request.Attempt, t.named(in)
	if c == nil {
		return "not_found", reply{}
	}
	highest := &c.highestResolveFrom[stepIndex(by.Step)]
	if highest.epoch == by.Epoch && req.Seq < highest.seq {
		return "CONFLICT", reply{}
	}
	*highest = resolveSerial{by.Epoch, req.Seq}
	switch {
	case !c.holds():
	case c.state == duplicate:
		return "KEPT", reply{}
	case c.state != found && c.state != committed:
		return "UNRESOLVED", reply{}
	case req.Resolution == adopt:
		if c.state == found {
			t.enter(c, by)
		}
		if !req.Provisional {
			c.accountFor(by)
		}
	case c.providerKeeps:
		return "KEPT", reply{}
	default:
		c.state, c.cancelledBy = cancelling, by.Step
		return "UNRESOLVED", reply{}
	}
	return ok, reply{Claim: c.shown()}
}

func (t *task) settle(in *input) (string, reply) {
	f, c := in.Request.Findings[0], t.named(in)
	if c == nil {
		return "not_found", reply{}
	}
	switch {
	case f.Outcome == exists && c.state == inDoubt:
		c.learn(found, f.Receipt, f.Amount)
	case f.Outcome == exists && c.state == void:
		c.learn(stray, f.Receipt, f.Amount)
	case c.state == inDoubt && (f.Outcome == barred || f.Outcome == absent && in.voids):
		c.state = void
	case f.Outcome == cancelled && (c.state == cancelling || c.state == stray):
		c.state, c.fee = compensated, f.Amount
		if c.commitSeq != 0 {
			t.effects = append(t.effects, *c)
		}
	case f.Outcome == kept && c.state == cancelling:
		c.state, c.providerKeeps = found, true
		if c.commitSeq != 0 {
			c.state = committed
		}
	case f.Outcome == kept && c.state == stray:
		c.state = duplicate
	}
	return ok, reply{Claims: []claim{c.shown()}}
}
