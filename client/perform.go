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
	// provider, request or amount, or one that is unfounded.
	IfDiffers Policy
	// Needs are the effects that this one is for, as a charge is for its bookings. It is ErrUnmet
	// unless each stands and is final; one that is under way or pending is waited for. If one goes
	// later, this effect is unfounded, and the step that ended it cannot finish until it has dealt with that.
	Needs []*Need
	// CancelOnLoss has the effect cancelled unasked once it is unfounded.
	CancelOnLoss bool
	// Replaces is the token of an effect, in any slot, that this one takes the place of. That is
	// cancelled first, or last if IfDiffers is Swap. An effect is replaced only once.
	Replaces string
	// Amends is the token of an effect that the call changes in place. Amount is then the new total,
	// and Provider, Budget and the kind must be the old effect's. With no Needs it keeps the old one's.
	Amends string
	// AgainstLatest compares the call only with the effect as it now stands. Otherwise a retry that
	// repeats a call of its step is handed what that call made, even if the step has since amended it.
	AgainstLatest bool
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

// Need names the effects that another is for. NeedToken and NeedIntent make one.
type Need = v1.Need

// NeedToken names one effect.
func NeedToken(token string) *Need { return &Need{Token: token} }

// NeedIntent names all the effects that overlap an intent. There must be at least one.
func NeedIntent(intent *Intent) *Need { return &Need{Intent: intent} }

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
	// Swap makes the call, then cancels the existing effect, which stays if the call fails. Both
	// amounts must fit the budget meanwhile. An error after the commit is a *NotSwapped.
	Swap
)

// displaces reports whether an effect that differs is to make way.
func (e *Effect) displaces() bool { return e.IfDiffers == Replace || e.IfDiffers == Swap }

func (e *Effect) validate() error {
	switch {
	case e.Call == nil:
		return invalidf("Effect.Call is nil")
	case e.Amends != "" && (e.Replaces != "" || e.displaces()):
		return invalidf("an Effect with Amends changes an effect in place, so it cannot also replace or swap one")
	}
	return nil
}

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
		err = errDeclined
	}
	return &declined{err}
}

// declined is private, and never leaves Perform, so that one effect's refusal cannot
// pass through an enclosing Call and void another.
type declined struct{ error }

func (d *declined) Unwrap() error { return d.error }

var errDeclined = errors.New("declined")

// declineReason is what is left of a declined once it has left Perform: words that Advice may show.
type declineReason struct{ error }

func (r *declineReason) Unwrap() error { return r.error }

func (d *declined) reason() error {
	if errors.Is(d.error, errDeclined) {
		return d.error
	}
	return &declineReason{d.error}
}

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
func (a *Attempt) Perform(ctx context.Context, e Effect) (done Performed, err error) {
	ctx, span := startSpan(ctx, "perform", &a.step)
	defer func() { span.end(err) }()
	span.set("kind", e.Intent.GetKind())
	span.set("provider", e.Provider)
	if err := e.validate(); err != nil {
		return Performed{}, err
	}
	f, err := a.enter(ctx)
	if err != nil {
		return Performed{}, err
	}
	defer a.leave(f)
	if err := a.prepare(f.ctx, e.Before); err != nil {
		return Performed{}, err
	}
	done, err = a.fill(f, &e)
	if err != nil {
		return done, err
	}
	span.setPerformed(done)
	if e.IfDiffers == Swap {
		err = a.awaitSwap(f.ctx, done.Claim)
	}
	return done, err
}

// prepare does what must come before any claim.
func (a *Attempt) prepare(ctx context.Context, before func(context.Context) error) error {
	err := a.adoptInherited(ctx)
	if err != nil || before == nil {
		return err
	}
	err = before(ctx)
	if refusal, ok := errors.AsType[*declined](err); ok {
		return fmt.Errorf("%w: %w", ErrNotPerformed, refusal.reason())
	}
	return err
}

// fill makes the effect, or returns the one that is in its slot.
func (a *Attempt) fill(f *flight, e *Effect) (done Performed, err error) {
	earlier, err := a.sinceAmended(f.ctx, e)
	if earlier != nil || err != nil {
		return Performed{Claim: earlier, Existed: earlier != nil}, err
	}
	endTurn, err := a.awaitTurn(f.ctx, e)
	defer endTurn()
	if err != nil {
		return Performed{}, err
	}
	follows := e.follows()
	if a.repeatsItsBase(e) {
		follows = nil
	}
	var base *Claim // What is known of the effect that it follows.
	if follows != nil {
		base = &Claim{Token: follows.Token}
	}
	for {
		answers, err := a.claim(f, order{effects: []*Effect{e}}, follows)
		granted := err == nil && answers[0].Granted
		if granted {
			endTurn()
			done.Claim, err = a.call(f, e, answers[0])
		}
		if err != nil && follows.GetHow() == replacing && a.standIn == nil {
			err = a.explainReplacement(f.ctx, base, granted, err)
		}
		if err != nil || granted {
			return done, err
		}
		res := answers[0]
		if res.Claim.Token == base.GetToken() {
			return Performed{}, errorf(connect.CodeUnimplemented, "the cluster is too old to replace, swap or amend an effect: upgrade it first")
		}
		if res.Differs && e.displaces() {
			base, follows = res.Claim, e.inPlaceOf(res.Claim.Token)
			continue
		}
		held, err := a.existing(f.ctx, e, res)
		if err != nil {
			return Performed{}, err
		}
		if held.State == committed {
			return Performed{Claim: held, Existed: true, Differs: res.Differs}, nil
		}
	}
}

// existing refuses or keeps the effect in the slot, and returns its claim as it then is.
func (a *Attempt) existing(ctx context.Context, e *Effect, res *v1.ClaimResponse) (*Claim, error) {
	w := newWait(ctx, &a.step)
	switch held := res.Claim; {
	case res.Differs && e.IfDiffers != Keep:
		why := "with another provider, request or amount"
		if held.Unfounded {
			why = "and an effect that it needs has gone"
		}
		return nil, &Error{
			Code: connect.CodeFailedPrecondition, Claims: []*Claim{held}, also: ErrDiffers,
			Message: fmt.Sprintf("DIFFERS: %q is already committed at %q under token %s, %s; keep or replace it",
				held.GetIntent().GetKind(), held.Provider, held.Token, why),
		}
	case res.Differs && a.owes(held.Token):
		// A claim that differs does not account for an inherited effect.
		return a.resolve(ctx, &w, held.Token, keepIt, nil)
	case a.mayBeCancelled(held.Token):
		// Only a Resolve with a higher seq disarms a late copy of the cancel.
		return a.resolve(ctx, &w, held.Token, keepIt, nil)
	default:
		a.accountFor(held.Token)
		return held, nil
	}
}
