package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// An outing is a task that a model plans in one turn, and that is paid for once a person has approved. Its clients keep
// no order and judge no approval: they send all of a turn's calls at once, and bring back any id that they were ever given.
// The kiosk is its provider, and judges each call that reaches it.

// firstSeedWithOutings leaves the runs of lower seeds as they were.
const firstSeedWithOutings = 40_000

func hasOutings(seed uint64) bool {
	return seed >= firstSeedWithOutings && seed%3 == 0 && !hasRetention(seed)
}

type outing struct {
	*kiosk
	task      string
	questions []*question
}

// A question is a paused turn, as the person who was asked knows it.
type question struct {
	id       string
	room     string // The token of the room that they were shown.
	rejected bool   // The ledger has acknowledged their no.
}

// An errand is one call of a model.
type errand struct {
	intent *v1.Intent
	needs  string    // A kind.
	after  []*errand // The calls of its turn that the rules put before it.
}

func (e *errand) id() string { return e.intent.Kind + e.intent.Subject }

var (
	roomOfOuting = &v1.Intent{Kind: "lodging"}
	payForOuting = &errand{intent: &v1.Intent{Kind: "payment"}, needs: "lodging"}
)

// planOutings runs one outing after another, and audits them once the world is healed.
func (a *actor) planOutings() {
	k := &kiosk{world: a.world, tickets: map[string]*ticket{}}
	a.ask(&v1.SetProviderRequest{Name: kioskName, ChoreTimeoutMs: 600})
	a.spawn("worker "+kioskName, k.work)
	var outings []*outing
	for !a.healed {
		o := &outing{kiosk: k, task: a.unique("outing")}
		outings = append(outings, o)
		o.runStep(a, "plan", nil, guide.plan)
		changing := a.chance(0.7)
		if changing {
			a.employ("changer", func(a *actor) {
				a.sleep(a.between(0, 500*ms))
				o.runStep(a, "change", nil, guide.changeRoom)
				changing = false
			})
		}
		o.runStep(a, "pay", o.anyQuestion, guide.pay)
		for changing {
			a.sleep(50 * ms)
		}
	}
	for _, o := range outings {
		o.audit(a)
	}
}

// guide is one delivery of an outing's step.
type guide struct {
	*agent
	outing   *outing
	question *question // Whose answer it brings, or nil.
	wholly   bool      // It brings that as the approval of its Begin.
	began    *v1.BeginResponse
}

// anyQuestion is mostly the latest. An older one comes back after a reset.
func (o *outing) anyQuestion() *question {
	switch {
	case len(o.questions) == 0 || o.chance(0.25):
		return nil
	case o.chance(0.3):
		return pick(o.dice, o.questions...)
	}
	return o.questions[len(o.questions)-1]
}

// runStep delivers a step until it is done. work reports whether its attempt should try to finish.
func (o *outing) runStep(a *actor, name string, answer func() *question, work func(guide) bool) {
	s := &stepRun{trip: &trip{task: o.task}, step: name}
	for ; !s.done; a.sleep(a.around(50 * ms)) {
		if s.running > 0 {
			continue
		}
		s.running++
		a.employ(a.unique(o.task+"/"+name), func(a *actor) {
			g := guide{agent: &agent{actor: a, stepRun: s}, outing: o, wholly: a.chance(0.5)}
			if answer != nil {
				g.question = answer()
			}
			g.deliver(work)
			g.gone = true
			s.running--
		})
	}
}

func (g guide) deliver(work func(guide) bool) {
	begin := &v1.BeginRequest{Task: g.task, Step: g.step, AttemptId: g.unique("a"), LeaseMs: 1200, Takeover: true, Reopen: g.reopen}
	switch {
	case g.question != nil && g.wholly:
		begin.Approval = g.question.id
	case g.question != nil:
		begin.ResumesTurn = g.question.id
	}
	result := g.ask(begin)
	g.began = result.GetBegin()
	g.done = g.done || g.began.GetDone() || result.GetError().GetRefusal().GetFinished()
	g.reopen = max(g.reopen, result.GetError().GetRefusal().GetFinish())
	if g.attempt, g.seen = g.began.GetAttempt(), g.began.GetView(); g.attempt == nil {
		return
	}
	g.renewing = append(g.renewing, g.agent)
	if work(g) {
		g.finish()
	}
	if !g.gone {
		g.send(&v1.ReleaseRequest{Attempt: g.attempt})
	}
}

