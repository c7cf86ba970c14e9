package client_test

import (
	"context"
	"errors"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func oneEffectIsThreeWrites(t *trip) {
	fencing := t.a.provider()
	fencing.Fencing = true // Otherwise its call's start is a fourth.
	must(t, t.client.SetProvider(t.ctx, fencing))
	var results []string
	for range 2 {
		result, err := t.client.Run(t.ctx, t.step("hotel"), func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			a.Note("why", []byte("closest"))
			e := t.a.stay(3, 6)
			e.Finish = func(receipt []byte) []byte { return receipt }
			done, err := a.Perform(ctx, e)
			return done.GetReceipt(), err
		})
		must(t, err)
		results = append(results, string(result))
	}
	equal(t, "writes of two runs", t.writes(t.task), "Begin Claim Commit Begin")
	equal(t, "calls", t.a.called(), 1)
	effects, err := t.client.Effects(t.ctx, t.task, 0)
	must(t, err)
	equal(t, "effects", len(effects), 1)
	equal(t, "results", strings.Join(results, ","), "room "+effects[0].Claim.Token+",room "+effects[0].Claim.Token)
}

func aRetryAdoptsWhatHappened(t *trip) {
	token := t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	a := t.begin(t.step("hotel"))
	equal(t, "earlier claims", len(a.Earlier()), 1)
	e := t.b.stay(3, 6)
	e.IfDiffers = client.Keep
	done := t.perform(a, e)
	equal(t, "existed and differs", done.Existed && done.Differs, true)
	equal(t, "receipt", string(done.Receipt), "room "+token)
	must(t, a.Finish(t.ctx, nil))
	equal(t, "rooms", [2]int{t.a.rooms(), t.b.rooms()}, [2]int{1, 0})
}

func aRetryBooksWhatDidNot(t *trip) {
	token := t.crash(t.step("hotel"), t.a.stay(3, 6), false)
	a := t.begin(t.step("hotel"))
	inherited, err := a.Inherited(t.ctx)
	must(t, err)
	equal(t, "effects inherited", len(inherited), 0)
	_, err = a.Keep(t.ctx, token)
	wantErr(t, err, client.ErrNotPerformed)
	equal(t, "existed", t.perform(a, t.b.stay(3, 6)).Existed, false)
	equal(t, "rooms", [2]int{t.a.rooms(), t.b.rooms()}, [2]int{0, 1})
}

func aDifferentEffectNeedsAPolicy(t *trip) {
	token := t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	a, e := t.begin(t.step("hotel")), t.b.stay(3, 6)
	_, err := a.Perform(t.ctx, e)
	wantErr(t, err, client.ErrDiffers)
	equal(t, "in the way", client.InTheWay(err)[0].Token, token)
	same := t.perform(a, t.a.stay(3, 6))
	equal(t, "the same effect existed and does not differ", same.Existed && !same.Differs, true)

	e.IfDiffers = client.Replace
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		equal(t, "rooms standing when the replacement is booked", t.a.rooms(), 0)
		return t.b.book(ctx, g)
	}
	equal(t, "provider", t.perform(a, e).Provider, t.b.name)
	must(t, a.Finish(t.ctx, nil))
}

func driftIsRefusedUntilAccountedFor(t *trip) {
	token := t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	_, err := t.client.Run(t.ctx, t.step("hotel"), func(context.Context, *client.Attempt) ([]byte, error) { return nil, nil })
	wantErr(t, err, client.ErrDrift)

	a := t.begin(t.step("hotel"))
	_, err = a.Perform(t.ctx, t.b.stay(10, 13))
	wantErr(t, err, client.ErrDrift)
	equal(t, "in the way", client.InTheWay(err)[0].Token, token)
	undone, err := a.Cancel(t.ctx, token)
	must(t, err)
	equal(t, "state", undone.State, v1.ClaimState_CLAIM_STATE_COMPENSATED)
	inherited, err := a.Inherited(t.ctx)
	must(t, err)
	equal(t, "effects still inherited", len(inherited), 0)
	t.perform(a, t.b.stay(10, 13))
	must(t, a.Finish(t.ctx, nil))
	equal(t, "rooms", [2]int{t.a.rooms(), t.b.rooms()}, [2]int{0, 1})
}

