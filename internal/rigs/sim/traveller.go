package sim

import (
	"cmp"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// tourKind is that of all of a tour's effects. With several, the totals of what stands would be
// encoded in a random order.
const tourKind = "trip"

// A wish is the request of one call to a vendor.
type wish struct {
	tour    *tour
	vendor  *vendor
	slot    slot
	amount  int64 // What the sale is to come to.
	request string
	change  int64 // By how much an amendment of a charge adds to it, or refunds it.

	how          v1.Succession
	base         string // the token that it follows
	needs        []*v1.Need
	cancelOnLoss bool
	grouped      bool
}

func (w *wish) purpose() v1.Purpose {
	switch {
	case w.change > 0:
		return v1.Purpose_PURPOSE_ADD
	case w.change < 0:
		return v1.Purpose_PURPOSE_REFUND
	case w.how == v1.Succession_SUCCESSION_AMEND:
		return v1.Purpose_PURPOSE_UNSPECIFIED
	case w.vendor == w.tour.bank:
		return v1.Purpose_PURPOSE_CHARGE
	}
	return v1.Purpose_PURPOSE_BOOK
}

// traveller is one delivery of a tour's step. It is as careless as an agent.
type traveller struct{ *agent }

func (g traveller) run() {
	defer func() { g.gone = true }()
	result := g.askOnTour(&v1.BeginRequest{
		Task: g.task, Step: g.step, AttemptId: g.unique("a"),
		LeaseMs: pick[uint32](g.dice, 400, 700, 1200), Takeover: g.chance(0.5), WaitMs: g.waitMs(), Reopen: g.reopen,
	})
	if undoneUnfinished(result) {
		g.reopen = result.GetError().Refusal.Finish
		return
	}
	began := result.GetBegin()
	g.done = g.done || began.GetDone() || refusedAsClosed(result) || reasonOf(result) == v1.Reason_REASON_UNDONE
	if began.GetAttempt() == nil {
		return
	}
	g.attempt = began.Attempt
	g.renewing = append(g.renewing, g.agent)
	for _, c := range began.Inherited {
		if g.chance(0.7) {
			g.resolve(c)
		}
	}
	for n := 1 + g.IntN(3); n > 0 && !g.gone; n-- {
		g.act()
	}
	g.finish()
}

// send returns nil if the traveller is gone.
func (g traveller) send(request any) *v1.Result {
	if !g.gone && !g.healed {
		g.sleep(g.between(0, 30*ms))
	}
	if !g.stumble(0.5) {
		return nil
	}
	return g.sendBy(g.askOnTour, request)
}

// standing returns the tour's effects, and those of them that are no charges.
func (g traveller) standing() (all, bookings []*v1.Claim) {
	for _, e := range g.send(&v1.GetStandingRequest{Task: g.task}).GetGetStanding().GetEffects() {
		all = append(all, e.Claim)
		if e.Claim.Provider == g.inn.settings.Name {
			bookings = append(bookings, e.Claim)
		}
	}
	return all, bookings
}

func (g traveller) act() {
	all, bookings := g.standing()
	switch n := g.IntN(100); {
	case n < 10:
		g.bookTogether()
	case n < 18 || len(bookings) == 0:
		g.obtain(g.room())
	case n < 45:
		charge := g.wishFor(g.bank, slot{kind: tourKind, subject: g.unique("charge")})
		charge.needs, charge.cancelOnLoss = g.someOf(bookings), g.chance(0.4)
		g.obtain(charge)
	case n < 55:
		g.change(pick(g.dice, bookings...), v1.Succession_SUCCESSION_REPLACE)
	case n < 72:
		g.change(pick(g.dice, bookings...), v1.Succession_SUCCESSION_SWAP)
	case n < 94:
		g.amend(pick(g.dice, all...))
	default:
		g.cancel(pick(g.dice, all...))
	}
}

func (g traveller) wishFor(v *vendor, s slot) *wish {
	w := &wish{tour: g.tour, vendor: v, slot: s, amount: 20 + g.Int64N(60), request: g.unique("wish")}
	g.wishes[w.request] = w
	return w
}

func (g traveller) room() *wish {
	night := 2 * g.Int64N(3)
	return g.wishFor(g.inn, slot{tourKind, "room", night, night + 1 + g.Int64N(2)})
}

// someOf names one or two effects, each by its token or by its intent.
func (g traveller) someOf(effects []*v1.Claim) (needs []*v1.Need) {
	for range 1 + g.IntN(2) {
		c := pick(g.dice, effects...)
		needs = append(needs, pick(g.dice, &v1.Need{Token: c.Token}, &v1.Need{Intent: c.Intent}))
	}
	return needs
}

func (g traveller) change(old *v1.Claim, how v1.Succession) {
	w := g.room()
	if g.chance(0.7) {
		w.slot = g.wishes[string(old.Request)].slot
	}
	w.how, w.base = how, old.Token
	committed := g.obtain(w)
	if committed && how == v1.Succession_SUCCESSION_SWAP {
		// This only waits, so it does not excuse a cancellation.
		g.send(g.resolution(old, v1.Resolution_RESOLUTION_CANCEL))
	}
}

// amend adds a night, or changes the amount, or changes neither. A charge is added to, or refunded.
func (g traveller) amend(old *v1.Claim) {
	was := g.wishes[string(old.Request)]
	w := g.wishFor(was.vendor, was.slot)
	w.how, w.base = v1.Succession_SUCCESSION_AMEND, old.Token
	switch {
	case was.vendor == g.bank:
		w.change = cmp.Or(w.amount-old.Amount, 1)
		w.amount = old.Amount + w.change
	case g.chance(0.25):
		w.amount = old.Amount
	case w.slot.to != 0 && g.chance(0.5):
		w.slot.to++
	}
	g.obtain(w)
}

func (g traveller) claimOf(w *wish) *v1.ClaimRequest {
	r := &v1.ClaimRequest{
		Attempt: g.attempt, ClaimId: g.unique("c"), Provider: w.vendor.settings.Name, Request: []byte(w.request),
		Intent: &v1.Intent{Kind: w.slot.kind, Subject: w.slot.subject}, Amount: w.amount, Budget: budgetName,
		Needs: w.needs, CancelOnLoss: w.cancelOnLoss, WaitMs: pick[uint32](g.dice, 0, 300, 1000),
		Terms: &v1.Terms{Purpose: w.purpose(), Currency: "usd"}, InLoop: g.loops(),
	}
	g.noteIfInLoop(r, w.slot)
	if w.slot.to != 0 {
		r.Intent.Span = &v1.Span{From: w.slot.from, To: w.slot.to}
	}
	if w.change != 0 {
		r.Amount, r.Terms.Key, r.Terms.Of = max(w.change, -w.change), w.request, w.base
	} else if w.base != "" {
		r.Follows = &v1.Follows{Token: w.base, How: w.how}
	}
	if w.how == v1.Succession_SUCCESSION_REPLACE {
		g.seq++
		r.Follows.Seq = g.seq
		record := g.tour.token(w.base)
		record.cancelAsked, record.replacers = true, append(record.replacers, g.attempt)
	}
	return r
}

// obtain reports whether it has committed a new effect.
func (g traveller) obtain(w *wish) bool {
	for range 2 {
		result := g.send(g.claimOf(w))
		if grant := result.GetClaim(); grant.GetGranted() {
			return g.call(grant)
		}
		if reasonOf(result) != v1.Reason_REASON_UNRESOLVED {
			break
		}
		g.resolve(result.GetError().Refusal.Claims[0])
	}
	return false
}

// bookTogether claims seats that nobody else wants, around a room that others do.
func (g traveller) bookTogether() {
	seat := func() *wish { return g.wishFor(g.inn, slot{kind: tourKind, subject: g.unique("seat")}) }
	members := []*wish{seat(), g.room(), seat()}
	request := &v1.ClaimAllRequest{WaitMs: pick[uint32](g.dice, 0, 300)}
	for _, w := range members {
		w.grouped = true
		request.Claims = append(request.Claims, g.claimOf(w))
	}
	granted := g.send(request).GetClaimAll()
	if state := g.send(&v1.GetTaskRequest{Task: g.task}).GetGetTask(); state != nil {
		g.tour.judgeGroup(members, granted, state.Open)
	}
	for _, grant := range granted.GetClaims() {
		if grant.Granted {
			g.call(grant)
		}
	}
}

// call reports whether the effect was committed.
func (g traveller) call(grant *v1.ClaimResponse) bool {
	if !g.stumble(1) {
		return false
	}
	token, w := grant.Claim.Token, g.wishes[string(grant.Claim.Request)]
	g.called = append(g.called, token)
	if w.change != 0 {
		g.tour.judgeFollowUp(w, grant.Claim)
	}
	travel := g.between(ms, 20*ms)
	if !g.healed && g.chance(0.1) {
		travel = g.between(callTimeout, time.Second)
	}
	// The call lives on, whatever becomes of the traveller.
	var answer *deal
	g.busy++
	g.after(travel, func() {
		answer = new(*w.vendor.sell(token, w))
		g.busy--
	})
	g.sleep(min(travel+ms, callTimeout))
	if answer == nil || answer.sale == nil {
		g.send(&v1.FailRequest{Attempt: g.attempt, Token: token, Declined: answer != nil})
		return false
	}
	if !g.healed && g.chance(0.12) {
		g.send(&v1.FailRequest{Attempt: g.attempt, Token: token})
		if g.chance(0.6) {
			return false
		}
	}
	result := g.send(&v1.CommitRequest{Attempt: g.attempt, Token: token, Receipt: answer.receipt(), Amount: answer.said(), Pending: answer.pending})
	if reasonOf(result) == v1.Reason_REASON_UNRESOLVED {
		g.count("tour: a swap waited for its confirmation")
		result = g.send(g.resolution(grant.Claim, v1.Resolution_RESOLUTION_ADOPT))
	}
	return result.GetCommit() != nil || result.GetResolve().GetClaim().GetCommitSeq() != 0
}

func (g traveller) resolution(c *v1.Claim, how v1.Resolution) *v1.ResolveRequest {
	g.seq++
	return &v1.ResolveRequest{
		Attempt: g.attempt, Token: c.Token, Seq: g.seq, WaitMs: pick[uint32](g.dice, 0, 300, 1000), Resolution: how, Rollback: g.rollsBack(how),
	}
}

func (g traveller) cancel(c *v1.Claim) {
	g.tour.token(c.Token).cancelAsked = true
	g.send(g.resolution(c, v1.Resolution_RESOLUTION_CANCEL))
}

// resolve gets a claim out of the way. It may be another step's.
func (g traveller) resolve(c *v1.Claim) {
	own := c.Step == g.step && c.Epoch == g.attempt.Epoch
	switch {
	case own && c.State == v1.ClaimState_CLAIM_STATE_CLAIMED && !slices.Contains(g.called, c.Token):
		g.send(&v1.FailRequest{Attempt: g.attempt, Token: c.Token, Declined: true})
	case c.State != v1.ClaimState_CLAIM_STATE_CANCELLING && g.chance(0.2):
		g.cancel(c)
	default:
		g.send(g.resolution(c, v1.Resolution_RESOLUTION_ADOPT))
	}
}

// refound deals with a charge whose base this step has ended.
func (g traveller) refound(c *v1.Claim) {
	switch _, bookings := g.standing(); {
	case g.chance(0.3):
		g.amend(c)
	case len(bookings) == 0 || g.chance(0.4):
		g.cancel(c)
	default:
		base := pick(g.dice, bookings...).Token
		keep := g.resolution(c, v1.Resolution_RESOLUTION_ADOPT)
		keep.Rebase = &v1.Rebase{Needs: []*v1.Need{{Token: base}}}
		record := g.tour.token(c.Token)
		record.bases = append(record.bases, []string{base})
		if g.send(keep).GetResolve() != nil {
			g.count("tour: a charge kept on a new base")
		}
	}
}

func (g traveller) finish() {
	for !g.gone {
		result := g.send(&v1.FinishRequest{Attempt: g.attempt, Result: []byte(g.name)})
		if result.GetFinish() != nil {
			g.done, g.gone = true, true
		}
		for _, c := range result.GetError().GetRefusal().GetClaims() {
			switch reasonOf(result) {
			case v1.Reason_REASON_UNFOUNDED:
				g.refound(c)
			case v1.Reason_REASON_UNMET:
				g.cancel(c) // It gives up the replacement that an earlier attempt began.
			default:
				g.resolve(c)
			}
		}
		if !g.gone {
			g.sleep(g.around(50 * ms))
		}
	}
}
