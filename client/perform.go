package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// maxPayload is the ledger's limit on a decision, request, receipt or result.
const maxPayload = 1 << 20

// Effect is a provider call to be made at most once for its intent.
type Effect struct {
	Intent   *Intent
	Provider string
	// Request is journaled before the call. It must be enough for the provider's Check to
	// look the call up or to repeat it.
	Request []byte
	Budget  string // Optional.
	Amount  int64  // In minor units.
	// IfDiffers says what to do if the slot already holds an effect with another
	// provider, request or amount.
	IfDiffers Policy
	// Call sends the request once, carrying the grant's token, and returns the provider's
	// receipt. Its context ends if the attempt is fenced. Any error or panic means that the
	// provider may have acted, unless the error comes from Declined.
	Call func(context.Context, *Grant) (receipt []byte, err error)
	// Finish marks the step's last effect, and gives the step's result. The commit then
	// also finishes the step if it can, which saves a write. If it cannot, or the effect
	// already existed, the step finishes in the usual way.
	Finish func(receipt []byte) (result []byte)
}

// Policy is what Perform does about an existing effect that differs from the one asked for.
type Policy int

const (
	// Refuse fails with ErrDiffers. It is the default.
	Refuse Policy = iota
	// Keep returns the existing effect.
	Keep
	// Replace cancels the existing effect, then makes the call.
	Replace
)

// Grant is the right to make one provider call.
type Grant struct {
	// Token goes with the call, as its idempotency key or reference.
	Token string
	// Fence grows with every claim in the task.
	Fence uint64

	charged *int64
}

// Charged records the actual amount, if it is not the one that was claimed.
func (g *Grant) Charged(amount int64) { g.charged = &amount }

// Performed is the committed effect in a slot.
type Performed struct {
	*Claim
	Existed bool // It was there already, and Call was not run.
	Differs bool // It is not what was asked for, and was kept because IfDiffers says so.
}

// Declined marks a Call's error as a definite refusal: no send under this token has acted
// or ever can. A timeout or a server error is never that.
func Declined(err error) error {
	if err == nil {
		err = errors.New("declined")
	}
	return &declined{err}
}

// declined is private, and never leaves Perform, so that one effect's refusal cannot
// pass through an enclosing Call and void another.
type declined struct{ error }

func (d *declined) Unwrap() error { return d.error }

// Perform claims the effect's slot, makes the call and commits its receipt. If the slot
// already holds a committed effect, there is no call.
//
// If the call fails unclearly, Perform waits for the provider's Check. It then returns the
// effect if it happened after all, and otherwise ErrNotPerformed, wrapping the call's error.
// After a refusal (an *Error) from before the call, nothing was sent. After any other
// error the effect may exist, and performing it again is still safe.
//
// Perform may outlast ctx by two seconds, to record how its claim ended.
func (a *Attempt) Perform(ctx context.Context, e Effect) (Performed, error) {
	if e.Call == nil {
		return Performed{}, invalidf("Effect.Call is nil")
	}
	f, err := a.enter(ctx)
	if err != nil {
		return Performed{}, err
	}
	defer a.leave(f)
	if err := a.adoptInherited(f.ctx); err != nil {
		return Performed{}, err
	}
	for {
		res, err := a.claim(f, &e)
		if err != nil {
			return Performed{}, err
		}
		if res.Granted {
			claim, err := a.call(f, &e, res.Claim)
			return Performed{Claim: claim}, err
		}
		held, err := a.existing(f.ctx, &e, res)
		if err != nil {
			return Performed{}, err
		}
		if held.State == committed {
			return Performed{Claim: held, Existed: true, Differs: res.Differs}, nil
		}
	}
}

// existing applies the caller's policy to the effect in the slot, and returns its claim
// as it then is.
func (a *Attempt) existing(ctx context.Context, e *Effect, res *v1.ClaimResponse) (*Claim, error) {
	w := newWait(ctx, &a.step)
	switch held := res.Claim; {
	case res.Differs && e.IfDiffers == Replace:
		return a.resolve(ctx, &w, held.Token, cancelIt)
	case res.Differs && e.IfDiffers != Keep:
		return nil, &Error{
			Code: connect.CodeFailedPrecondition, Claims: []*Claim{held}, also: ErrDiffers,
			Message: fmt.Sprintf("DIFFERS: %q is already committed at %q under token %s, with another provider, request or amount; keep or replace it",
				held.GetIntent().GetKind(), held.Provider, held.Token),
		}
	case a.mayBeCancelled(held.Token):
		// Only a Resolve with a higher seq disarms a late copy of the cancel.
		return a.resolve(ctx, &w, held.Token, keepIt)
	default:
		return held, nil
	}
}

// call makes the one send that a grant allows, and sees the claim to its end.
func (a *Attempt) call(f *flight, e *Effect, claim *Claim) (*Claim, error) {
	ctx, token := f.ctx, claim.Token
	if err := a.checkLease(ctx); err != nil {
		if !a.over.Load() { // Otherwise the ledger would ignore it.
			_ = a.fail(ctx, token, true)
		}
		return nil, err
	}
	reported := false
	defer func() {
		if !reported { // The caller's code panicked, or the commit was bad input.
			a.loose.Store(true)
			_ = a.fail(ctx, token, false)
		}
	}()
	grant := &Grant{Token: token, Fence: claim.Fence}
	receipt, callErr := e.Call(ctx, grant)
	if callErr == nil {
		claim, err := a.commit(ctx, e, &v1.CommitRequest{Attempt: a.ref, Token: token, Receipt: receipt, Amount: grant.charged})
		reported = !errors.Is(err, ErrInvalid)
		return claim, err
	}
	reported = true
	no, isDeclined := errors.AsType[*declined](callErr)
	if isDeclined {
		callErr = no.error
	}
	err := a.fail(ctx, token, isDeclined)
	a.called(f)
	if err == nil && !isDeclined {
		w := newWait(ctx, &a.step)
		if claim, err = a.resolve(ctx, &w, token, keepIt); claim.GetState() == committed {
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
	if e.Finish != nil && a.lastWord() {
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