func (g guide) send(request any) *v1.Result {
	if !g.stumble(0.5) {
		return nil
	}
	return g.sendBy(g.ask, request)
}

// adopt keeps the claims, each once it is settled.
func (g guide) adopt(claims []*v1.Claim) {
	for _, c := range claims {
		g.seq++
		g.send(&v1.ResolveRequest{Attempt: g.attempt, Token: c.Token, Seq: g.seq, Resolution: v1.Resolution_RESOLUTION_ADOPT, WaitMs: 1000})
	}
}

func (g guide) finish() {
	for range 3 {
		result := g.send(&v1.FinishRequest{Attempt: g.attempt, LeaveUnfounded: true})
		if result.GetFinish() != nil {
			g.outing.judgeFinish(g.question)
			g.done, g.gone = true, true
			return
		}
		if reasonOf(result) == v1.Reason_REASON_UNMET {
			g.count("outing: no finish without the paused charge")
			return
		}
		g.adopt(result.GetError().GetRefusal().GetClaims())
	}
}

// plan books two seats and a room, pays a deposit that needs the seats, and sends a mail. The deposit may be asked for first.
func (g guide) plan() bool {
	g.adopt(g.began.Inherited)
	seat := func(who string) *errand { return &errand{intent: &v1.Intent{Kind: "seat", Subject: who}} }
	ann, bob := seat("ann"), seat("bob")
	deposit := &errand{intent: &v1.Intent{Kind: "deposit"}, needs: "seat", after: []*errand{ann, bob}}
	room := &errand{intent: roomOfOuting, after: []*errand{deposit}}
	mail := &errand{intent: &v1.Intent{Kind: "mail"}, after: []*errand{room}}
	return g.makeTurn(pick(g.dice, []*errand{ann, bob, deposit, room, mail}, []*errand{deposit, ann, bob, room, mail}), nil)
}

// changeRoom swaps the room once.
func (g guide) changeRoom() bool {
	g.adopt(g.began.Inherited)
	request := g.claimFor(&errand{intent: roomOfOuting})
	request.Request, request.IfDiffers = []byte("another"), v1.IfDiffers_IF_DIFFERS_SWAP
	result := g.send(request)
	g.adopt(result.GetError().GetRefusal().GetClaims())
	return result.GetClaim() != nil && (!result.GetClaim().Granted || g.call(g.actor, result.GetClaim(), nil))
}

// pay asks a person, or acts on their answer.
func (g guide) pay() bool {
	g.adopt(g.began.Inherited)
	switch q := g.question; {
	case g.outing.hasMade(g.task, payForOuting):
		return true
	case q == nil:
		g.askPerson()
		return false
	case g.wholly:
		for range 2 { // The second time it has been told of any change, and sends that view.
			result := g.send(g.claimFor(payForOuting))
			if result.GetClaim().GetGranted() {
				g.outing.judgeApproved(result.GetClaim(), q)
				return g.call(g.actor, result.GetClaim(), nil)
			}
			g.count("outing: an approval is " + short(reasonOf(result)))
		}
		return false
	case !g.healed && g.chance(0.3):
		no := &v1.EndTurnCallRequest{Attempt: g.attempt, Call: &v1.TurnRef{Turn: q.id, Call: payForOuting.id()}, End: v1.TurnCallEnd_TURN_CALL_END_REJECTED}
		q.rejected = g.send(no).GetEndTurnCall() != nil || q.rejected
		return q.rejected // It has forgotten the no, and tries to finish.
	}
	return g.makeTurn([]*errand{payForOuting}, g.question)
}

func (g guide) askPerson() {
	rooms := g.send(&v1.GetStandingRequest{Task: g.task, Overlapping: roomOfOuting.CloneVT()}).GetGetStanding().GetEffects()
	rooms = slices.DeleteFunc(rooms, func(e *v1.StandingEffect) bool { return e.Claim.State != v1.ClaimState_CLAIM_STATE_COMMITTED })
	if len(rooms) != 1 {
		return
	}
	paused := g.send(&v1.PauseTurnRequest{
		Attempt: g.attempt, Key: pick(g.dice, "workflow", g.unique("chat")), Seen: g.seen, Calls: []*v1.TurnCall{{Id: payForOuting.id(), Claim: g.claimFor(payForOuting)}},
	}).GetPauseTurn()
	if paused != nil {
		g.outing.questions = append(g.outing.questions, &question{id: paused.Turn, room: rooms[0].Claim.Token})
	}
}

