package main

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The model files are one task, served one request at a time, as docs/protocol.md
// describes it. They share no code or data structure with the ledger.

type choice struct {
	value string
	epoch int
}

type stepState struct {
	epoch, rank     int
	order           int // Higher for a later step.
	slotsAtBegin    int // How many claims had been granted when its last attempt began.
	live, done      bool
	attemptID       string
	result          string
	refusedAsUndone bool // Since it was last reopened: over a later step's effect, or at a Begin that listed its work.
	choices         [len(decisionKeys)]choice
}

type settings struct {
	version, limit int
	stepGate       bool
}

// A task is the model's state. Requests change only a clone.
type task struct {
	settings
	firstSettings settings
	closure
	steps                 [len(stepNames)]stepState
	begun                 []string
	slots                 []slot // In the order of their grants.
	effects               []slot
	orders, cancellations int  // How many there have been.
	over                  bool // The history has ended: requests that never took effect are placed here.

	latest time.Duration // The last sending of an answered request so far. It only guides the search.
}

func (t *task) clone() *task {
	c := *t
	c.begun, c.slots, c.effects = slices.Clip(t.begun), slices.Clone(t.slots), slices.Clip(t.effects)
	return &c
}

func (t *task) equal(u *task) bool {
	return t.settings == u.settings && t.firstSettings == u.firstSettings && t.closure == u.closure && t.steps == u.steps && t.cancellations == u.cancellations && t.over == u.over &&
		slices.Equal(t.begun, u.begun) && slices.Equal(t.slots, u.slots) && slices.Equal(t.effects, u.effects)
}

func stepIndex(name string) int { return slices.Index(stepNames[:], name) }

func (t *task) step(name string) *stepState { return &t.steps[stepIndex(name)] }

func (t *task) live(a attempt) bool { return t.step(a.Step).live && t.step(a.Step).epoch == a.Epoch }

// serve performs a request, and returns the outcome and reply that it must get.
func (t *task) serve(in *input) (string, reply) {
	outcome, r := t.judge(in)
	if outcome == "UNDONE" {
		r.Finish = t.step(cmp.Or(in.Request.Step, in.Request.Attempt.Step)).epoch
	}
	t.followDeadSteps()
	if t.closed {
		t.windUp()
		for i := range r.Claims { // A finding's answer shows the claim as it is now.
			r.Claims[i] = t.named(in).shown()
		}
	}
	return outcome, r
}

func (t *task) judge(in *input) (string, reply) {
	req := in.Request
	switch in.Method {
	case "CloseTask":
		return t.close(req), reply{}
	case "Begin":
		return t.begin(req)
	case leaseEnds:
		// A reopened step may grant an old id again, with a lease of its own. The epoch is 0 if no answer told it.
		if s := t.step(req.Step); s.live && s.attemptID == req.AttemptID && cmp.Or(req.Attempt.Epoch, s.epoch) == s.epoch {
			t.fence(req.Step)
			t.listAsDead(req.Step)
		}
		return ok, reply{}
	case "Commit":
		return t.commit(in)
	case "Fail":
		return t.fail(in)
	case "Finish":
		return t.finish(req), reply{}
	case "Settle":
		return t.settle(in)
	case "SetTask":
		return t.configure(req)
	case "GetTask":
		return ok, t.summary()
	case "ListEffects":
		return ok, t.list(req)
	}
	if !t.live(req.Attempt) {
		return "FENCED", reply{}
	}
	switch in.Method {
	case "Claim":
		return t.claim(in)
	case "Mark":
		return t.mark(in), reply{}
	case "Resolve":
		return t.resolve(in)
	case "Decide":
		return ok, reply{Decision: t.decide(req.Attempt, req.Decision, req.Revise)}
	case "Release":
		t.fence(req.Attempt.Step)
		t.listGivenUp(req.Attempt.Step)
		return ok, reply{}
	}
	panic("the model has no " + in.Method)
}

func (t *task) begin(req request) (string, reply) {
	s := t.step(req.Step)
	lost := func(state string) bool {
		return s.done && t.any(func(c slot) bool { return c.state == state && c.neededBy(attempt{req.Task, req.Step, s.epoch}) })
	}
	switch {
	case t.closed:
		return "CLOSED", reply{}
	case lost(cancelling):
		return "UNRESOLVED", reply{}
	case lost(compensated) && req.Reopen != s.epoch:
		return "UNDONE", reply{Result: []byte(s.result)}
	case lost(compensated):
		t.reopen(req.Step)
	}
	switch {
	case s.done:
		return ok, reply{Done: true, Result: []byte(s.result)}
	case s.live && s.attemptID == req.AttemptID:
	case slices.Contains(t.begun, req.AttemptID), req.Rank != 0 && req.Rank < s.rank:
		return "FENCED", reply{}
	case s.live && !req.Takeover:
		return "BUSY", reply{}
	default:
		if outcome := t.admit(req); outcome != ok {
			return outcome, reply{}
		}
		s.epoch, s.live, s.attemptID, s.rank = s.epoch+1, true, req.AttemptID, max(s.rank, req.Rank)
		s.slotsAtBegin = len(t.slots)
		t.begun = append(t.begun, req.AttemptID)
	}
	r := reply{Attempt: attempt{req.Task, req.Step, s.epoch}}
	for i, c := range s.choices {
		if c.epoch != 0 {
			r.Decisions = append(r.Decisions, decision{decisionKeys[i], []byte(c.value), c.epoch})
		}
	}
	for _, c := range t.slots {
		if c.owner.Step == req.Step && c.owner.Epoch < s.epoch && c.holds() && !c.leftBehind {
			r.Inherited = append(r.Inherited, c.shown())
		}
	}
	return ok, r
}

