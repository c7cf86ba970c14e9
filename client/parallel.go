package client

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// placeKey gives the context of a guard or a tool the place of its call.
type placeKey struct{ attempt *Attempt }

var errStillAhead = &Error{
	Code: connect.CodeFailedPrecondition, Reason: v1.Reason_REASON_DRIFT,
	Message: "DRIFT: a parallel call must go first, and has outlasted the step's patience",
	details: &v1.Refusal{Advice: "Not done: another action must go first, and is still under way or awaits its approval. Ask again once that has its answer."},
}

// takePlace puts f's call in the attempt's line, until leavePlace.
func (a *Attempt) takePlace(f *flight, effects ...*Effect) *place {
	p := new(place)
	if a.standIn == nil { // Observe-only mode holds back no call for another.
		p.effects = effects
	}
	p.parent, _ = f.ctx.Value(placeKey{a}).(*place)
	f.ctx = context.WithValue(f.ctx, placeKey{a}, p)
	a.mu.Lock()
	defer a.mu.Unlock()
	p.bearing = a.bearingOf(effects)
	a.tokens.line.join(p)
	return p
}

// bearingOf needs a.mu.
func (a *Attempt) bearingOf(effects []*Effect) (most bearing) {
	for _, in := range a.tokens.inherited {
		if in.accounted || in.succeeded || in.settled && !in.stands() {
			continue
		}
		if len(effects) == 0 {
			return sameSlot
		}
		for _, e := range effects {
			if mayOverlap(e.Intent, in.claim.Intent) || e.follows().GetToken() == in.claim.Token {
				return sameSlot
			} else if strings.EqualFold(e.Intent.GetKind(), in.claim.Intent.GetKind()) {
				most = sameKind
			}
		}
	}
	return most
}

// answered lets the calls go that were waiting only for the ledger's answer to p.
func (a *Attempt) answered(p *place) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p.bearing = unrelated
	a.tokens.line.wake()
}

func (a *Attempt) leavePlace(p *place) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokens.line.leave(p)
}

// awaitLine waits for as long as blocked says, within the step's patience: a guard or a tool may itself be waiting for this call.
func (a *Attempt) awaitLine(ctx context.Context, p *place, blocked func(*line) bool) error {
	next := func() <-chan struct{} {
		a.mu.Lock()
		defer a.mu.Unlock()
		if ctx.Err() == nil && blocked(&a.tokens.line) {
			return a.tokens.line.await(p)
		}
		p.waiting = false
		return nil
	}
	moved := next()
	if moved == nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, a.step.Patience, errStillAhead)
	defer cancel()
	for ; moved != nil; moved = next() {
		_ = waitFor(ctx, moved)
	}
	return context.Cause(ctx)
}

// awaitTurn returns once no other call must go before p.
func (a *Attempt) awaitTurn(ctx context.Context, p *place) error {
	return a.awaitLine(ctx, p, func(l *line) bool { return l.isBehind(p) })
}

// claimAmongOthers asks again after a DRIFT, if another call of the attempt may have accounted for what was owed.
func (a *Attempt) claimAmongOthers(f *flight, p *place, o order) ([]*v1.ClaimResponse, error) {
	for {
		before := a.callsEnded()
		answers, err := a.claim(f, o)
		if err == nil {
			a.answered(p)
		}
		if !errors.Is(err, ErrDrift) {
			return answers, err
		}
		_ = a.awaitLine(f.ctx, p, func(l *line) bool { return l.ended == before && l.hasOtherUnderWay(p) })
		if a.callsEnded() == before {
			return nil, err
		}
	}
}

func (a *Attempt) callsEnded() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tokens.line.ended
}
