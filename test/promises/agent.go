package main

import (
	"context"
	"fmt"
	"time"
)

// Few names, so that agents keep running into each other.
var (
	stepNames    = [...]string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n"}
	decisionKeys = [...]string{"hotel", "seat"}
	// spellings gives, for each way that agents write a name, the name that it stands for.
	spellings = map[string]string{
		"lodging": "lodging", " Lodging\t": "lodging", "ＬＯＤＧＩＮＧ": "lodging", "car": "car",
		"": "", "ann": "ann", "ANN ": "ann", "strasse": "strasse", "Straße": "strasse",
	}
)

const (
	shortTask  = 3 // Steps, which agents try in any order. A long task has them all, and goes through them in turn.
	budgetName = "usd"
	longLease  = 3_600_000 // In ms. No run is that long, so the model never lets it expire.
)

// An agent makes attempts at the steps of one task. It tells the truth about providers, and keeps
// no other rule: it goes on after it was fenced, and cancels what others booked.
type agent struct {
	*run
	rng   dice
	task  string
	steps []string

	next int // In a long task, the first step that it has not seen done.
	seen []claim
	past []event

	// Of the current attempt.
	me     attempt
	serial int
}

func (a *agent) ask(ctx context.Context, method string, req request) event {
	e := a.client.askBadly(ctx, a.rng, a.task, method, req)
	for _, c := range e.Reply.everyClaim() {
		a.seen = append(a.seen, *c)
	}
	a.past = append(a.past, e)
	return e
}

func (a *agent) long() bool { return len(a.steps) > shortTask }

func (a *agent) chooseStep() string {
	if !a.long() || a.next == len(a.steps) || a.rng.chance(0.15) {
		return pick(a.rng, a.steps...)
	}
	return a.steps[a.next]
}

// repeat sends one of its requests again, which may be from a step that finished long ago.
func (a *agent) repeat(ctx context.Context) {
	if len(a.past) > 0 {
		old := pick(a.rng, a.past...)
		a.client.send(ctx, a.task, old.Method, old.Request)
	}
}

func (a *agent) try(ctx context.Context) {
	if a.serial = 0; !a.long() {
		a.seen = nil
	}
	a.repeat(ctx)
	step := a.chooseStep()
	begin := request{
		Task: a.task, Step: step, AttemptID: fmt.Sprintf("%x", a.rng.Uint64()),
		LeaseMs: pick(a.rng, longLease, longLease, 300, 1+a.rng.IntN(2500)), Takeover: a.rng.chance(0.6),
		WaitMs: pick(a.rng, 0, 200), Rank: pick(a.rng, 0, 0, 0, 1, 2, 3),
	}
	begun := a.ask(ctx, "Begin", begin)
	if begun.Outcome == "UNDONE" && a.rng.chance(0.7) {
		begin.AttemptID, begin.Reopen = begin.AttemptID+"r", begun.Reply.Finish+pick(a.rng, 0, 0, 0, 1)
		begun = a.ask(ctx, "Begin", begin)
	}
	if a.me = begun.Reply.Attempt; a.me.Epoch == 0 {
		if (begun.Reply.Done || begun.Outcome == "UNDONE") && stepIndex(step) == a.next {
			a.next++
		}
		a.read(ctx)
		return
	}
	for range 2 + a.rng.IntN(7) {
		sleep(ctx, a.rng.upTo(30*time.Millisecond))
		var e event
		switch n := a.rng.IntN(100); {
		case n < 10:
			e = a.tryDry(ctx)
		case n < 12:
			a.correct(ctx)
		case n < 50:
			e = a.book(ctx)
		case n < 75:
			e = a.resolve(ctx)
		case n < 83:
			e = a.ask(ctx, "Decide", request{Attempt: a.me, Decision: a.decision(), Revise: a.rng.chance(0.5)})
		case n < 87:
			a.configure(ctx)
		case n < 89:
			a.ask(ctx, "Decide", request{Attempt: attempt{a.task, a.me.Step, pick(a.rng, 0, 1000)}, Decision: a.decision()})
		case n < 93:
			a.repeat(ctx)
		default:
			a.read(ctx)
		}
		if e.Outcome == "FENCED" && a.rng.chance(0.7) {
			return
		}
	}
	switch n := a.rng.IntN(3); {
	case a.long() && a.rng.chance(0.8):
		for _, c := range begun.Reply.Inherited {
			a.serial++
			a.ask(ctx, "Resolve", request{Attempt: a.me, Token: c.Token, Seq: a.serial, Resolution: adopt, WaitMs: 300})
		}
		fallthrough
	case n == 0:
		a.ask(ctx, "Finish", request{Attempt: a.me, Result: a.result()})
	case n == 1:
		a.ask(ctx, "Release", request{Attempt: a.me})
	}
}

func (a *agent) result() []byte { return fmt.Appendf(nil, "%s by %d", a.me.Step, a.me.Epoch) }

func (a *agent) decision() decision {
	return decision{Key: pick(a.rng, decisionKeys[:]...), Value: fmt.Append(nil, a.rng.IntN(1000))}
}

func (a *agent) configure(ctx context.Context) {
	a.ask(ctx, "SetTask", request{
		Task: a.task, Budgets: map[string]int{budgetName: pick(a.rng, 60, 250)},
		Gate: pick(a.rng, "GATE_TASK", "GATE_STEP"), SettingsVersion: pick(a.rng, 0, 0, 0, 1, 2),
	})
}

func (a *agent) close(ctx context.Context) {
	a.ask(ctx, "CloseTask", request{Task: a.task, Cancel: a.rng.chance(0.5), Note: "the trip is off"})
}

