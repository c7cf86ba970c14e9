package client

import (
	"context"
	"errors"
	"slices"
)

// inheritance is a claim of an earlier attempt at the step.
type inheritance struct {
	claim     *Claim // As last seen.
	settled   bool   // It needs no more waiting or adopting. An adoption also brings payloads that were left out.
	accounted bool   // It was kept, or handed over.
	succeeded bool   // Another effect has taken its place.

	refusedOver  bool // A claim of this run was refused over it.
	ledgerForgot bool // That was before a pause, so the ledger does not hold it against this attempt yet.
}

func (in *inheritance) stands() bool { return in.claim.State == committed && !in.succeeded }

func (in *inheritance) owed() bool { return in.stands() && !in.accounted }

// Briefing returns a few lines for a retry's model to read before it acts: what earlier attempts at the
// step decided and cancelled, what stands and what is in doubt, as they were when this one began. It is
// empty if there is nothing to tell. It sends nothing, and does not wait for checks.
func (a *Attempt) Briefing() string { return a.begun.GetBriefing() }

// Cancelled returns the effects that earlier attempts at the step cancelled, replaced or swapped, oldest first.
func (a *Attempt) Cancelled() []*Claim { return a.begun.GetCancelled() }

// Earlier returns the claims that earlier attempts at the step left, as they were when
// this one began. Some may be in doubt, or have PayloadsLeftOut; Inherited waits for the facts, and has them whole.
func (a *Attempt) Earlier() []*Claim { return a.begun.GetInherited() }

// Inherited returns the effects of earlier attempts at the step that stand. It waits
// until each claim in doubt has been checked, and adopts those that happened, but only
// provisionally: before the step can finish, or book anything else of the same kind, each
// must be kept, cancelled, or claimed again with exactly its intent.
//
// Perform and Finish do the same waiting and adopting, so call this only to look.
func (a *Attempt) Inherited(ctx context.Context) ([]*Claim, error) {
	if len(a.Earlier()) == 0 {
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
	return a.inheritedWhere((*inheritance).stands), nil
}

func (a *Attempt) adoptInherited(ctx context.Context) error {
	if len(a.Earlier()) == 0 {
		return nil
	}
	w := a.newWait(ctx)
	for _, c := range a.inheritedWhere(func(in *inheritance) bool { return !in.settled }) {
		if _, err := a.resolve(ctx, &w, a.holding(c.Token)); err != nil && !pastAdopting(err) {
			return err
		}
		a.updateInherited(c.Token, func(in *inheritance) { in.settled = true })
	}
	return a.renewRefusals(ctx)
}

// pastAdopting reports a duplicate, which holds its slot but is nobody's to adopt, or an effect
// that has been amended.
func pastAdopting(err error) bool {
	isAmendment := func(c *Claim) bool { return c.GetFollows().GetHow() == amending }
	return errors.Is(err, ErrKept) || errors.Is(err, ErrConflict) && slices.ContainsFunc(InTheWay(err), isAmendment)
}

// saw takes in a claim from an answer of the ledger's, which may be nil. If it has taken the place of an
// inherited effect, that is no longer shown.
func (a *Attempt) saw(c *Claim, kept bool) {
	if c == nil || len(a.Earlier()) == 0 {
		return
	}
	a.updateInherited(c.Token, func(in *inheritance) { in.claim, in.settled, in.accounted = c, true, in.accounted || kept })
	if c.State == committed || c.State == cancelling {
		a.updateInherited(c.GetFollows().GetToken(), func(in *inheritance) { in.succeeded = true })
	}
}

func (a *Attempt) inheritedWhere(keep func(*inheritance) bool) (claims []*Claim) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range a.tokens.inherited {
		if keep(in) {
			claims = append(claims, in.claim)
		}
	}
	return claims
}

func (a *Attempt) updateInherited(token string, update func(*inheritance)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range a.tokens.inherited {
		if in.claim.Token == token {
			update(in)
		}
	}
}