func freeNightsAreBookedAfterAConflict(t *trip) {
	t.crash(t.step("hotel"), t.a.stay(4, 6), true)
	a := t.begin(t.step("hotel"))
	inherited, err := a.Inherited(t.ctx)
	must(t, err)
	_, err = a.Keep(t.ctx, inherited[0].Token)
	must(t, err)
	all := t.b.stay(3, 8)
	_, err = a.Perform(t.ctx, all)
	wantErr(t, err, client.ErrConflict)
	free := client.Free(all.Intent.Span, client.InTheWay(err))
	equal(t, "free nights", spans(free), "[3,4)[6,8)")
	for _, run := range free {
		t.perform(a, t.b.stay(run.From, run.To))
	}
	must(t, a.Finish(t.ctx, nil))
	equal(t, "rooms", [2]int{t.a.rooms(), t.b.rooms()}, [2]int{1, 2})
}

func aKeptEffectStands(t *trip) {
	t.a.mu.Lock()
	t.a.final = true
	t.a.mu.Unlock()
	token := t.crash(t.step("hotel"), t.a.stay(3, 6), true)
	a := t.begin(t.step("hotel"))
	_, err := a.Cancel(t.ctx, token)
	wantErr(t, err, client.ErrKept)
	wantErr(t, a.Finish(t.ctx, nil), client.ErrDrift)
	_, err = a.Keep(t.ctx, token)
	must(t, err)
	must(t, a.Finish(t.ctx, nil))
	equal(t, "rooms", t.a.rooms(), 1)
}

func unclearCallsAreChecked(t *trip) {
	a, e := t.begin(t.step("hotel")), t.a.stay(3, 6)
	e.Call = func(context.Context, *client.Grant) ([]byte, error) { return nil, errTimeout }
	_, err := a.Perform(t.ctx, e)
	wantErr(t, err, client.ErrNotPerformed, errTimeout)

	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		_, _ = t.a.book(ctx, g)
		return nil, errTimeout
	}
	done := t.perform(a, e)
	equal(t, "receipt", string(done.Receipt), "room "+done.Token)

	e.Intent = t.a.stay(6, 9).Intent
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		_, _ = t.a.book(ctx, g)
		panic("after booking")
	}
	func() {
		defer func() { equal(t, "panic", recover(), "after booking") }()
		_, _ = a.Perform(t.ctx, e)
	}()
	equal(t, "the booking made before the panic is found", t.perform(a, e).Existed, true)
	must(t, a.Finish(t.ctx, nil))
	equal(t, "calls", t.a.called(), 2)
}

func onlyADeclineVoids(t *trip) {
	soldOut := errors.New("sold out")
	s := t.step("hotel")
	s.Patience = client.NoWait
	a, e := t.begin(s), t.opaque.stay(3, 6)
	e.Call = func(context.Context, *client.Grant) ([]byte, error) { return nil, client.Declined(soldOut) }
	_, refused := a.Perform(t.ctx, e)
	wantErr(t, refused, client.ErrNotPerformed, soldOut)
	equal(t, "open claims", len(t.open()), 0)

	// Another effect's decline, passed on, says nothing about this call.
	e.Call = func(context.Context, *client.Grant) ([]byte, error) { return nil, refused }
	_, err := a.Perform(t.ctx, e)
	wantErr(t, err, client.ErrUnresolved)
	equal(t, "said not to have happened", errors.Is(err, client.ErrNotPerformed), false)
	equal(t, "state", t.open()[0].State, v1.ClaimState_CLAIM_STATE_IN_DOUBT)
}

func anUncheckableCallParksTheStep(t *trip) {
	s := t.step("hotel")
	token := t.crash(s, t.opaque.stay(3, 6), true)
	_, err := t.begin(s).Perform(within(t, 2*time.Second), t.a.stay(3, 6))
	equal(t, "parked when only the context was short", err == nil || errors.Is(err, client.ErrParked), false)

	s.Patience = 200 * time.Millisecond
	for _, name := range []string{"hotel", "car"} {
		s.Name = name
		_, err := t.begin(s).Perform(t.ctx, t.a.stay(10, 12))
		wantErr(t, err, client.ErrParked, client.ErrUnresolved)
		equal(t, "in the way", client.InTheWay(err)[0].Token, token)
	}
	equal(t, "calls", t.a.called(), 0)

	_, err = t.client.Settle(t.ctx, t.task, token, client.Finding{Outcome: client.Exists, Receipt: []byte("by phone")}, "rang the desk")
	must(t, err)
	equal(t, "receipt", string(t.perform(t.begin(t.step("hotel")), t.opaque.stay(3, 6)).Receipt), "by phone")
}

