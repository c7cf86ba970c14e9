package main

import (
	"fmt"
	"slices"
)

// A slot is the model's claim. It goes by its attempt and request, since the ledger chooses tokens.
type slot struct {
	owner                              attempt
	intent, spelled                    intent // The second is as it was sent.
	respelledBy                        respelling
	provider, request, budget, receipt string
	claimedAmount, amount, fee         int
	state                              string
	commitSeq, commitEpoch             int

	commitLanded                 bool   // Its owner's Commit was accepted.
	failLanded                   string // The state that its owner's Fail asked for.
	cancelledBy                  string // The step that began to cancel it.
	cancellation                 cancellation
	diedIn                       string // Its state, while it is listed because a step died.
	listedFor                    string // The last step that has failed, and was then refused its cancel.
	providerKeeps, cancelRefused bool
	passed                       bool // A close that cancels has left it standing.
	statedByHand                 bool // A person's EXISTS is on record.
	unread, read                 bool
	stoppedOnIt                  [len(stepNames)]bool          // The steps that were handed it, and gave up unlisted.
	leftBehind                   bool                          // It held no slot when its step was reopened.
	countedOnBy                  [len(stepNames)]int           // Each step's last epoch to make it, adopt it or be handed it.
	finishedOnBy                 int                           // The order of the latest step that has finished on it.
	rivals                       [len(stepNames)]bool          // The steps that asked to cancel it after another had.
	atOddsWith                   int                           // The last epoch of its own step that was refused over it, in a strict claim.
	highestResolveFrom           [len(stepNames)]resolveSerial // Of each step's latest attempt to send one.
}

// A respelling is the one request of a retry that may repeat its call under another spelling.
type respelling struct {
	by      attempt
	claimID string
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
	return c.state == committed && c.owner.Step == a.Step && c.owner.Epoch < a.Epoch && c.countedOnBy[stepIndex(a.Step)] != a.Epoch
}

func (c *slot) accountFor(a attempt) {
	c.countedOnBy[stepIndex(a.Step)] = a.Epoch
}

// neededBy reports whether the result of an attempt counts on the effect.
func (c slot) neededBy(a attempt) bool {
	return c.commitSeq != 0 && c.countedOnBy[stepIndex(a.Step)] == a.Epoch && c.cancelledBy != a.Step
}

func (c slot) succeededByOtherThan(step string) bool {
	return (c.state == cancelling || c.state == compensated) && c.commitSeq != 0 && c.cancelledBy != "" && c.cancelledBy != step
}

