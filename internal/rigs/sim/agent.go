package sim

import (
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// callTimeout is how long an agent waits for a provider.
const callTimeout = 300 * ms

// agent is one delivery of a step. It keeps the two rules that safety needs of a client: it
// calls only under a grant, and declines only what cannot have acted. In all else it is as
// careless as the protocol allows: it chooses anew each time, and never checks its lease.
type agent struct {
	*actor
	*stepRun
	attempt *v1.Attempt
	called  []string // tokens
	seq     uint64
	seen    string // the view, once a refusal has brought one
	clock   int    // of workerClocks
	frozen  bool   // paused, and so not renewing
	warned  bool   // Renew has called it fenced
	gone    bool   // crashed, fenced or finished: it sends nothing more
}

func (g *agent) run(rank uint64) {
	defer func() { g.gone = true }()
	request := &v1.BeginRequest{
		LeaseMs: pick[uint32](g.dice, 400, 700, 1200), Takeover: g.chance(0.5), WaitMs: g.waitMs(), Rank: pick(g.dice, 0, rank),
	}
	if g.joins() && g.changes == nil && g.wants == nil && g.chance(0.6) {
		g.runOneCall(request)
		return
	}
	began := g.begin(request)
	if began == nil {
		return
	}
	if g.chance(0.3) {
		g.send(&v1.DecideRequest{Attempt: g.attempt, Decision: g.decision(), Revise: g.chance(0.3)})
	}
	for _, c := range began.Inherited {
		if g.chance(0.5) {
			g.resolve(c, g.chance(0.5))
		}
	}
	switch {
	case g.changes != nil:
		g.change(g.changes)
	case g.wants != nil:
		g.obtain(g.newOrder(g.trip, g.step, g.wants.slot, g.wants.provider), false)
	default:
		for n := 1 + g.IntN(2); n > 0; n-- {
			g.obtain(g.choose(began.Inherited), n == 1 && g.chance(0.5))
		}
	}
	if g.chance(0.05) {
		g.send(&v1.ReleaseRequest{Attempt: g.attempt})
		return
	}
	g.finish()
	if g.done && g.chance(0.5) {
		g.do(pick[any](g.dice, &v1.GetTaskRequest{Task: g.task}, &v1.ListEffectsRequest{Task: g.task}))
	}
}

// begin returns nil if there is no attempt to run.
func (g *agent) begin(r *v1.BeginRequest) *v1.BeginResponse {
	r.Task, r.Step, r.AttemptId, r.Reopen = g.task, g.step, g.unique("a"), g.reopen
	result := g.do(r)
	began := result.GetBegin()
	undoneAt := result.GetError().GetRefusal().GetFinish()
	if g.reopens && g.reopen == 0 || undoneUnfinished(result) {
		g.reopen = undoneAt
	}
	g.done = g.done || began.GetDone() || isDoneOtherwise(r, result) || refusedAsClosed(result) || undoneAt > g.reopen
	if began.GetAttempt() == nil {
		return nil
	}
	g.attempt = began.Attempt
	g.renewing = append(g.renewing, g)
	return began
}

func (g *agent) waitMs() uint32 { return pick[uint32](g.dice, 0, 300, 1000, 2000) }

func (g *agent) decision() *v1.Decision {
	return &v1.Decision{Key: pick(g.dice, "route", "hotel"), Value: []byte(g.unique("d"))}
}

// stumble is a point at which the agent may crash or pause. It reports whether it goes on.
func (g *agent) stumble(risk float64) bool {
	switch {
	case g.gone || g.healed:
	case g.chance(risk * g.agentCrash):
		g.tracef(g.name, "crashes")
		g.count("agent: crashed")
		g.gone = true
	case g.chance(risk * g.agentPause):
		g.tracef(g.name, "pauses")
		g.count("agent: paused")
		g.frozen = true
		g.running-- // the orchestrator gives up on it
		g.sleep(g.between(200*ms, 3*time.Second))
		g.running++
		g.frozen = false
	}
	return !g.gone
}

// send returns nil if the agent is gone.
func (g *agent) send(request any) *v1.Result {
	if !g.gone && !g.healed {
		g.sleep(g.between(0, 2*g.thinkTime))
	}
	if !g.stumble(1) {
		return nil
	}
	return g.sendBy(g.do, request)
}

// sendBy sends a request with the agent's view, and heeds a refusal that ends the attempt or changes that view.
func (g *agent) sendBy(ask func(any) *v1.Result, request any) *v1.Result {
	switch r := request.(type) {
	case *v1.ClaimRequest:
		r.Seen = g.seen
	case *v1.ResolveRequest:
		r.Seen = g.seen
		g.noteIfKept(r)
	case *v1.FinishRequest:
		r.Seen = g.seen
	}
	result := ask(request)
	if _, sale, names := strings.Cut(result.GetError().GetMessage(), "to cancel all of it, name "); names {
		whole := request.(*v1.ResolveRequest).CloneVT() // The sale is another step's, and an agent means all of it.
		whole.Token, _, _ = strings.Cut(sale, " ")
		whole.Rollback = false
		result = ask(whole)
	}
	switch reasonOf(result) {
	case v1.Reason_REASON_FENCED:
		g.gone = true
	case v1.Reason_REASON_STALE:
		g.seen = result.GetError().Refusal.View
	case v1.Reason_REASON_UNDONE:
		g.gone, g.reopen = true, max(g.reopen, result.GetError().Refusal.Finish) // The next delivery reopens the step.
		ask(&v1.ReleaseRequest{Attempt: g.attempt})
	}
	return result
}

// undoneUnfinished reports whether a Begin was refused at a step that never finished. Agents reopen
// such a step, so that each one ends with its claims resolved.
func undoneUnfinished(r *v1.Result) bool {
	return reasonOf(r) == v1.Reason_REASON_UNDONE && len(r.GetError().Refusal.Result) == 0
}

// choose picks from few slots, so that steps and retries collide.
func (g *agent) choose(inherited []*v1.Claim) *order {
	s := slot{kind: pick(g.dice, "lodging", "flight"), subject: pick(g.dice, "ann", "ann", "bob", "")}
	if g.chance(0.8) {
		s.from = g.Int64N(6)
		s.to = s.from + 1 + g.Int64N(2)
	}
	if len(inherited) > 0 && g.chance(0.5) {
		s = g.orderOf(pick(g.dice, inherited...)).slot
	}
	return g.newOrder(g.trip, g.step, s, pick(g.dice, g.providers...))
}

func (w *world) newOrder(t *trip, step string, s slot, p *provider) *order {
	o := &order{trip: t, step: step, slot: s, provider: p, amount: 20 + w.Int64N(60)}
	o.request = w.unique("order") + strings.Repeat(".", pick(w.dice, 0, 0, 40, 600))
	w.orders[o.request] = o
	return o
}

func (w *world) claimFor(a *v1.Attempt, o *order) *v1.ClaimRequest {
	spell := pick(w.dice, strings.ToLower, strings.ToUpper, func(s string) string { return " " + s })
	r := &v1.ClaimRequest{
		Attempt: a, ClaimId: w.unique("c"), Provider: o.provider.settings.Name, Request: []byte(o.request), Amount: o.amount,
		Intent: &v1.Intent{Kind: spell(o.slot.kind), Subject: spell(o.slot.subject)},
	}
	if o.slot.from != o.slot.to {
		r.Intent.Span = &v1.Span{From: o.slot.from, To: o.slot.to}
	}
	if o.slot.kind == "payment" {
		r.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CHARGE, Currency: "usd"}
	}
	if o.trip.limit != 0 {
		r.Budget = budgetName
	}
	return r
}

