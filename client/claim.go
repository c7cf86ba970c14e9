package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strconv"

	v1 "intentledger/api/intentledger/v1"
)

// An order is what one request claims: an effect, or all those of a batch.
type order struct {
	effects []*Effect
	grouped bool
}

// claim returns, for each effect, a grant that f has taken or the committed effect in its place.
func (a *Attempt) claim(f *flight, o order, follows *v1.Follows) ([]*v1.ClaimResponse, error) {
	ctx := f.ctx
	notesAlong := notesPerClaim
	if o.grouped {
		notesAlong = 0 // Any member may be the only one granted, and each would have to carry them.
	}
	if err := a.sendNotes(ctx, notesAlong, maxPayload); err != nil {
		return nil, err
	}
	for _, e := range o.effects {
		a.takeUp(func(r replacement) bool { return overlap(r.intent, e.Intent) })
	}
	if follows.GetHow() == replacing {
		if err := a.journalReplacement(ctx, follows.Token, o.effects[0].Intent); err != nil {
			return nil, err
		}
	}
	w := newWait(ctx, &a.step)
	// The id outlives refusals, so that a late copy of a refused request is a mere repeat.
	// The notes stay with it, since any copy may be the one that is granted.
	id, notes, disowned := rand.Text(), a.unsentNotes(), a.disownedCount()
	// What is in the way may be this attempt's own, which no wait would clear.
	look := a.loose.Load()
	for {
		if n := a.disownedCount(); n != disowned { // The id's grant may be among them.
			id, disowned = rand.Text(), n
		}
		var waitMs uint32
		if !look {
			waitMs = w.next()
		}
		op := a.claimOp(ctx, o, follows, id, notes, waitMs)
		answers, err := a.sendClaim(ctx, op)
		if err == nil {
			if slices.ContainsFunc(answers, (*v1.ClaimResponse).GetGranted) {
				a.journaled(notes...)
			}
			if a.take(f, answers) {
				return answers, nil
			}
			look = look || o.grouped // The group's other grants are now in the way.
			continue
		}
		if cut, ok := errors.AsType[*interrupted](err); ok && cut.sent {
			a.withdraw(ctx, op, notes)
		}
		refusal := refusalOf(err)
		if refusal == nil {
			return nil, err
		}
		a.loose.Store(true)
		if !errors.Is(err, ErrUnresolved) && !errors.Is(err, ErrConflict) && !errors.Is(err, ErrUnmet) {
			return nil, err
		}
		moved, err := a.clear(ctx, &w, refusal.Claims, false)
		switch {
		case err != nil:
			return nil, err
		case moved || a.disownedCount() != disowned:
			look = true
		case !passing(refusal):
			return nil, refusal
		case look:
			look = false
		case !w.again(ctx, a.client.core):
			return nil, w.verdict(refusal)
		}
	}
}

func (a *Attempt) claimOp(ctx context.Context, o order, follows *v1.Follows, id string, notes []*v1.Decision, waitMs uint32) *v1.Op {
	if !o.grouped {
		req := a.claimRequest(ctx, id, o.effects[0], notes)
		req.Follows, req.WaitMs = follows.CloneVT(), waitMs
		return &v1.Op{Request: &v1.Op_Claim{Claim: req}}
	}
	all := &v1.ClaimAllRequest{WaitMs: waitMs}
	for i, e := range o.effects {
		all.Claims = append(all.Claims, a.claimRequest(ctx, id+"-"+strconv.Itoa(i), e, notes))
	}
	return &v1.Op{Request: &v1.Op_ClaimAll{ClaimAll: all}}
}

func (a *Attempt) claimRequest(ctx context.Context, id string, e *Effect, notes []*v1.Decision) *v1.ClaimRequest {
	return &v1.ClaimRequest{
		Attempt: a.ref, ClaimId: id, Intent: e.Intent, Provider: e.Provider, Request: e.Request,
		Budget: e.Budget, Amount: e.Amount, Strict: true, WorkerTimeMs: a.client.wallClock().UnixMilli(),
		Decisions: notes, Needs: e.Needs, CancelOnLoss: e.CancelOnLoss, TraceId: traceID(ctx),
	}
}

// sendClaim sends a Claim or a ClaimAll once.
func (a *Attempt) sendClaim(ctx context.Context, op *v1.Op) ([]*v1.ClaimResponse, error) {
	send := a.do
	if op.GetClaim().GetFollows().GetHow() == replacing {
		send = a.sendReplacement
	}
	res, err := send(ctx, op)
	return claimAnswers(res), err
}

func claimAnswers(res *v1.Result) []*v1.ClaimResponse {
	if one := res.GetClaim(); one != nil {
		return []*v1.ClaimResponse{one}
	}
	return res.GetClaimAll().GetClaims()
}

// passing reports whether waiting may lift a refusal of a claim. A slot that is still
// being booked may come free, and an effect that it needs may yet stand.
func passing(e *Error) bool {
	lasting := func(c *Claim) bool { return c.State != claimed }
	if e.Reason == v1.Reason_REASON_UNMET {
		lasting = func(c *Claim) bool {
			return !slices.Contains([]v1.ClaimState{claimed, inDoubt, found, committed}, c.State)
		}
	}
	return e.Reason == v1.Reason_REASON_UNRESOLVED || len(e.Claims) > 0 && !slices.ContainsFunc(e.Claims, lasting)
}

// withdraw makes sure that a Claim whose caller stopped waiting holds no slot. The only
// way to learn its token is to repeat it. If that fails, clear declines the grant later.
func (a *Attempt) withdraw(ctx context.Context, op *v1.Op, notes []*v1.Decision) {
	a.loose.Store(true)
	if a.over.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
	defer cancel()
	repeat := op.CloneVT()
	*waitMsOf(repeat) = 0
	if follows := repeat.GetClaim().GetFollows(); follows.GetHow() == replacing {
		a.lookAt(ctx, follows.Token) // Its higher seq keeps the repeat from starting the cancellation.
	}
	res, _ := a.do(ctx, repeat)
	for _, answer := range claimAnswers(res) {
		if token := answer.GetClaim().GetToken(); answer.Granted && a.disown(token) {
			a.journaled(notes...)
			_, _ = a.do(ctx, a.failOp(token, true))
		}
	}
}

func (a *Attempt) failOp(token string, declined bool) *v1.Op {
	return &v1.Op{Request: &v1.Op_Fail{Fail: &v1.FailRequest{Attempt: a.ref, Token: token, Declined: declined}}}
}

func (a *Attempt) fail(ctx context.Context, token string, declined bool) (*Claim, error) {
	res, err := a.report(ctx, a.failOp(token, declined))
	return res.GetFail().GetClaim(), err
}