func (g guide) claimFor(e *errand) *v1.ClaimRequest {
	var needs []*v1.Need
	if e.needs != "" {
		needs = []*v1.Need{{Intent: &v1.Intent{Kind: e.needs}}}
	}
	var terms *v1.Terms
	if e == payForOuting {
		terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CHARGE, Currency: "usd"}
	}
	return &v1.ClaimRequest{
		Attempt: g.attempt, ClaimId: g.unique("c"), Intent: e.intent.CloneVT(), Provider: kioskName, Needs: needs, Terms: terms,
		IfDiffers: v1.IfDiffers_IF_DIFFERS_KEEP, AmountIsZero: true, WaitMs: pick[uint32](g.dice, 0, 300, 1000),
	}
}

// A sentTurn is what its client has heard of an open turn.
type sentTurn struct {
	id       string
	question *question
	stopped  bool // The ledger has acknowledged the failure of a call.
	left     int  // Calls that have not ended.
	made     int
}

// makeTurn sends all the calls at once, and reports whether each was made.
func (g guide) makeTurn(calls []*errand, q *question) bool {
	open := &v1.OpenTurnRequest{Attempt: g.attempt, RequestId: g.unique("turn"), Seen: g.seen, WaitMs: 300}
	for _, e := range calls {
		open.Calls = append(open.Calls, &v1.TurnCall{Id: e.id(), Claim: g.claimFor(e)})
	}
	wasRejected := q != nil && q.rejected
	if q != nil {
		open.Approval = q.id
	}
	result := g.send(open)
	g.adopt(result.GetError().GetRefusal().GetClaims())
	opened := result.GetOpenTurn()
	if opened.GetTurn() == "" {
		return false
	}
	turn := &sentTurn{id: opened.Turn, question: q, stopped: !opened.Passes || wasRejected, left: len(calls)}
	if wasRejected {
		g.count("outing: a yes after a no")
	}
	for _, e := range calls {
		g.employ(g.name+" "+e.id(), func(a *actor) {
			a.sleep(a.between(0, 20*ms))
			if g.makeCall(a, turn, e) {
				turn.made++
			}
			turn.left--
		})
	}
	for turn.left > 0 {
		g.sleep(20 * ms)
	}
	return turn.made == len(calls)
}

// makeCall runs on an actor of its own, and reports whether the call got its effect.
func (g guide) makeCall(a *actor, turn *sentTurn, e *errand) bool {
	request := g.claimFor(e)
	request.Turn = &v1.TurnRef{Turn: turn.id, Call: e.id()}
	for !g.gone {
		wasStopped := turn.stopped
		result := g.sendBy(a.ask, request.CloneVT())
		answer := result.GetClaim()
		if answer.GetGranted() {
			g.outing.judgeTurn(answer, e, wasStopped, turn.question)
			if g.call(a, answer, turn) {
				return true
			}
		} else if answer != nil {
			return true
		} else if len(result.GetError().GetRefusal().GetAhead()) > 0 {
			g.count("outing: a call waits for its wave")
			a.sleep(a.around(30 * ms))
			continue
		}
		g.count("outing: a call of a turn is " + short(reasonOf(result)))
		failed := &v1.EndTurnCallRequest{Attempt: g.attempt, Call: request.Turn, End: v1.TurnCallEnd_TURN_CALL_END_FAILED}
		turn.stopped = g.sendBy(a.ask, failed).GetEndTurnCall() != nil || turn.stopped
		break
	}
	return false
}

// call goes to the kiosk, and reports whether the effect was committed. turn may be nil.
func (g guide) call(a *actor, grant *v1.ClaimResponse, turn *sentTurn) bool {
	a.sleep(a.between(ms, 30*ms))
	token := grant.Claim.Token
	made, lost := g.outing.sell(grant.Claim), !a.healed && a.chance(0.05)
	if made && !lost {
		return !g.gone && g.sendBy(a.ask, &v1.CommitRequest{Attempt: g.attempt, Token: token}).GetCommit() != nil
	}
	failed := g.sendBy(a.ask, &v1.FailRequest{Attempt: g.attempt, Token: token, Declined: !lost}).GetFail()
	if turn != nil && failed != nil && !lost {
		turn.stopped = true
		a.sleep(a.between(0, time.Second/10)) // The ledger must stop the others before this client says so.
	}
	return false
}
