package client

import (
	"context"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

// Keep adopts an effect for good, waiting for its check if it is in doubt. If it turns
// out not to have happened, or has been undone, the error is ErrNotPerformed.
func (a *Attempt) Keep(ctx context.Context, token string) (*Claim, error) {
	return a.keep(ctx, &v1.ResolveRequest{Token: token})
}

// KeepOn is Keep, and gives the effect these needs in place of those that it had, so that it is no
// longer unfounded. With none it needs nothing. If one does not stand, the error is ErrUnmet.
func (a *Attempt) KeepOn(ctx context.Context, token string, needs ...*Need) (*Claim, error) {
	return a.keep(ctx, &v1.ResolveRequest{Token: token, Rebase: &v1.Rebase{Needs: needs}})
}

func (a *Attempt) keep(ctx context.Context, req *v1.ResolveRequest) (*Claim, error) {
	req.Resolution = v1.Resolution_RESOLUTION_ADOPT
	claim, err := a.resolveNow(ctx, req)
	if err != nil {
		return nil, err
	}
	if claim.State != committed {
		return nil, notStanding(claim)
	}
	a.outcomes.kept(req.Token)
	return claim, nil
}

func notStanding(c *Claim) error {
	return fmt.Errorf("%w: claim %s is %v", ErrNotPerformed, c.Token, c.State)
}

// Cancel has any effect of the task undone by its provider's worker, and returns once the
// slot is free: the claim is then COMPENSATED, or VOID if it never happened. If the
// provider will not undo it, the error is ErrKept and the effect stands.
func (a *Attempt) Cancel(ctx context.Context, token string) (*Claim, error) {
	return a.cancelEffect(ctx, &v1.ResolveRequest{Token: token})
}

// Rollback is Cancel for a step that undoes its own effect because it gives up. A retry that asks for the effect again
// gets a new one. After a Cancel, a retry is answered as the first attempt was.
func (a *Attempt) Rollback(ctx context.Context, token string) (*Claim, error) {
	return a.cancelEffect(ctx, &v1.ResolveRequest{Token: token, Rollback: true})
}

func (a *Attempt) cancelEffect(ctx context.Context, req *v1.ResolveRequest) (gone *Claim, err error) {
	ctx, span := startSpan(ctx, "cancel", &a.step)
	defer func() { span.end(err); a.outcomes.cancelled(req.Token, err) }()
	span.set("token", req.Token)
	req.Resolution, req.StandsAlone = v1.Resolution_RESOLUTION_CANCEL, a.step.StandsAlone
	return a.resolveNow(ctx, req)
}

func (a *Attempt) resolveNow(ctx context.Context, req *v1.ResolveRequest) (*Claim, error) {
	f, err := a.enter(ctx)
	if err != nil {
		return nil, err
	}
	defer a.leave(f)
	defer a.leavePlace(a.takePlace(f))
	req.Seen = f.seen
	w := a.newWait(ctx)
	claim, err := a.resolve(f.ctx, &w, req)
	a.told(err)
	return claim, err
}

// holding adopts a claim provisionally: the drift guard still wants the caller's word on it.
func (a *Attempt) holding(token string) *v1.ResolveRequest {
	return &v1.ResolveRequest{Token: token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Provisional: true, Seen: a.LedgerView()}
}

// resolve returns the claim once it is COMMITTED, COMPENSATED or VOID.
func (a *Attempt) resolve(ctx context.Context, w *wait, what *v1.ResolveRequest) (*Claim, error) {
	unlock, err := a.lockToken(ctx, what.Token)
	if err != nil {
		return nil, err
	}
	defer unlock()
	var waits waitSpans
	for seq, look := a.nextSeq(), isTraced(ctx); ; look = false { // A trace must name the claim.
		req := what.CloneVT()
		if req.Attempt, req.Seq = a.ref, seq; !look {
			req.WaitMs = w.next()
		}
		res, err := a.do(ctx, &v1.Op{Request: &v1.Op_Resolve{Resolve: req}})
		waits.end()
		if err == nil {
			a.saw(res.GetResolve().GetClaim(), !what.Provisional)
			return res.GetResolve().GetClaim(), nil
		}
		a.loose.Store(true)
		e := refusalOf(err)
		if isOvertakenAdoption(req, e) {
			seq = a.nextSeq()
		} else if e == nil || e.Reason != v1.Reason_REASON_UNRESOLVED {
			return nil, err
		}
		if !look && !w.outlasts(ctx, a, e) {
			return nil, w.verdict(a, e)
		}
		waits.follow(ctx, &a.step, e.Claims)
	}
}

// isOvertakenAdoption reports that a parallel Claim, with a higher seq, was handed the effect first. Any
// other CONFLICT of an adoption names the effect that has taken its place. e may be nil.
func isOvertakenAdoption(req *v1.ResolveRequest, e *Error) bool {
	isConflict := e != nil && e.Reason == v1.Reason_REASON_CONFLICT && len(e.Claims) == 1
	return isConflict && e.Claims[0].Token == req.Token && req.Resolution == v1.Resolution_RESOLUTION_ADOPT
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
			err = a.fail(ctx, c.Token)
		case c.State == committed, c.State == duplicated, c.State == compensated, c.State == amended, c.State == void:
			continue
		case ours, all, c.State == found && w.long():
			// Another step's FOUND claim waits for a retry that may never come. Should one
			// come after all, it inherits the effect, and can still cancel it.
			_, err = a.resolve(ctx, w, a.holding(c.Token))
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
