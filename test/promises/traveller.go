package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A tour is a task whose effects need, replace, swap and amend each other, go in groups, and are
// answered late. The model does not know these rules, so checkTour judges it.
const tourMark = ".tour."

const (
	travellersPerTour = 2
	stepsPerTraveller = 5
)

func isTour(task string) bool { return strings.Contains(task, tourMark) }

// A traveller runs steps of a tour, beside another.
type traveller struct {
	*run
	rng  dice
	task string

	// Of the current attempt.
	me     attempt
	serial int
	called []string // Tokens.
}

// tour returns the steps that it has finished.
func (r *run) tour(ctx context.Context, rng dice, task string, until time.Duration) (steps []string) {
	r.client.ask(ctx, task, "SetTask", request{Task: task, Budgets: map[string]int{budgetName: 600}, Gate: pick(rng, "GATE_TASK", "GATE_STEP")})
	var finished [travellersPerTour][]string
	var travellers [travellersPerTour]*traveller
	for i := range travellers {
		travellers[i] = &traveller{run: r, rng: rng.fork(), task: task}
	}
	inLanes(len(travellers), func(i int) {
		for n := 0; n < stepsPerTraveller && r.client.loading(until); n++ {
			step := fmt.Sprint(i, ".", n)
			for ctx.Err() == nil && !travellers[i].try(ctx, step) {
				sleep(ctx, 20*time.Millisecond)
			}
			finished[i] = append(finished[i], step)
		}
	})
	return slices.Concat(finished[:]...)
}

// endTour reads a tour once more, when nothing in it is under way, and then delivers its steps again.
func (r *run) endTour(ctx context.Context, task string, steps []string) {
	for {
		state := r.client.ask(ctx, task, "GetTask", request{Task: task})
		if state.Outcome == ok && !slices.ContainsFunc(state.Reply.Open, claim.underWay) && r.client.ask(ctx, task, "GetStanding", request{Task: task}).Outcome == ok {
			break
		}
		if !sleep(ctx, 300*time.Millisecond) {
			r.client.note(taskNeverEnded, claim{Task: task})
			return
		}
	}
	inLanes(len(steps), func(i int) {
		r.client.ask(ctx, task, "Begin", request{Task: task, Step: steps[i], AttemptID: "redelivered", LeaseMs: 300})
	})
}

func (t *traveller) ask(ctx context.Context, method string, req request) event {
	return t.client.askBadly(ctx, t.rng, t.task, method, req)
}

// try makes an attempt, which it may abandon. It reports whether the step is over.
func (t *traveller) try(ctx context.Context, step string) bool {
	begun := reopenIfUnfinished(ctx, t.ask, request{
		Task: t.task, Step: step, AttemptID: fmt.Sprintf("%x", t.rng.Uint64()), LeaseMs: pick(t.rng, 3000, 3000, 300), Takeover: true, WaitMs: 200,
	})
	if t.me, t.serial, t.called = begun.Reply.Attempt, 0, nil; t.me.Epoch == 0 {
		return len(begun.Reply.Result) > 0
	}
	for _, c := range begun.Reply.Inherited {
		t.resolve(ctx, c, adopt)
	}
	for range 1 + t.rng.IntN(3) {
		t.act(ctx)
	}
	if t.rng.chance(0.1) {
		return false
	}
	for range 5 {
		switch finish := t.ask(ctx, "Finish", request{Attempt: t.me, Result: []byte("done")}); finish.Outcome {
		case ok:
			return true
		case "FENCED", "DRIFT", "STALE", "UNDONE":
			return false
		case "UNMET": // An earlier attempt began to replace these. This one does without them.
			for _, token := range finish.Reply.RefusedOver {
				t.resolve(ctx, claim{Token: token}, cancel)
			}
		}
		t.clearUp(ctx)
	}
	return false
}

func (t *traveller) standing(ctx context.Context) (all, bookings []claim) {
	for _, e := range t.ask(ctx, "GetStanding", request{Task: t.task}).Reply.Effects {
		all = append(all, e.Claim)
		if e.Claim.Intent.Kind != "payment" {
			bookings = append(bookings, e.Claim)
		}
	}
	return all, bookings
}

