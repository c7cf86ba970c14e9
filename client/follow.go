package client

import (
	"context"
	"fmt"
	"slices"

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
	case e.Replaces != "":
		return e.inPlaceOf(e.Replaces)
	}
	return nil
}

func (e *Effect) inPlaceOf(token string) *v1.Follows {
	if e.IfDiffers == Swap {
		return &v1.Follows{Token: token, How: swapping}
	}
	return &v1.Follows{Token: token, How: replacing}
}

// sendReplacement sends a Claim that cancels its base. Like a Resolve it has a seq, so that a late
// copy cannot cancel what the attempt has since decided to keep.
func (a *Attempt) sendReplacement(ctx context.Context, op *v1.Op) (*v1.Result, error) {
	follows := op.GetClaim().Follows
	seq, err := a.startResolve(ctx, follows.Token)
	if err != nil {
		return nil, err
	}
	follows.Seq = seq
	res, err := a.do(ctx, op)
	var gone *Claim
	if err == nil && res.GetClaim().GetClaim().GetToken() != follows.Token {
		gone = &Claim{Token: follows.Token, State: compensated}
	}
	a.endResolve(follows.Token, cancelIt, gone)
	return res, err
}

// lookAt returns a settled claim as it is now, or nil. No earlier request can cancel it afterwards.
func (a *Attempt) lookAt(ctx context.Context, token string) *Claim {
	claim, _ := a.resolve(ctx, new(wait), token, holdIt, nil)
	return claim
}

// explainReplacement adds to a replacement's error that its base is gone, if it is. A grant proves
// that, and base is then what the caller knows of it.
func (a *Attempt) explainReplacement(ctx context.Context, base *Claim, granted bool, err error) error {
	aboutBase := func(c *Claim) bool { return c.Token == base.Token || c.GetFollows().GetToken() == base.Token }
	if !granted && slices.ContainsFunc(InTheWay(err), aboutBase) {
		return err // It is kept, is still being cancelled, or is another step's to replace.
	}
	if !a.over.Load() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
		defer cancel()
		if now := a.lookAt(ctx, base.Token); now.GetState() == compensated {
			return &NotReplaced{Cancelled: now, Err: err}
		}
	}
	if granted {
		return &NotReplaced{Cancelled: base, Err: err}
	}
	return err
}

// awaitSwap waits for the cancellation that a swap's commit began.
func (a *Attempt) awaitSwap(ctx context.Context, made *Claim) error {
	if made.GetFollows().GetHow() != swapping || a.isFinished() { // It finished only if nothing was left to cancel.
		return nil
	}
	// A swapped effect can never be adopted, so this only waits. To ask for its cancellation would
	// make a step that was handed another's swap count as a rival of that one.
	w := newWait(ctx, &a.step)
	_, err := a.resolve(ctx, &w, made.Follows.Token, holdIt, nil)
	if err != nil {
		return &NotSwapped{Made: made, Err: err}
	}
	return nil
}

// noteSuccession keeps an inherited effect from being shown once another has taken its place.
func (a *Attempt) noteSuccession(c *Claim) {
	if c.GetFollows() == nil || c.State != committed && c.State != cancelling {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, in := range a.tokens.inherited {
		if in.claim.Token == c.Follows.Token {
			a.tokens.inherited[i].succeeded = true
		}
	}
}