// admit ends what is left of a step's last attempt, unless the step is undone.
func (t *task) admit(req request) string {
	s := t.step(req.Step)
	if s.order == 0 {
		t.makeLatest(req.Step)
		return ok
	}
	if outcome := t.undoneAs(req.Step); outcome != ok && req.Reopen != s.epoch {
		if outcome == "UNDONE" {
			t.listRefusedRetry(req.Step)
		}
		return outcome
	}
	t.fence(req.Step)
	t.unlistRetried(req.Step)
	t.unlistDelegated(req.Step)
	if req.Reopen == s.epoch {
		t.reopenUnfinished(req.Step)
	} else {
		t.goOnCounting(req.Step)
	}
	return ok
}

func (t *task) reopen(step string) {
	s := t.step(step)
	*s = stepState{epoch: s.epoch}
	for i, c := range t.slots {
		if c.owner.Step == step {
			t.slots[i].leftBehind = !c.holds()
		}
	}
}

func (t *task) fence(step string) {
	if t.step(step).live {
		defer t.listStoppedOnChangesOf(step)
		defer t.listUndoneBy(step)
	}
	t.step(step).live = false
	for i, c := range t.slots {
		switch {
		case c.owner.Step != step || c.state != claimed:
		case c.unread:
			t.slots[i].state = void
		default:
			t.slots[i].state = inDoubt
		}
	}
}

func (t *task) decide(by attempt, d decision, revise bool) decision {
	c := &t.step(by.Step).choices[slices.Index(decisionKeys[:], d.Key)]
	if c.epoch == 0 || revise && c.epoch < by.Epoch {
		*c = choice{string(d.Value), by.Epoch}
	}
	return decision{d.Key, []byte(c.value), c.epoch}
}

func (t *task) finishedBy(a attempt) bool {
	return t.step(a.Step).done && t.step(a.Step).epoch == a.Epoch
}

func (t *task) finish(req request) string {
	by := req.Attempt
	switch {
	case t.finishedBy(by):
	case !t.live(by):
		return "FENCED"
	case t.undoneAs(by.Step) != ok:
		return t.undoneAs(by.Step)
	case t.any(func(c slot) bool { return c.concerns(by.Step) && (c.state == claimed || c.unresolved()) }):
		return "UNRESOLVED"
	case t.any(func(c slot) bool { return c.ignoredBy(by) }):
		return "DRIFT"
	default:
		t.finishOn(by.Step)
		s := t.step(by.Step)
		s.live, s.done, s.result = false, true, string(req.Result)
		t.listUndoneBy(by.Step)
		t.listStoppedOnChangesOf(by.Step)
		t.unlistDelegated(by.Step)
	}
	return ok
}

func (t *task) configure(req request) (string, reply) {
	want := settings{t.version, req.Budgets[budgetName], req.Gate == "GATE_STEP"}
	switch {
	case t.closed:
		return "CLOSED", reply{}
	case req.SettingsVersion == t.version:
		t.settings = want
		t.version++
		if t.version == 1 {
			t.firstSettings = t.settings
		}
	case req.SettingsVersion == 0 && t.firstSettings == settings{1, want.limit, want.stepGate}: // A retried job's.
	case want != t.settings:
		return "CONFLICT", reply{}
	}
	return ok, reply{SettingsVersion: t.version}
}

func (t *task) budget() budget {
	b := budget{Name: budgetName, Limit: t.limit}
	for _, c := range t.slots {
		switch {
		case c.budget == "":
		case !c.holds():
			b.Spent += c.fee
		case c.commitSeq == 0:
			b.Reserved += c.amount
		default:
			b.Spent += c.amount
		}
	}
	return b
}

func (t *task) summary() reply {
	r := reply{SettingsVersion: t.version}
	if t.version > 0 {
		r.Budgets = []budget{t.budget()}
	}
	for _, c := range t.slots {
		if c.listed() {
			r.Open = append(r.Open, c.shown())
		}
	}
	return r
}

func (t *task) list(req request) (r reply) {
	for i := req.AfterSeq; i < len(t.effects); i++ {
		if r.More = req.Limit > 0 && len(r.Effects) == req.Limit; r.More {
			break
		}
		r.Effects = append(r.Effects, effect{i + 1, t.effects[i].shown()})
	}
	return r
}

// describe puts an answer in the form in which answers are compared. It leaves out what the
// model cannot know, which checkTokens covers, and the order of decisions.
func describe(outcome string, r reply) string {
	var b bytes.Buffer
	b.WriteString(outcome)
	decisions := append([]decision{r.Decision}, r.Decisions...)
	slices.SortFunc(decisions, func(a, b decision) int { return bytes.Compare([]byte(a.Key), []byte(b.Key)) })
	fmt.Fprintf(&b, " %v done=%t finish=%d %q granted=%t needs_token=%t differs=%t finished=%t more=%t version=%d budgets=%v",
		r.Attempt, r.Done, r.Finish, r.Result, r.Granted, r.NeedsToken, r.Differs, r.Finished, r.More, r.SettingsVersion, r.Budgets)
	for _, d := range decisions[1:] {
		fmt.Fprintf(&b, " %s=%s@%d", d.Key, d.Value, d.Epoch)
	}
	for _, e := range r.Effects {
		fmt.Fprintf(&b, " #%d", e.Seq)
	}
	for _, c := range r.everyClaim() {
		fmt.Fprintf(&b, " [%s %s %v %s %d%s %q commit %d by %d]",
			nameOf(*c), c.State, c.Intent, c.Provider, c.Amount, c.Budget, c.Receipt, c.CommitSeq, c.CommitEpoch)
	}
	return b.String()
}
