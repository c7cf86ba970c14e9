package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

// An effect may follow another, its base: it replaces it, is swapped for it, or amends it.

const (
	replacing = v1.Succession_SUCCESSION_REPLACE
	swapping  = v1.Succession_SUCCESSION_SWAP
	amending  = v1.Succession_SUCCESSION_AMEND
)

// NotReplaced is Perform's error when it has cancelled an effect in order to replace it, and
// then failed. The old effect is gone. Err says what became of the new one.
type NotReplaced struct {
	Cancelled *Claim
	Err       error
}

func (e *NotReplaced) Error() string {
	return fmt.Sprintf("%s was cancelled, and then its replacement failed: %v", describeClaim(e.Cancelled), e.Err)
}

func (e *NotReplaced) Unwrap() error { return e.Err }

// NotSwapped is Perform's error when a swap has made its effect, and the old one is not known to be
// cancelled. If Err is ErrKept, both stand, and the old one is listed for a person as a DUPLICATE.
// Otherwise its cancellation goes on.
type NotSwapped struct {
	Made *Claim
	Err  error
}

func (e *NotSwapped) Error() string {
	return fmt.Sprintf("%s was made, but the effect that it takes the place of is not cancelled: %v", describeClaim(e.Made), e.Err)
}

func (e *NotSwapped) Unwrap() error { return e.Err }

func describeClaim(c *Claim) string {
	if c.Intent == nil {
		return "the effect with token " + c.Token
	}
	return fmt.Sprintf("%q at %q (token %s)", c.Intent.Kind, c.Provider, c.Token)
}

// follows is nil unless the effect names its base.
func (e *Effect) follows() *v1.Follows {
	switch {
	case e.Amends != "":
		return &v1.Follows{Token: e.Amends, How: amending}
	case e.Replaces == "":
		return nil
	case e.IfDiffers == Swap || e.IfDiffers == KeepOrSwap:
		return &v1.Follows{Token: e.Replaces, How: swapping}
	}
	return &v1.Follows{Token: e.Replaces, How: replacing}
}

// noteCancelled remembers the effect that an answer to f's claim shows to have made room for it.
func (f *flight) noteCancelled(res *v1.Result, err error) {
	old := res.GetClaim().GetCancelled()
	if refusal := refusalOf(err); refusal != nil {
		old = refusal.details.GetCancelled()
	}
	if old != nil {
		f.cancelled.Store(old)
	}
}

// giveUpReplacing takes the error of a claim that was not granted. If that was to cancel an effect first, a
// late copy of it still could. An adoption with a higher seq prevents that, and shows whether the effect has gone.
func (a *Attempt) giveUpReplacing(f *flight, e *Effect, err error) error {
	refusal, _ := errors.AsType[*Error](err)
	if refusal != nil && refusal.details.GetCancelled() != nil {
		return afterCancelling(refusal.details.Cancelled, err)
	}
	if e.IfDiffers != Replace && e.follows().GetHow() != replacing || a.over.Load() || a.standIn != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(f.ctx), grace)
	defer cancel()
	token := cmp.Or(e.Replaces, f.cancelled.Load().GetToken())
	if token == "" {
		token = a.tokenInSlot(ctx, e.Intent)
	}
	if token == "" {
		return err
	}
	base, holdErr := a.resolve(ctx, new(wait), a.holding(token))
	if _, cut := errors.AsType[*interrupted](err); refusal != nil && !cut { // It would have named an effect that this step had cancelled.
		return err
	}
	if held := InTheWay(holdErr); len(held) == 1 && held[0].Token == token && held[0].State == cancelling {
		return fmt.Errorf("%w (%s is being cancelled, and nothing has replaced it)", err, describeClaim(held[0]))
	}
	return afterCancelling(base, err)
}

// tokenInSlot is empty unless one effect stands in a slot. It reads, since a closed gate would refuse even a dry claim.
func (a *Attempt) tokenInSlot(ctx context.Context, intent *Intent) string {
	req := &v1.GetStandingRequest{Task: a.ref.Task, Overlapping: intent}
	res, _ := a.do(ctx, &v1.Op{Request: &v1.Op_GetStanding{GetStanding: req}})
	if effects := res.GetGetStanding().GetEffects(); len(effects) == 1 {
		return effects[0].Claim.Token
	}
	return ""
}

// afterCancelling adds to a replacement's error that its base is gone, if it is.
func afterCancelling(base *Claim, err error) error {
	if err == nil || base.GetState() != compensated {
		return err
	}
	return &NotReplaced{Cancelled: base, Err: err}
}

// awaitSwap waits for the cancellation that a swap's commit began.
func (a *Attempt) awaitSwap(ctx context.Context, made *Claim) error {
	// Another step's swap is that step's to see through. This one finished only if nothing was left to cancel.
	if made.GetFollows().GetHow() != swapping || made.Step != a.ref.Step || a.isFinished() {
		return nil
	}
	// A swapped effect can never be adopted, so this only waits.
	w := a.newWait(ctx)
	_, err := a.resolve(ctx, &w, a.holding(made.Follows.Token))
	if err != nil {
		return &NotSwapped{Made: made, Err: err}
	}
	return nil
}
