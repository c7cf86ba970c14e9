package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

type resolution int

const (
	holdIt resolution = iota // Adopt provisionally: the drift guard still wants a word on it.
	keepIt
	cancelIt
)

// Earlier returns the claims that earlier attempts at the step left, as they were when
// this one began. Some may be in doubt; Inherited waits for the facts.
func (a *Attempt) Earlier() []*Claim { return a.earlier }

// Inherited returns the effects of earlier attempts at the step that stand. It waits
// until each claim in doubt has been checked, and adopts those that happened, but only
// provisionally: before the step can finish, or book anything else of the same kind, each
// must be kept, cancelled, or claimed again with exactly its intent.
//
// Perform and Finish do the same waiting and adopting, so call this only to look.
func (a *Attempt) Inherited(ctx context.Context) ([]*Claim, error) {
	if len(a.earlier) == 0 {
		return nil, nil
	}
	f, err := a.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer a.leave(f)
	if err := a.adoptInherited(f.ctx); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	var standing []*Claim
	for _, in := range a.tokens.inherited {
		if in.stands() {
			standing = append(standing, in.claim)
		}
	}
	return standing, nil
}

func (a *Attempt) adoptInherited(ctx context.Context) error {
	if len(a.earlier) == 0 {
		return nil
	}
	w := newWait(ctx, &a.step)
	for i, claim := range a.earlier {
		a.mu.Lock()
		settled := a.tokens.inherited[i].settled
		a.mu.Unlock()
		if settled {
			continue
		}
		_, err := a.resolve(ctx, &w, claim.Token, holdIt, nil)
		if pastAdopting(err) {
			a.mu.Lock()
			a.tokens.inherited[i].settled = true
			a.mu.Unlock()
		} else if err != nil {
			return err
		}
	}
	return nil
}

// pastAdopting reports a duplicate, which holds its slot but is nobody's to adopt, or an effect
// that has been amended.
func pastAdopting(err error) bool {
	isAmendment := func(c *Claim) bool { return c.GetFollows().GetHow() == amending }
	return errors.Is(err, ErrKept) || errors.Is(err, ErrConflict) && slices.ContainsFunc(InTheWay(err), isAmendment)
}

// Keep adopts an effect for good, waiting for its check if it is in doubt. If it turns
// out not to have happened, or has been undone, the error is ErrNotPerformed.
func (a *Attempt) Keep(ctx context.Context, token string) (*Claim, error) {
	return a.keep(ctx, token, nil)
}

// KeepOn is Keep, and gives the effect these needs in place of those that it had, so that it is no
// longer unfounded. With none it needs nothing. If one does not stand, the error is ErrUnmet.
func (a *Attempt) KeepOn(ctx context.Context, token string, needs ...*Need) (*Claim, error) {
	return a.keep(ctx, token, &v1.Rebase{Needs: needs})
}

func (a *Attempt) keep(ctx context.Context, token string, rebase *v1.Rebase) (*Claim, error) {
	claim, err := a.resolveNow(ctx, token, keepIt, rebase)
	if err == nil && claim.State != committed {
		return nil, notStanding(claim)
	}
	return claim, err
}

func notStanding(c *Claim) error {
	return fmt.Errorf("%w: claim %s is %v", ErrNotPerformed, c.Token, c.State)
}

// Cancel has any effect of the task undone by its provider's worker, and returns once the
// slot is free: the claim is then COMPENSATED, or VOID if it never happened. If the
// provider will not undo it, the error is ErrKept and the effect stands.
func (a *Attempt) Cancel(ctx context.Context, token string) (_ *Claim, err error) {
	ctx, span := startSpan(ctx, "cancel", &a.step)
	defer func() { span.end(err) }()
	span.set("token", token)
	a.takeUp(func(r replacement) bool { return r.base == token })
	return a.resolveNow(ctx, token, cancelIt, nil)
}

func (a *Attempt) resolveNow(ctx context.Context, token string, how resolution, rebase *v1.Rebase) (*Claim, error) {
	f, err := a.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer a.leave(f)
	endTurn := a.takeTurn(accounting)
	defer endTurn()
	w := newWait(ctx, &a.step)
	return a.resolve(f.ctx, &w, token, how, rebase)
}

// resolve returns the claim once it is COMMITTED, COMPENSATED or VOID.
func (a *Attempt) resolve(ctx context.Context, w *wait, token string, how resolution, rebase *v1.Rebase) (claim *Claim, err error) {
	seq, err := a.startResolve(ctx, token)
	if err != nil {
		return nil, err
	}
	defer func() {
		a.endResolve(token, how, claim)
		a.noteSuccession(claim)
	}()
	for {
		req := &v1.ResolveRequest{
			Attempt: a.ref, Token: token, Seq: seq, WaitMs: w.next(),
			Resolution: v1.Resolution_RESOLUTION_ADOPT, Provisional: how == holdIt, Rebase: rebase,
		}
		if how == cancelIt {
			req.Resolution = v1.Resolution_RESOLUTION_CANCEL
		}
		res, err := a.do(ctx, &v1.Op{Request: &v1.Op_Resolve{Resolve: req}})
		e := refusalOf(err)
		if e == nil || e.Reason != v1.Reason_REASON_UNRESOLVED {
			return res.GetResolve().GetClaim(), err
		}
		if !w.again(ctx, a.client.core) {
			return nil, w.verdict(e)
		}
	}
}

// clear deals with the claims in a refusal that would otherwise stay in the way for ever,
// and reports whether any has moved. With all set it waits for every unresolved one.
func (a *Attempt) clear(ctx context.Context, w *wait, claims []*Claim, all bool) (moved bool, err error) {
	for _, c := range claims {
		ours := c.Step == a.ref.Step
		switch {
		case c.State == claimed:
			// A late copy of a Claim that was refused or given up has been granted.
			if !ours || c.Epoch != a.ref.Epoch || !a.disown(c.Token) {
				continue
			}
			_, err = a.fail(ctx, c.Token, true)
		case c.State == committed, c.State == duplicated, c.State == compensated, c.State == amended, c.State == void:
			continue
		case ours, all, c.State == found && w.long():
			// Another step's FOUND claim waits for a retry that may never come. Should one
			// come after all, it inherits the effect, and can still cancel it.
			_, err = a.resolve(ctx, w, c.Token, holdIt, nil)
			if pastAdopting(err) {
				err = nil
			}
		default:
			continue
		}
		if err != nil {
			return false, err
		}
		moved = true
	}
	return moved, nil
}
