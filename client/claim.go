package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// claim returns a grant that f has taken, or the committed effect in exactly the slot.
func (a *Attempt) claim(f *flight, e *Effect) (*v1.ClaimResponse, error) {
	ctx := f.ctx
	if err := a.sendNotes(ctx, notesPerClaim, maxPayload); err != nil {
		return nil, err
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
		req := a.claimRequest(id, e)
		req.Decisions = notes
		if !look {
			req.WaitMs = w.next()
		}
		res, err := a.do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: req}})
		if err == nil {
			if !res.GetClaim().GetGranted() {
				return res.GetClaim(), nil
			}
			a.journaled(req.Decisions...)
			if a.take(f, res.GetClaim().GetClaim().GetToken()) {
				return res.GetClaim(), nil
			}
			continue
		}
		if cut, ok := errors.AsType[*interrupted](err); ok && cut.sent {
			a.withdraw(ctx, req)
		}
		refusal := refusalOf(err)
		if refusal == nil {
			return nil, err
		}
		a.loose.Store(true)
		if refusal.Reason != v1.Reason_REASON_UNRESOLVED && refusal.Reason != v1.Reason_REASON_CONFLICT {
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

func (a *Attempt) claimRequest(id string, e *Effect) *v1.ClaimRequest {
	return &v1.ClaimRequest{
		Attempt: a.ref, ClaimId: id, Intent: e.Intent, Provider: e.Provider, Request: e.Request,
		Budget: e.Budget, Amount: e.Amount, Strict: true, WorkerTimeMs: a.client.wallClock().UnixMilli(),
	}
}

// passing reports whether waiting may lift a refusal of a claim. A slot that is still
// being booked may come free.
func passing(e *Error) bool {
	return e.Reason == v1.Reason_REASON_UNRESOLVED ||
		len(e.Claims) > 0 && !slices.ContainsFunc(e.Claims, func(c *Claim) bool { return c.State != claimed })
}

// withdraw makes sure that a Claim whose caller stopped waiting holds no slot. The only
// way to learn its token is to repeat it. If that fails, clear declines the grant later.
func (a *Attempt) withdraw(ctx context.Context, req *v1.ClaimRequest) {
	a.loose.Store(true)
	if a.over.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
	defer cancel()
	repeat := req.CloneVT()
	repeat.WaitMs = 0
	res, _ := a.do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: repeat}})
	if token := res.GetClaim().GetClaim().GetToken(); res.GetClaim().GetGranted() && a.disown(token) {
		a.journaled(req.Decisions...)
		_, _ = a.do(ctx, a.failOp(token, true))
	}
}

func (a *Attempt) failOp(token string, declined bool) *v1.Op {
	return &v1.Op{Request: &v1.Op_Fail{Fail: &v1.FailRequest{Attempt: a.ref, Token: token, Declined: declined}}}
}

func (a *Attempt) fail(ctx context.Context, token string, declined bool) error {
	_, err := a.report(ctx, a.failOp(token, declined))
	return err
}