func (a *agent) read(ctx context.Context) {
	if a.rng.chance(0.5) {
		a.ask(ctx, "GetTask", request{Task: a.task})
		return
	}
	a.ask(ctx, "ListEffects", request{Task: a.task, AfterSeq: pick(a.rng, 0, 0, 0, 1), Limit: pick(a.rng, 0, 0, 0, 2)})
}

func (a *agent) chooseClaim() request {
	a.serial++
	from := a.rng.IntN(12)
	req := request{
		Attempt: a.me, ClaimID: fmt.Sprintf("%x", a.rng.Uint64()), WaitMs: pick(a.rng, 0, 300),
		Intent: intent{
			Kind:    pick(a.rng, "lodging", " Lodging\t", "ＬＯＤＧＩＮＧ", "car", "car"),
			Subject: pick(a.rng, "", "ann", "ANN ", "strasse", "Straße"),
			Span:    span{from, from + 1 + a.rng.IntN(3)},
		},
		Provider: a.name + "." + pick(a.rng, providerKinds...),
		Request:  fmt.Append(nil, "call ", a.serial), // With the attempt, this tells the claim from all others.
		Budget:   pick(a.rng, "", budgetName), Amount: pick(a.rng, 20, 50), Strict: a.rng.chance(0.6),
	}
	if a.rng.chance(0.08) {
		req.Intent.Span = span{}
	}
	if len(a.seen) > 0 && a.rng.chance(0.3) {
		old := pick(a.rng, a.seen...)
		req.Intent, req.Provider, req.Amount = old.Intent, old.Provider, old.Amount
	}
	if a.rng.chance(0.2) {
		req.Decisions = []decision{a.decision()}
	}
	return req
}

// tryDry asks how a claim would fare beside others, and after some cancellations.
func (a *agent) tryDry(ctx context.Context) event {
	req := a.chooseClaim()
	req.Dry = &dryRun{}
	for range a.rng.IntN(3) {
		other := a.chooseClaim()
		req.Dry.Beside = append(req.Dry.Beside, planned{other.Intent, other.Budget, other.Amount})
	}
	for range a.rng.IntN(min(len(a.seen), 2) + 1) {
		req.Dry.Cancelled = append(req.Dry.Cancelled, pick(a.rng, a.seen...).Token)
	}
	return a.ask(ctx, "Claim", req)
}

// correct is an operator who retypes a receipt, as it was when they last saw it.
func (a *agent) correct(ctx context.Context) {
	if len(a.seen) == 0 {
		return
	}
	if c := pick(a.rng, a.seen...); len(c.Receipt) > 0 {
		a.ask(ctx, "Settle", request{Findings: []finding{{
			Task: a.task, Token: c.Token, Outcome: exists, Manual: true, Note: "a typing error",
			Corrects: c.Receipt, Receipt: fmt.Appendf(nil, "retyped %x", a.rng.Uint32()),
		}}})
	}
}

// awaitApproval is a tool that is slow to read its token. It reports whether the tool goes on to call.
func (a *agent) awaitApproval(ctx context.Context, c claim) bool {
	unread := a.ask(ctx, "Mark", request{Attempt: a.me, Token: c.Token})
	a.doze(ctx)
	if a.rng.chance(0.5) {
		return a.ask(ctx, "Mark", request{Attempt: a.me, Token: c.Token, Read: true}).Outcome == ok
	}
	if unread.Outcome == ok {
		a.client.note(toolNeverRead, c)
	}
	if a.rng.chance(0.3) {
		a.ask(ctx, "Fail", request{Attempt: a.me, Token: c.Token})
	}
	return false
}

// book claims a slot and, if that is granted, calls the provider and says what happened, or dies.
func (a *agent) book(ctx context.Context) event {
	e := a.ask(ctx, "Claim", a.chooseClaim())
	if !e.Reply.Granted || a.rng.chance(0.05) {
		return e
	}
	c := e.Reply.Claim
	if e.Reply.NeedsToken && a.rng.chance(0.3) && !a.awaitApproval(ctx, c) {
		return e
	}
	a.doze(ctx)
	if a.rng.chance(0.1) {
		a.providers.bar(c)
	}
	b := a.providers.call(c)
	a.doze(ctx)
	if a.rng.chance(0.15) {
		e = a.ask(ctx, "Fail", request{Attempt: a.me, Token: c.Token})
		if !b.acted || a.rng.chance(0.5) {
			return e
		}
	}
	if !b.acted {
		return a.ask(ctx, "Fail", request{Attempt: a.me, Token: c.Token, Declined: true})
	}
	if a.rng.chance(0.05) {
		return e
	}
	commit := request{Attempt: a.me, Token: c.Token, Receipt: receiptFor(c.Token), Amount: b.charge}
	if a.rng.chance(0.1) {
		commit.Finish, commit.Result = true, a.result()
	}
	return a.ask(ctx, "Commit", commit)
}

// doze sometimes sleeps past a short lease and the lookup provider's bound.
func (a *agent) doze(ctx context.Context) {
	if a.rng.chance(0.12) {
		sleep(ctx, a.rng.upTo(4*lateCallBound))
	}
}

func (a *agent) resolve(ctx context.Context) event {
	if len(a.seen) == 0 || a.rng.chance(0.2) {
		a.ask(ctx, "GetTask", request{Task: a.task})
	}
	if len(a.seen) == 0 {
		return event{}
	}
	a.serial++
	req := request{
		Attempt: a.me, Token: pick(a.rng, a.seen...).Token, Seq: a.serial,
		Resolution: pick(a.rng, adopt, adopt, cancel), WaitMs: pick(a.rng, 0, 300),
	}
	req.Provisional = req.Resolution == adopt && a.rng.chance(0.3)
	return a.ask(ctx, "Resolve", req)
}