func (t *traveller) act(ctx context.Context) {
	all, bookings := t.standing(ctx)
	switch n := t.rng.IntN(100); {
	case n < 10:
		// Nobody else wants the seats, so both are granted or neither.
		group := []request{t.claimOf(t.unique("seat")), t.claimOf(t.room()), t.claimOf(t.unique("seat"))}
		for _, member := range t.ask(ctx, "ClaimAll", request{Claims: group}).Reply.Members {
			t.call(ctx, member)
		}
	case n < 20 || len(bookings) == 0:
		t.obtain(ctx, t.claimOf(t.room()))
	case n < 48:
		base, charge := pick(t.rng, bookings...), t.claimOf(t.unique("payment"))
		charge.Needs, charge.CancelOnLoss = []need{{base.Token}}, t.rng.chance(0.4)
		t.obtain(ctx, charge)
	case n < 74:
		t.follow(ctx, pick(t.rng, bookings...), pick(t.rng, replace, swap, swap))
	case n < 94:
		t.follow(ctx, pick(t.rng, all...), amend)
	default:
		t.resolve(ctx, pick(t.rng, all...), cancel)
	}
}

func (t *traveller) room() intent {
	night := 2 * t.rng.IntN(3)
	return intent{Kind: "lodging", Span: span{night, night + 1 + t.rng.IntN(3)}}
}

func (t *traveller) unique(kind string) intent {
	return intent{Kind: kind, Subject: fmt.Sprintf("%x", t.rng.Uint64())}
}

func (t *traveller) claimOf(wanted intent) request {
	t.serial++
	money := terms{Purpose: "PURPOSE_BOOK", Currency: "usd"}
	if wanted.Kind == "payment" {
		money.Purpose = "PURPOSE_CHARGE"
	}
	return request{
		Attempt: t.me, ClaimID: fmt.Sprint(t.serial), Intent: wanted, Provider: t.vendor.name, WaitMs: pick(t.rng, 0, 300), Terms: money,
		Request: fmt.Appendf(nil, "call %x", t.rng.Uint64()), Budget: budgetName, Amount: 20 + t.rng.IntN(60),
	}
}

func (t *traveller) follow(ctx context.Context, base claim, how string) {
	req := t.claimOf(base.Intent)
	req.Follows = follows{Token: base.Token, How: how}
	switch {
	case how == replace:
		req.Follows.Seq, req.WaitMs = t.serial, 300
	case how == amend && base.Intent.Kind == "payment": // A charge comes to its new total by an addition.
		req.Follows, req.Amount = follows{}, req.Amount-base.Amount
		req.Terms = terms{Purpose: addition, Key: string(req.Request), Of: base.Token}
	case how == amend:
		req.Terms = terms{}
	}
	t.obtain(ctx, req)
}

func (t *traveller) obtain(ctx context.Context, req request) {
	t.call(ctx, t.ask(ctx, "Claim", req).Reply)
}

func (t *traveller) call(ctx context.Context, grant reply) {
	if !grant.Granted {
		return
	}
	c := grant.Claim
	t.called = append(t.called, c.Token)
	switch d := t.vendor.sell(ctx, c); {
	case !d.acted || t.rng.chance(0.1):
		t.client.ask(ctx, t.task, "Fail", request{Attempt: t.me, Token: c.Token, Declined: !d.acted})
	default:
		t.client.ask(ctx, t.task, "Commit", request{Attempt: t.me, Token: c.Token, Receipt: receiptFor(c.Token), Pending: d.pending})
	}
}

func (t *traveller) resolve(ctx context.Context, c claim, how string, bases ...need) {
	t.serial++
	req := request{Attempt: t.me, Token: c.Token, Seq: t.serial, Resolution: how, WaitMs: 300}
	if bases != nil {
		req.Rebase = rebase{bases}
	}
	t.ask(ctx, "Resolve", req)
}

// clearUp deals with whatever may keep the step from finishing.
func (t *traveller) clearUp(ctx context.Context) {
	for _, c := range t.ask(ctx, "GetTask", request{Task: t.task}).Reply.Open {
		own := c.Step == t.me.Step && c.Epoch == t.me.Epoch
		switch {
		case c.State == claimed && own && !slices.Contains(t.called, c.Token):
			t.ask(ctx, "Fail", request{Attempt: t.me, Token: c.Token, Declined: true})
		case c.State == claimed || c.State == duplicate:
		case c.State == committed && c.Unfounded:
			t.refound(ctx, c)
		default:
			t.resolve(ctx, c, adopt)
		}
	}
}

// refound deals with a charge that has lost its base.
func (t *traveller) refound(ctx context.Context, c claim) {
	switch _, bookings := t.standing(ctx); {
	case t.rng.chance(0.3):
		t.follow(ctx, c, amend)
	case len(bookings) == 0 || t.rng.chance(0.4):
		t.resolve(ctx, c, cancel)
	default:
		t.resolve(ctx, c, adopt, need{pick(t.rng, bookings...).Token})
	}
}
