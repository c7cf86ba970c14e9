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
	// Before, if set, runs before anything is claimed or cancelled. Perform returns its error as
	// it is. It is the place for approvals and other guards.
	Before func(context.Context) error
	// Call sends the request once, carrying the grant's token, and returns the provider's
	// receipt. Its context ends if the attempt is fenced. Any error or panic means that the
	// provider may have acted, unless the error comes from Declined, or the provider needs
	// the token and Call has not read it.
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
	// Replace cancels the existing effect, then makes the call. It cancels nothing unless the
	// ledger would grant the new claim. An error after the cancellation is a *NotReplaced.
	Replace
)

// Performed is the committed effect in a slot.
type Performed struct {
	*Claim
	Existed bool // It was there already, and Call was not run.
	Differs bool // It is not what was asked for, and was kept because IfDiffers says so.
}

// Declined marks a Call's error as a definite refusal: no send under this token has acted
// or ever can. A timeout or a server error is never that. Nor is a 429 or a 401, if the HTTP
// client may have sent the request twice, as net/http does: see package sendonce.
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
// At a provider that needs the token, an error from before ReadToken is returned as it is.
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
	if e.Before != nil {
		err := e.Before(f.ctx)
		if refusal, ok := errors.AsType[*declined](err); ok {
			err = fmt.Errorf("%w: %w", ErrNotPerformed, refusal.error)
		}
		if err != nil {
			return Performed{}, err
		}
	}
	return a.fill(f, &e)
}

// fill makes the effect, or returns the one that is in its slot.
func (a *Attempt) fill(f *flight, e *Effect) (done Performed, err error) {
	var cancelled *Claim
	defer func() {
		if err != nil && cancelled != nil {
			err = &NotReplaced{Cancelled: cancelled, Err: err}
		}
	}()
	endTurn, err := a.awaitTurn(f.ctx, e.Intent)
	defer endTurn()
	if err != nil {
		return Performed{}, err
	}
	for {
		res, err := a.claim(f, e)
		if err != nil {
			return Performed{}, err
		}
		if res.Granted {
			endTurn()
			claim, err := a.call(f, e, res)
			return Performed{Claim: claim}, err
		}
		held, err := a.existing(f.ctx, e, res)
		if err != nil {
			return Performed{}, err
		}
		if held.State == committed {
			return Performed{Claim: held, Existed: true, Differs: res.Differs}, nil
		}
		if res.Differs && e.IfDiffers == Replace {
			cancelled = held
		}
	}
}

// existing applies the caller's policy to the effect in the slot, and returns its claim
// as it then is.
func (a *Attempt) existing(ctx context.Context, e *Effect, res *v1.ClaimResponse) (*Claim, error) {
	w := newWait(ctx, &a.step)
	switch held := res.Claim; {
	case res.Differs && e.IfDiffers == Replace:
		if err := a.judgeReplacement(ctx, &w, e, held); err != nil {
			return nil, err
		}
		return a.resolve(ctx, &w, held.Token, cancelIt)
	case res.Differs && e.IfDiffers != Keep:
		return nil, &Error{
			Code: connect.CodeFailedPrecondition, Claims: []*Claim{held}, also: ErrDiffers,
			Message: fmt.Sprintf("DIFFERS: %q is already committed at %q under token %s, with another provider, request or amount; keep or replace it",
				held.GetIntent().GetKind(), held.Provider, held.Token),
		}
	case res.Differs && a.owes(held.Token):
		// A claim that differs does not account for an inherited effect.
		return a.resolve(ctx, &w, held.Token, keepIt)
	case a.mayBeCancelled(held.Token):
		// Only a Resolve with a higher seq disarms a late copy of the cancel.
		return a.resolve(ctx, &w, held.Token, keepIt)
	default:
		a.accountFor(held.Token)
		return held, nil
	}
}