// maySucceed is false for another kind, and for another subject if the step that cancelled c has finished with no claim of that kind.
func (t *task) maySucceed(c slot, want intent) bool {
	made := t.any(func(o slot) bool {
		return o.owner.Step == c.cancelledBy && o.intent.Kind == want.Kind
	})
	return c.intent.Kind == want.Kind && (overlap(c.intent, atAnyTime(want)) || !t.steps[stepIndex(c.cancelledBy)].done || made)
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
func (t *task) named(in *input) *slot { return t.find(in.about) }

func (t *task) find(shown claim) *slot {
	return t.first(func(c slot) bool {
		return c.owner.Step == shown.Step && c.owner.Epoch == shown.Epoch && c.request == string(shown.Request)
	})
}

func (t *task) enter(c *slot, by attempt) {
	c.state, c.commitSeq, c.commitEpoch = committed, len(t.effects)+1, by.Epoch
	t.effects = append(t.effects, *c)
}

func normal(in intent) intent { return intent{spellings[in.Kind], spellings[in.Subject], in.Span} }

func (c slot) differsFrom(req request) bool {
	isRepeat := c.ignoredBy(req.Attempt) || req.Dry == nil && c.respelledBy == respelling{req.Attempt, req.ClaimID}
	return c.spelled != req.Intent && !isRepeat || c.provider != req.Provider || c.request != string(req.Request) || c.claimedAmount != req.Amount
}

func grantOf(c *slot) reply {
	return reply{Granted: true, Claim: c.shown(), NeedsToken: needsToken(c.provider)}
}

func (t *task) claim(in *input) (string, reply) {
	req, by := in.Request, in.Request.Attempt
	if req.Dry != nil {
		return t.claimDry(in)
	}
	if c := t.first(func(c slot) bool { return c.owner == by && c.request == string(req.Request) }); c != nil {
		switch c.state {
		case claimed:
			return ok, grantOf(c)
		case committed:
			return ok, reply{Claim: c.shown()}
		}
		return "CONFLICT", reply{}
	}
	outcome, existing := t.ruleOn(req, t, nil, nil)
	switch {
	case outcome != ok:
		return outcome, reply{}
	case existing != nil:
		differs, owed := existing.differsFrom(req), existing.ignoredBy(by)
		if owed && !differs && existing.spelled != req.Intent {
			existing.respelledBy = respelling{by, req.ClaimID}
		}
		if heldAtOdds := req.Strict && differs && owed; !heldAtOdds {
			existing.accountFor(by)
		}
		return ok, reply{Claim: existing.shown(), Differs: differs}
	}
	for _, d := range req.Decisions {
		t.decide(by, d, true)
	}
	c := slot{
		owner: by, intent: normal(req.Intent), spelled: req.Intent, provider: req.Provider, request: string(req.Request),
		budget: req.Budget, claimedAmount: req.Amount, amount: req.Amount, state: claimed,
	}
	c.countedOnBy[stepIndex(by.Step)] = by.Epoch
	t.slots = append(t.slots, c)
	return ok, grantOf(&c)
}

// claimDry judges a claim in a copy of the task in which its cancellations have happened.
func (t *task) claimDry(in *input) (string, reply) {
	req, asIf := in.Request, t.clone()
	var cancelled []slot
	for _, named := range in.cancelled {
		c := asIf.find(named)
		switch {
		case c == nil:
			return "not_found", reply{}
		case c.state == duplicate || c.holds() && c.providerKeeps:
			return "KEPT", reply{}
		}
		cancelled = append(cancelled, *c)
		if c.stands() { // Only then would the cancel be a change by this step.
			asIf.beginCancelling(c, req.Attempt.Step)
		}
		c.state = compensated
	}
	var beside []planned
	for _, p := range req.Dry.Beside {
		p.Intent = normal(p.Intent)
		if p.Intent != normal(req.Intent) && !slices.ContainsFunc(beside, func(q planned) bool { return q.Intent == p.Intent }) {
			beside = append(beside, p)
		}
	}
	outcome, existing := asIf.ruleOn(req, t, cancelled, beside)
	for i := range t.slots {
		t.slots[i].atOddsWith = asIf.slots[i].atOddsWith
	}
	switch {
	case outcome != ok:
		return outcome, reply{}
	case existing != nil:
		return ok, reply{Claim: existing.shown(), Differs: existing.differsFrom(req)}
	}
	return ok, reply{Granted: true, NeedsToken: needsToken(req.Provider)}
}

// ruleOn returns a refusal, the effect in exactly the slot, or ok and nil for a grant. It notes
// only what a strict claim is at odds with. actual is the task without a dry run's cancellations.
func (t *task) ruleOn(req request, actual *task, cancelled []slot, beside []planned) (string, *slot) {
	by, want := req.Attempt, normal(req.Intent)
	if outcome := actual.undoneAs(by.Step); outcome != ok {
		return outcome, nil
	}
	atOdds := func(test func(slot) bool) bool {
		for i, c := range t.slots {
			if req.Strict && test(c) && c.ignoredBy(by) {
				t.slots[i].atOddsWith = by.Epoch
			}
		}
		return t.any(test)
	}
	if t.any(func(c slot) bool {
		return c.unresolved() && (!t.stepGate || c.concerns(by.Step) || overlap(c.intent, want))
	}) {
		return "UNRESOLVED", nil
	}
	if req.Dry == nil && t.any(func(c slot) bool { return c.respelledBy == respelling{by, req.ClaimID} && c.state != committed }) {
		return "CONFLICT", nil // A copy of it was handed an effect that has gone.
	}
	if exact := t.first(func(c slot) bool { return c.state == committed && c.intent == want }); exact != nil {
		atOdds(func(c slot) bool { return c == *exact && c.differsFrom(req) })
		return ok, exact
	}
	succeeded := func(c slot) bool { return c.succeededByOtherThan(by.Step) && t.maySucceed(c, want) }
	isBeside := func(c slot) bool {
		return slices.ContainsFunc(beside, func(p planned) bool { return p.Intent == c.intent })
	}
	b := t.budget()
	for _, p := range beside {
		if p.Budget != "" && !t.any(func(c slot) bool { return c.state == committed && c.intent == p.Intent }) {
			b.Reserved += p.Amount
		}
	}
	switch {
	case atOdds(func(c slot) bool { return c.holds() && overlap(c.intent, want) }),
		slices.ContainsFunc(beside, func(p planned) bool { return overlap(p.Intent, want) }),
		slices.ContainsFunc(cancelled, succeeded),
		t.any(func(c slot) bool { return c.rivals[stepIndex(by.Step)] && succeeded(c) }):
		return "CONFLICT", nil
	case t.changedByLaterStep(by.Step, want):
		return "UNDONE", nil
	case atOdds(func(c slot) bool { return c.ignoredBy(by) && c.intent.Kind == want.Kind && !isBeside(c) }),
		req.Strict && t.any(func(c slot) bool { return c.ignoredBy(by) && c.atOddsWith == by.Epoch }):
		return "DRIFT", nil
	case req.Budget != "" && t.version == 0:
		return "not_found", nil
	case req.Budget != "" && b.Reserved+b.Spent+req.Amount > b.Limit:
		return "OVER_BUDGET", nil
	}
	return ok, nil
}

// mark comes only from the attempt that claimed.
func (t *task) mark(in *input) string {
	c := t.named(in)
	switch {
	case c == nil:
		return "not_found"
	case c.state != claimed:
		return "CONFLICT"
	}
	c.read = c.read || in.Request.Read
	c.unread = !c.read
	return ok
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
		if c.unread {
			c.state = void
		}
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
	if req.Resolution == cancel {
		if outcome := t.mayCancel(by.Step, c); outcome != ok {
			return outcome, reply{}
		}
	}
	if req.Resolution == cancel && c.succeededByOtherThan(by.Step) {
		c.rivals[stepIndex(by.Step)], c.countedOnBy[stepIndex(by.Step)] = true, 0
	}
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
		t.beginCancelling(c, by.Step)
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
	case f.Corrects != nil:
		if !c.correct(f) {
			return "CONFLICT", reply{}
		}
	case f.Outcome == exists && f.Manual && c.statedByHand: // The people say the same each time, so this is a repeat.
	case f.Outcome == exists && f.Manual && c.state == committed && c.cancelRefused: // The effect stays in use.
		c.learn(committed, f.Receipt, f.Amount)
		c.cancelRefused, c.statedByHand = false, true
	case f.Outcome == exists && c.state == inDoubt:
		c.learn(found, f.Receipt, f.Amount)
		c.statedByHand = f.Manual
	case f.Outcome == exists && c.state == void:
		c.learn(stray, f.Receipt, f.Amount)
		c.statedByHand = f.Manual
	case c.state == inDoubt && (f.Outcome == barred || f.Outcome == absent && in.voids):
		c.state = void
	case f.Outcome == cancelled && (c.state == cancelling || c.state == stray):
		c.state, c.fee = compensated, f.Amount
		if c.commitSeq != 0 {
			t.effects = append(t.effects, *c)
		}
	case f.Outcome == kept && c.state == cancelling:
		c.state, c.providerKeeps, c.cancelRefused = found, true, true
		if c.commitSeq != 0 {
			c.state = committed
		}
	case f.Outcome == kept && c.state == stray:
		c.state = duplicate
	}
	return ok, reply{Claims: []claim{c.shown()}}
}

// correct reports whether the claim now has the finding's receipt.
func (c *slot) correct(f finding) bool {
	if c.state != found && c.state != committed {
		return false
	}
	if c.receipt == string(f.Corrects) {
		c.receipt = string(f.Receipt)
	}
	return c.receipt == string(f.Receipt)
}