func (g *agent) claimRequest(o *order) *v1.ClaimRequest {
	r := g.claimFor(g.attempt, o)
	r.WorkerTimeMs, r.Strict = g.workerMs(g.clock), g.chance(0.5)
	r.InLoop = o.slot.subject != "" && g.loops()
	g.noteIfInLoop(r, o.slot)
	return r
}

// loops and rollsBack say whether a request states that. They throw no dice, so that each seed keeps its faults.
func (g *agent) loops() bool { return g.serial%4 == 0 }

func (g *agent) rollsBack(how v1.Resolution) bool {
	return how == v1.Resolution_RESOLUTION_CANCEL && g.serial%3 == 0
}

// change cancels a booking, and books another of its kind on a day that nothing else wants.
func (g *agent) change(original *booking) {
	day := 10 + int64(g.serial)
	o := g.newOrder(g.trip, g.step, slot{original.slot.kind, original.slot.subject, day, day + 1}, pick(g.dice, g.providers...))
	dry := g.claimRequest(o)
	dry.Dry = &v1.DryRun{Cancelled: []string{original.token}}
	if g.chance(0.4) && !g.send(dry).GetClaim().GetGranted() {
		return
	}
	for range 3 {
		g.seq++
		result := g.send(&v1.ResolveRequest{
			Attempt: g.attempt, Token: original.token, Seq: g.seq, WaitMs: 1000, Resolution: v1.Resolution_RESOLUTION_CANCEL,
		})
		if result.GetResolve() != nil {
			g.obtain(o, false)
		}
		if reasonOf(result) != v1.Reason_REASON_UNRESOLVED {
			return
		}
	}
}