func budgetsAndGates(t *trip) {
	settings := client.TaskSettings{Budgets: map[string]int64{"usd": 250}, Gate: client.GateStep}
	for range 2 {
		version, err := t.client.SetTask(t.ctx, t.task, settings)
		must(t, err)
		equal(t, "version", version, 1)
	}
	parked := t.opaque.stay(1, 2)
	parked.Budget = "usd"
	t.crash(t.step("parked"), parked, true)
	t.begin(t.step("parked"))

	a, e := t.begin(t.step("hotel")), t.a.stay(3, 6)
	e.Budget = "usd"
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		must(t, g.Charged(80))
		return t.a.book(ctx, g)
	}
	t.perform(a, e)
	e.Intent = t.a.stay(6, 9).Intent
	_, err := a.Perform(t.ctx, e)
	wantErr(t, err, client.ErrOverBudget)
	task, err := t.client.GetTask(t.ctx, t.task)
	must(t, err)
	equal(t, "reserved and spent", [2]int64{task.Budgets[0].Reserved, task.Budgets[0].Spent}, [2]int64{100, 80})
}

func decisionsOutliveAttempts(t *trip) {
	value := func(v []byte, err error) string { must(t, err); return string(v) }
	a := t.begin(t.step("hotel"))
	equal(t, "first decision", value(a.Decide(t.ctx, "city", []byte("Oslo"))), "Oslo")
	a.Note("hotel", []byte("A"))
	large := strings.Repeat("x", 1<<20)
	for _, key := range strings.Fields("1 2 3 4 5 6 7 8 9") { // More than one request holds.
		a.Note(key, []byte(large))
	}
	t.perform(a, t.a.stay(3, 6))
	must(t, a.Release(t.ctx))

	a = t.begin(t.step("hotel"))
	for key, want := range map[string]string{"hotel": "A", "1": large, "9": large} {
		noted, _ := a.Decision(key)
		equal(t, "note "+key+" survived", string(noted) == want, true)
	}
	equal(t, "repeated decision", value(a.Decide(t.ctx, "city", []byte("Rome"))), "Oslo")
	equal(t, "revised decision", value(a.Revise(t.ctx, "city", []byte("Rome"))), "Rome")
	t.perform(a, t.a.stay(3, 6))
	a.Note("why", []byte("already booked"))
	must(t, a.Finish(t.ctx, nil))
	finishes := t.where(func(e client.TraceEvent) bool { return len(e.Op.GetFinish().GetDecisions()) == 1 })
	equal(t, "Finishes that journal a note with no grant", len(finishes), 1)
}

func badInputChangesNothing(t *trip) {
	_, err := t.client.Begin(t.ctx, client.Step{Task: "\xff", Name: "s"})
	wantErr(t, err, client.ErrInvalid)
	_, err = t.client.Do(t.ctx, &v1.Op{})
	wantErr(t, err, client.ErrInvalid)
	_, err = t.client.Do(t.ctx, &v1.Op{Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "p", Working: make([]string, 1<<18)}}})
	wantErr(t, err, client.ErrInvalid)

	a := t.begin(t.step("hotel"))
	for want, spoil := range map[string]func(*client.Effect){
		"intent.span": func(e *client.Effect) { e.Intent.Span.To = 3 },
		"intent.kind": func(e *client.Effect) { e.Intent = nil },
		"Call":        func(e *client.Effect) { e.Call = nil },
		"request":     func(e *client.Effect) { e.Request = make([]byte, 9<<20) },
		"never set":   func(e *client.Effect) { e.Provider = "never set" },
	} {
		e := t.a.stay(3, 6)
		spoil(&e)
		if _, err := a.Perform(t.ctx, e); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %s", err, want)
		}
	}
	equal(t, "calls", t.a.called(), 0)

	// A receipt that is too large to commit must not leave the booking unknown to the ledger.
	e := t.a.stay(3, 6)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		_, err := t.a.book(ctx, g)
		return make([]byte, 1<<20+1), err
	}
	done := t.perform(a, e)
	equal(t, "its check's receipt", string(done.Receipt), "room "+done.Token)
	equal(t, "existed", t.perform(a, e).Existed, true)
}
