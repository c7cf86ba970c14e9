package client

import (
	"context"
	"crypto/rand"

	v1 "intentledger/api/intentledger/v1"
)

// Perform runs a step that is one call, and returns the step's result: the receipt, or what Effect.Finish
// makes of it. It is Run with work that only performs the effect, but a first attempt waits for the
// ledger only twice: it begins and claims in one write, and commits and finishes in another.
//
// If the step has finished with another effect than this one, the error is ErrDiffers, unless IfDiffers keeps that effect.
func (c *Client) Perform(ctx context.Context, s Step, e Effect) ([]byte, error) {
	if err := e.validate(); err != nil && len(s.Input) == 0 { // Nothing could tell it from a finished step's call.
		return nil, err
	}
	if e.Finish == nil {
		e.Finish = func(receipt []byte) []byte { return receipt }
	}
	return c.run(ctx, s, &e, func(ctx context.Context, a *Attempt) ([]byte, error) {
		done, err := a.Perform(ctx, e)
		if err != nil || a.isFinished() {
			return nil, err
		}
		return e.Finish(done.Receipt), nil
	})
}

// BeginWith is Begin for a caller that will perform an effect at once, with nothing to think about first. The
// Begin also claims it if it can, which saves that Perform a write. A claim that is not used is given back.
// As with Perform, a step that has finished with one other call is ErrDiffers.
func (c *Client) BeginWith(ctx context.Context, s Step, e Effect) (*Attempt, error) {
	return c.beginStep(ctx, s, &e)
}

// An earlyGrant came with the answer to a Begin, and no call has taken it yet.
type earlyGrant struct {
	request *v1.ClaimRequest
	answer  *v1.ClaimResponse
}

// earlyClaim returns the claim that may go with a step's Begin, or nil. A price must come before its claim. So must a guard.
// Such a claim is therefore only compared with the effect of a step that has finished. e may be nil.
func (c *core) earlyClaim(ctx context.Context, s *Step, e *Effect) (claim, compare *v1.ClaimRequest) {
	if e == nil || e.validate() != nil {
		return nil, nil
	}
	req := c.asking(s, e)
	c.stamp(ctx, req, rand.Text(), 1)
	if e.Price != nil {
		req.Dry = &v1.DryRun{NeedsOnly: true}
	}
	if e.Before != nil || e.Price != nil || len(e.After) > 0 { // An older node would ignore its order.
		return nil, req
	}
	return req, nil
}

// takeEarlyGrant returns the answer to an order, if the Begin has brought it. Any other order gives the grant back.
func (a *Attempt) takeEarlyGrant(f *flight, o order) []*v1.ClaimResponse {
	early := a.early.Swap(nil)
	if early == nil {
		return nil
	}
	sent, wanted := early.request, a.client.asking(&a.step, o.effects[0])
	a.client.stamp(f.ctx, wanted, sent.ClaimId, sent.Seq)
	wanted.WorkerTimeMs, wanted.TraceId = sent.WorkerTimeMs, sent.TraceId
	answers := []*v1.ClaimResponse{early.answer}
	if !o.grouped && len(a.unsentNotes()) == 0 && wanted.EqualVT(sent) && a.take(f, answers) {
		return answers
	}
	a.giveBack(f.ctx, early)
	return nil
}

// giveBack declines an early grant, which may be nil. Left to the attempt's end, it would fall in doubt.
func (a *Attempt) giveBack(ctx context.Context, early *earlyGrant) {
	if early != nil && a.disown(early.answer.Claim.Token) {
		a.decline(ctx, early.answer)
	}
}

// withdrawBegin makes sure that a Begin whose caller stopped waiting holds no slot. The only way to learn its token is to repeat it.
func (c *Client) withdrawBegin(ctx context.Context, unanswered *v1.BeginRequest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
	defer cancel()
	repeat := unanswered.CloneVT()
	repeat.Takeover, repeat.Reopen, repeat.WaitMs, repeat.LeaseMs = false, 0, 0, millis(grace) // It may be the first copy to land.
	res, _ := c.Do(ctx, &v1.Op{Request: &v1.Op_Begin{Begin: repeat}})
	if begun := res.GetBegin(); begun.GetClaim() != nil {
		decline := &v1.FailRequest{Attempt: begun.Attempt, Token: begun.Claim.Claim.Token, Declined: true}
		_, _ = c.Do(ctx, &v1.Op{Request: &v1.Op_Fail{Fail: decline}})
		_, _ = c.Do(ctx, &v1.Op{Request: &v1.Op_Release{Release: &v1.ReleaseRequest{Attempt: begun.Attempt}}})
	}
}