// awaitApproval is a tool that does not read its token at once. It reports whether it goes on to call.
func (g *agent) awaitApproval(token string) bool {
	unread := &v1.MarkRequest{Attempt: g.attempt, Token: token}
	g.send(unread)
	if !g.stumble(4) || g.chance(0.3) {
		if g.chance(0.3) {
			g.send(&v1.FailRequest{Attempt: g.attempt, Token: token})
		}
		return false // Or else it is left to decline the claim when that gets in its way, or to be fenced.
	}
	read := g.send(&v1.MarkRequest{Attempt: g.attempt, Token: token, Read: true}).GetMark() != nil
	if read && g.chance(0.5) {
		g.post(g.anyServer(), g.command(unread), patience, func(*v1.Result) {}) // A late copy.
	}
	return read
}

// obtain claims a slot, deals with what is in the way, and makes the call if it may.
func (g *agent) obtain(o *order, thenFinish bool) {
	for range 3 {
		r := g.claimRequest(o)
		if r.WaitMs = g.waitMs(); g.chance(0.2) {
			r.Decisions = []*v1.Decision{g.decision()}
		}
		result := g.send(r)
		if granted := result.GetClaim(); granted.GetGranted() {
			waits := granted.NeedsToken && g.chance(0.3)
			if !waits || g.awaitApproval(granted.Claim.Token) {
				g.call(granted.Claim.Token, o, thenFinish)
			}
		}
		inTheWay := result.GetError().GetRefusal().GetClaims()
		if len(inTheWay) == 0 || reasonOf(result) == v1.Reason_REASON_CONFLICT && g.chance(0.5) {
			return
		}
		g.resolve(inTheWay[0], false)
	}
}

func (g *agent) call(token string, o *order, thenFinish bool) {
	if !g.stumble(2) {
		return
	}
	g.called = append(g.called, token)
	// The call lives on, whatever becomes of the agent.
	var answer *booking
	travel, lost := g.between(ms, 40*ms), !g.healed && g.chance(0.05)
	if !g.healed && g.chance(0.12) {
		travel = g.between(callTimeout, 3*time.Second)
	}
	if !lost {
		g.busy++
		g.after(travel, func() {
			answer = o.provider.book(token, o)
			g.busy--
		})
	}
	g.sleep(min(travel+ms, callTimeout))
	if answer == nil || !g.healed && g.chance(0.05) {
		g.send(&v1.FailRequest{Attempt: g.attempt, Token: token})
		if answer == nil || !answer.made || g.chance(0.5) {
			return
		}
		g.count("agent: heard from the provider after giving up")
	}
	if !answer.made {
		g.send(&v1.FailRequest{Attempt: g.attempt, Token: token, Declined: true})
		return
	}
	commit := &v1.CommitRequest{Attempt: g.attempt, Token: token, Receipt: answer.receipt(), Amount: &answer.price}
	if thenFinish {
		commit.Finish, commit.Result = true, []byte(g.name)
	}
	if result := g.send(commit); result.GetCommit().GetFinished() {
		g.done, g.gone = true, true
	} else if reasonOf(result) == v1.Reason_REASON_FENCED {
		g.count("agent: a zombie's commit refused")
	}
}

// resolve adopts or cancels a claim, which may be another step's.
func (g *agent) resolve(c *v1.Claim, provisional bool) {
	own := c.Step == g.step && c.Epoch == g.attempt.Epoch
	if own && c.State == v1.ClaimState_CLAIM_STATE_CLAIMED && !slices.Contains(g.called, c.Token) {
		g.count("agent: declined a grant to a late copy")
		g.send(&v1.FailRequest{Attempt: g.attempt, Token: c.Token, Declined: true})
		return
	}
	g.seq++
	r := &v1.ResolveRequest{
		Attempt: g.attempt, Token: c.Token, Seq: g.seq, WaitMs: g.waitMs(), Provisional: provisional,
		Resolution: pick(g.dice, v1.Resolution_RESOLUTION_ADOPT, v1.Resolution_RESOLUTION_CANCEL),
	}
	if r.Rollback = g.rollsBack(r.Resolution); r.Rollback && c.Step == g.step { // That of another step's is refused.
		g.rolledBack = append(g.rolledBack, rollback{c.Token, g.reopen})
	}
	result := g.send(r)
	if result.GetResolve() != nil && c.Step != g.step {
		g.count("agent: resolved another step's claim")
	}
}

func (g *agent) finish() {
	for !g.gone {
		result := g.send(&v1.FinishRequest{Attempt: g.attempt, Result: []byte(g.name)})
		if result.GetFinish() != nil {
			g.done, g.gone = true, true
		}
		for _, c := range result.GetError().GetRefusal().GetClaims() {
			g.resolve(c, false)
		}
		if !g.gone {
			g.sleep(g.around(50 * ms))
		}
	}
}
