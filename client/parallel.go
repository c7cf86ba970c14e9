package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// inGuard gives a guard's context its place. Its own calls cannot wait for that place, so they share its position.
type inGuard struct{ attempt *Attempt }

// gatherTime is how long a claim waits for calls that were started along with it to show up.
const gatherTime = 50 * time.Millisecond

// takePlace holds up later calls until leavePlace.
func (a *Attempt) takePlace(f *flight, at position, effects ...*Effect) *place {
	p := &place{position: at}
	if a.standIn == nil { // Observe-only mode holds back no call for another.
		p.effects = effects
	}
	p.guard, _ = f.ctx.Value(inGuard{a}).(*place)
	a.reorder(func() { a.tokens.line.join(p) })
	return p
}

func (a *Attempt) leavePlace(p *place) { a.reorder(func() { a.tokens.line.leave(p) }) }

// answered ends p's place, unless its base still stands during its call. Calls that need that go on waiting.
func (a *Attempt) answered(p *place, answer *v1.ClaimResponse) {
	if how := answer.GetClaim().GetFollows().GetHow(); answer.GetGranted() && (how == swapping || how == amending) {
		a.reorder(func() { p.position, p.calling = position{}, true })
	} else {
		a.leavePlace(p)
	}
}

// reorder makes a change to the line or to a place in it, and has the waiting calls look again.
func (a *Attempt) reorder(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	if a.tokens.reordered != nil {
		close(a.tokens.reordered)
		a.tokens.reordered = nil
	}
}

// inOrder runs the order's guard, and returns once it is the order's turn to claim. The place is ranked
// before the guard runs, so that a slow one lets no later call overtake it.
func (a *Attempt) inOrder(f *flight, p *place, o order) error {
	var at position
	if a.owesAny() {
		a.reorder(func() { p.position = position{rank: accounting} }) // Until its rank is known, it holds up all others.
		at = a.positionOf(f, o.effects)
	}
	a.reorder(func() {
		if g := p.guard; g != nil && g.rank != grantable && g.rank != unranked && at.rank > accounting {
			g.lends = true
			at = position{rank: max(g.rank, lent), kinds: g.kinds}
		}
		p.position, p.inGuard = at, o.before != nil
	})
	if o.before != nil {
		if err := approve(context.WithValue(f.ctx, inGuard{a}, p), o.before); err != nil {
			return err
		}
		a.reorder(func() { p.inGuard = false })
	}
	if at.rank > accounting {
		if err := a.client.sleep(f.ctx, gatherTime); err != nil {
			return err
		}
	}
	return a.awaitPlacesBefore(f.ctx, p)
}

func (a *Attempt) awaitPlacesBefore(ctx context.Context, p *place) error {
	reordered, callerAhead := a.lookAhead(p)
	if reordered == nil {
		return nil
	}
	// A guard or a tool may itself be waiting for this call.
	patient, cancel := context.WithTimeoutCause(ctx, max(a.step.Patience, gatherTime), errStillAhead)
	defer cancel()
	for ; reordered != nil; reordered, callerAhead = a.lookAhead(p) {
		limit := ctx
		if callerAhead {
			limit = patient
		}
		if err := waitFor(limit, reordered); err != nil {
			return err
		}
	}
	return nil
}

// lookAhead returns no channel if it is p's turn. callerAhead says that a call ahead is in its guard or its tool.
func (a *Attempt) lookAhead(p *place) (reordered <-chan struct{}, callerAhead bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	ahead := a.tokens.line.ahead(p)
	if len(ahead) == 0 {
		return nil, false
	}
	if a.tokens.reordered == nil {
		a.tokens.reordered = make(chan struct{})
	}
	return a.tokens.reordered, slices.ContainsFunc(ahead, func(other *place) bool { return other.inGuard || other.calling })
}

var errStillAhead = &Error{
	Code: connect.CodeFailedPrecondition, Reason: v1.Reason_REASON_DRIFT,
	Message: "DRIFT: a parallel call must go first, and has outlasted the step's patience",
	details: &v1.Refusal{Advice: "Not done: another action must go first, and is still under way or awaits its approval. Ask again once that has its answer."},
}

// positionOf ranks a batch as its first effect in the order, unless it is mixed.
func (a *Attempt) positionOf(f *flight, effects []*Effect) position {
	at, mayPay := position{rank: grantable}, false
	for _, e := range effects {
		own := a.rankOf(f, e)
		at.kinds, at.rank = append(at.kinds, strings.ToLower(e.Intent.GetKind())), min(at.rank, own)
		mayPay = mayPay || own != accounting && len(e.Needs) > 0
	}
	if at.rank == accounting && mayPay {
		at.rank = mixed
	}
	return at
}

// owesSlot reports whether an effect that is owed has exactly this intent, but for case.
func (a *Attempt) owesSlot(intent *Intent) bool {
	return len(a.inheritedWhere(func(in *inheritance) bool {
		own := in.claim.Intent
		return in.owed() && strings.EqualFold(own.GetKind(), intent.GetKind()) &&
			strings.EqualFold(own.GetSubject(), intent.GetSubject()) && own.GetSpan().EqualVT(intent.GetSpan())
	})) > 0
}

// rankOf asks the ledger, which alone compares intents. That refuses even a repeat while another effect is being cancelled.
func (a *Attempt) rankOf(f *flight, e *Effect) rank {
	ofChange := accounting
	if len(e.Needs) > 0 {
		ofChange = changing
	}
	if e.follows() != nil {
		return ofChange
	}
	switch answer, err := a.lookInSlot(f.ctx, f, e); {
	case err != nil && !a.owesSlot(e.Intent):
		return refusable
	case answer.GetGranted():
		return grantable
	case e.displaces():
		return ofChange
	}
	return accounting
}
