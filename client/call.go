package client

import (
	"context"
	"errors"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

// call makes the one send that a grant allows, and sees the claim to its end.
func (a *Attempt) call(f *flight, e *Effect, granted *v1.ClaimResponse) (*Claim, error) {
	ctx, token := f.ctx, granted.Claim.Token
	if err := a.checkLease(ctx); err != nil {
		if !a.over.Load() { // Otherwise the ledger would ignore it.
			_ = a.fail(ctx, token, true)
		}
		return nil, err
	}
	grant := &Grant{Fence: granted.Claim.Fence, attempt: a, ctx: ctx, token: token}
	grant.needed = granted.NeedsToken || a.client.needsToken(e.Provider)
	if grant.needed {
		a.client.unread.add(grant)
	}
	reported := false
	defer func() {
		if !reported { // The caller's code panicked, or the commit was bad input.
			a.loose.Store(true)
			_ = a.fail(ctx, token, grant.sealIfUnused())
		}
	}()
	receipt, callErr := e.Call(ctx, grant)
	if callErr != nil {
		reported = true
		return a.callFailed(f, grant, callErr)
	}
	grant.leaveUnread(tokenRead) // The provider has acted, with the token or without.
	claim, err := a.commit(ctx, e, &v1.CommitRequest{Attempt: a.ref, Token: token, Receipt: receipt, Amount: grant.charged})
	reported = !errors.Is(err, ErrInvalid)
	return claim, err
}

// callFailed reports a Call's error, and waits for the check unless it is known that nothing happened.
func (a *Attempt) callFailed(f *flight, grant *Grant, callErr error) (*Claim, error) {
	refusal, refused := errors.AsType[*declined](callErr)
	if refused {
		callErr = refusal.error
		grant.seal()
	}
	unsent := !refused && grant.sealIfUnused()
	err := a.fail(f.ctx, grant.token, refused || unsent)
	a.called(f)
	switch {
	case unsent && err != nil:
		return nil, fmt.Errorf("%w (the call was not sent: %w)", err, callErr)
	case unsent:
		return nil, callErr
	case err == nil && !refused:
		w := newWait(f.ctx, &a.step)
		var claim *Claim
		claim, err = a.resolve(f.ctx, &w, grant.token, keepIt)
		if claim.GetState() == committed {
			return claim, nil
		}
	}
	if err != nil {
		// The call's error is text here: it must not make the ledger's look like another.
		return nil, fmt.Errorf("%w (the call failed: %s)", err, callErr.Error())
	}
	return nil, fmt.Errorf("%w: %w", ErrNotPerformed, callErr)
}

// commit is sent even by an attempt that knows it is fenced: the receipt saves a check.
func (a *Attempt) commit(ctx context.Context, e *Effect, req *v1.CommitRequest) (*Claim, error) {
	if e.Finish != nil && len(a.step.Requires) == 0 && a.lastWord() {
		// An oversized result must not cost the commit; Finish will refuse it.
		if result := e.Finish(req.Receipt); len(result) <= maxPayload {
			req.Finish, req.Result = true, result
			a.finishing.Add(1)
			defer a.finishing.Add(-1)
		}
	}
	res, err := a.report(ctx, &v1.Op{Request: &v1.Op_Commit{Commit: req}})
	if res.GetCommit().GetFinished() {
		a.markFinished(req.Result)
	}
	return res.GetCommit().GetClaim(), err
}

// lastWord reports whether finishing now would cut off none of the attempt's other work.
func (a *Attempt) lastWord() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.flights) == 1 && len(a.journal.notes) == 0 && !a.closing
}
