package model

import (
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// The calls that the traffic's agents make. They draw on few slots and requests, so that they often meet.

func (g *traffic) room() *v1.Intent {
	span := oneOf(g, [2]int64{1, 3}, [2]int64{1, 3}, [2]int64{2, 4}, [2]int64{3, 5})
	return &v1.Intent{Kind: oneOf(g, "room", "room", "room", "seat"), Subject: oneOf(g, "ann", "ann", "bo"), Span: &v1.Span{From: span[0], To: span[1]}}
}

func (g *traffic) newClaim(a *agent, intent *v1.Intent) *v1.ClaimRequest {
	seq := g.next()
	return &v1.ClaimRequest{
		Terms:   g.terms(),
		Attempt: a.attempt, ClaimId: fmt.Sprint(seq), Seq: seq, Seen: a.seen, Intent: intent, Provider: "p", Budget: "card", WaitMs: 1,
		Request: []byte(oneOf(g, "x", "x", "y")), Amount: oneOf[int64](g, 10, 10, 20), IfDiffers: v1.IfDiffers(g.rng.IntN(6)), Strict: g.chance(20),
	}
}

// terms are what level 7 asks for. The model knows no rules of payments, so its "charge" is a booking that needs others.
func (g *traffic) terms() *v1.Terms {
	if g.model.level < wire.StatedLevel {
		return nil
	}
	return &v1.Terms{Purpose: v1.Purpose_PURPOSE_BOOK, Currency: "usd"}
}

func (g *traffic) book() {
	a := g.agent()
	g.call(a, g.newClaim(a, g.room()))
}

func (g *traffic) needs() []*v1.Need {
	if c := g.pick(stands); c != nil && c.intent().Kind != "charge" && g.chance(25) {
		return []*v1.Need{{Token: g.model.token(c)}}
	}
	return []*v1.Need{{Intent: &v1.Intent{Kind: "room", Subject: oneOf(g, "", "ann")}}}
}

func (g *traffic) pay() {
	a := g.agent()
	r := g.newClaim(a, &v1.Intent{Kind: "charge", Subject: oneOf(g, "card", "card", "deposit")})
	r.Needs = g.needs()
	switch g.rng.IntN(8) {
	case 0:
		r.Amount = 0 // The tool works it out.
	case 1, 2:
		g.price(r)
	}
	g.call(a, r)
}

// price takes a claim's amount from its needs, and may let a change slip in before it is sent.
func (g *traffic) price(r *v1.ClaimRequest) {
	bases, met := g.model.meetNeeds(r.Needs, nil)
	if !met {
		return
	}
	r.Amount = 0
	for _, b := range bases {
		r.PricedOn = append(r.PricedOn, &v1.Priced{Token: g.model.token(b), Amount: b.amount})
		r.Amount += b.amount
	}
	if g.chance(40) {
		g.change()
	}
}

func (g *traffic) changeOf(a *agent, base *claim) *v1.ClaimRequest {
	r := g.newClaim(a, base.intent().CloneVT())
	r.Follows = &v1.Follows{Token: g.model.token(base), How: oneOf(g, replace, swap, amend), Seq: r.Seq}
	if r.Terms != nil && r.Follows.How == amend {
		r.Terms.Purpose = v1.Purpose_PURPOSE_UNSPECIFIED
	}
	if r.Intent.Kind != "charge" && g.chance(50) {
		r.Intent.Span = g.room().Span
	}
	if r.Intent.Kind == "charge" && (r.Follows.How != amend || g.chance(50)) {
		r.Needs = base.needs
	}
	return r
}

func (g *traffic) change() {
	a := g.agent()
	base, before := g.pick(stands), len(a.calls)
	if base == nil {
		return
	}
	g.call(a, g.changeOf(a, base))
	if len(a.calls) > before && a.calls[before].End == callFailed && g.chance(30) {
		// The model falls back on the old effect, and tries to finish.
		fallback := &v1.CallOutcome{End: oneOf(g, callObtained, callKept), Token: g.model.token(base)}
		g.hear(a, g.ask(&v1.FinishRequest{Attempt: a.attempt, Seen: a.seen, Calls: []*v1.CallOutcome{a.calls[before], fallback}}))
	}
}

// claimAgain makes a call that was made before, mostly by the same step, as a retry does.
func (g *traffic) claimAgain() {
	a := g.agent()
	anyStep := g.chance(25)
	var earlier []*v1.ClaimRequest
	for _, request := range g.sent {
		if r, ok := request.(*v1.ClaimRequest); ok && (anyStep || r.Attempt.Step == a.attempt.Step) {
			earlier = append(earlier, r)
		}
	}
	if earlier == nil {
		return
	}
	r := oneOf(g, earlier...).CloneVT()
	r.Attempt, r.Seen, r.Seq, r.PricedOn = a.attempt, a.seen, g.next(), nil
	r.ClaimId = fmt.Sprint(r.Seq)
	if r.Follows != nil {
		r.Follows.Seq = r.Seq
	}
	g.call(a, r)
}

// call claims, waits for a base to be cancelled, and makes the call if it is granted.
func (g *traffic) call(a *agent, r *v1.ClaimRequest) {
	result := g.hear(a, g.ask(r))
	if result.GetError().GetRefusal().GetCancelled() != nil && g.finishCancels(a) && g.chance(85) {
		result = g.hear(a, g.ask(r))
	}
	failure := &v1.CallOutcome{End: callFailed, Intent: r.Intent, Token: r.Follows.GetToken()}
	for _, c := range result.GetError().GetRefusal().GetClaims() {
		failure.InTheWay = append(failure.InTheWay, c.Token)
	}
	reply := result.GetClaim()
	if reply == nil || reply.Differs || reply.Granted && !g.execute(a, reply.Claim) {
		a.calls = append(a.calls, failure)
	} else if a.calls != nil {
		a.calls = append(a.calls, &v1.CallOutcome{End: callObtained, Token: reply.Claim.Token})
	}
}

// finishCancels mostly has the provider answer the cancellations that an agent waits for.
func (g *traffic) finishCancels(a *agent) bool {
	if g.chance(15) {
		return false
	}
	for _, c := range g.model.where(func(c *claim) bool { return c.in(cancelling) && c.concerns(g.model.steps[a.attempt.Step]) }) {
		g.answerFor(c)
	}
	return true
}

// execute makes a granted call, and reports whether it succeeded.
func (g *traffic) execute(a *agent, c *v1.Claim) bool {
	commit := &v1.CommitRequest{Attempt: a.attempt, Token: c.Token, Receipt: []byte("r"), Finish: g.chance(8), Seen: a.seen}
	if c.AmountUnknown && g.chance(60) {
		g.ask(&v1.MarkRequest{Attempt: a.attempt, Token: c.Token, Amount: new(int64(25)), Seq: 1})
	}
	if !g.chance(g.mishap) && (!c.AmountUnknown || g.chance(50)) {
		result := g.ask(commit)
		g.finishCancels(a)
		return result.GetError() == nil
	}
	switch g.rng.IntN(6) {
	case 0:
		g.ask(&v1.FailRequest{Attempt: a.attempt, Token: c.Token, Declined: true})
	case 1:
		g.ask(&v1.FailRequest{Attempt: a.attempt, Token: c.Token})
	case 2:
		commit.Pending = true
		g.ask(commit)
	case 3:
		g.ask(&v1.MarkRequest{Attempt: a.attempt, Token: c.Token})
		fallthrough
	default:
		g.sent = append(g.sent, commit) // It may still arrive.
		if g.chance(60) {
			g.die()
		}
	}
	return false
}

func (g *traffic) resolveRequest(a *agent, c *claim, how v1.Resolution) *v1.ResolveRequest {
	return &v1.ResolveRequest{Attempt: a.attempt, Token: g.model.token(c), Resolution: how, Seq: g.next(), Seen: a.seen, WaitMs: 1}
}

func (g *traffic) cancel() {
	a := g.agent()
	c := g.pick(func(c *claim) bool { return stands(c) || c.in(compensated) })
	if c == nil {
		return
	}
	g.hear(a, g.ask(g.resolveRequest(a, c, v1.Resolution_RESOLUTION_CANCEL)))
	g.finishCancels(a)
	if c.holds() {
		a.calls = append(a.calls, &v1.CallOutcome{End: cancelFailed, Token: g.model.token(c)})
	}
}

func (g *traffic) adopt() {
	a := g.agent()
	c := g.pick(func(c *claim) bool {
		return c.in(found) || stands(c) && (c.by.step.name == a.attempt.Step || g.model.unfounded(c))
	})
	if c == nil {
		return
	}
	r := g.resolveRequest(a, c, v1.Resolution_RESOLUTION_ADOPT)
	r.Provisional = g.chance(25)
	if c.in(committed) && g.model.unfounded(c) && g.chance(50) {
		r.Provisional, r.Rebase = false, &v1.Rebase{Needs: g.needs()}
	}
	if g.ask(r).GetResolve() != nil && !r.Provisional && a.calls != nil {
		a.calls = append(a.calls, &v1.CallOutcome{End: callKept, Token: r.Token})
	}
}

func (g *traffic) group() {
	a := g.agent()
	r := &v1.ClaimAllRequest{WaitMs: 1}
	for range 3 {
		member := g.newClaim(a, g.room())
		member.IfDiffers, member.Strict = oneOf(g, refuseIfDiffers, keepIfDiffers, clientDecides), g.chance(50)
		if g.chance(20) {
			member.Intent, member.Needs = &v1.Intent{Kind: "fee"}, []*v1.Need{{Intent: &v1.Intent{Kind: member.Intent.Kind}}}
		}
		if !slices.ContainsFunc(r.Claims, func(o *v1.ClaimRequest) bool { return overlap(o.Intent, member.Intent) }) {
			r.Claims = append(r.Claims, member)
		}
	}
	for _, reply := range g.hear(a, g.ask(r)).GetClaimAll().GetClaims() {
		if reply.Granted {
			g.execute(a, reply.Claim)
		}
	}
}

// turn asks about two calls. They concern different subjects, or are a cancel and then a booking.
func (g *traffic) turn() {
	a := g.agent()
	if g.model.where(func(c *claim) bool { return c.makesRoom }) != nil {
		return // The ledger's dry run keeps that share even after the turn would have used it, which the model does not predict.
	}
	first, second := &v1.TurnCall{Claim: g.newClaim(a, g.room())}, &v1.TurnCall{Claim: g.newClaim(a, g.room())}
	first.Claim.Strict, second.Claim.Strict = false, false
	if c := g.pick(stands); c != nil && c.in(committed) {
		first = oneOf(g, first, &v1.TurnCall{Cancel: g.model.token(c)}, &v1.TurnCall{Claim: g.changeOf(a, c)})
	}
	if first.Claim != nil {
		first.Claim.Strict = false
		for sameSubject(first.Claim.Intent, second.Claim.Intent) {
			second.Claim.Intent = g.room()
		}
		if first.Claim.Needs != nil {
			second.Claim.Intent.Kind = "seat"
		}
	}
	g.hear(a, g.ask(&v1.CheckTurnRequest{Attempt: a.attempt, Seen: a.seen, WaitMs: 1, Calls: []*v1.TurnCall{first, second}}))
}
