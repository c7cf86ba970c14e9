package client

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// A savedView is what a paused run hands to the attempt that carries it on.
type savedView struct {
	ledger string            // The ledger's own view.
	calls  []*v1.CallOutcome // How the calls ended from the first failure on.
	atOdds []string          // The tokens of the inherited effects that calls were refused over.

	missedCancel bool // As in outcomes.
}

// missedCancelMark stands among a view's tokens, of which none has that form.
const missedCancelMark = "missed"

// View stands for what the attempt has seen of its task. Save it with a paused run or a question to a
// person, and give it as Step.Resumes to the attempt that carries on. It also holds the refusals and
// failures that are still to be dealt with, so that a pause does not make them good.
func (a *Attempt) View() string {
	view := savedView{calls: a.outcomes.all(), missedCancel: a.outcomes.missedCancel.Load()}
	for _, c := range a.inheritedWhere(func(in *inheritance) bool { return in.refusedOver && in.owed() }) {
		view.atOdds = append(view.atOdds, c.Token)
	}
	view.ledger = a.LedgerView()
	return view.String()
}

// LedgerView is View with no refusals or failures, for a caller that deals with those by itself.
func (a *Attempt) LedgerView() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.seen
}

func (v savedView) String() string {
	calls, _ := (&v1.FinishRequest{Calls: v.calls}).MarshalVT() // It cannot fail.
	parts := append([]string{v.ledger, base64.RawURLEncoding.EncodeToString(calls)}, v.atOdds...)
	if v.missedCancel {
		parts = append(parts, missedCancelMark)
	}
	return strings.TrimSuffix(strings.Join(parts, "~"), "~")
}

func parseView(text string) (savedView, error) {
	ledger, rest, _ := strings.Cut(text, "~")
	parts := strings.Split(rest, "~")
	var finish v1.FinishRequest
	calls, err := base64.RawURLEncoding.DecodeString(parts[0])
	if err != nil || finish.UnmarshalVT(calls) != nil {
		return savedView{}, invalidf("Step.Resumes is not a view that an attempt gave")
	}
	return savedView{ledger: ledger, calls: finish.Calls, atOdds: parts[1:], missedCancel: slices.Contains(parts[1:], missedCancelMark)}, nil
}

// resume takes up what the run that the attempt carries on had left to be dealt with.
func (a *Attempt) resume(view savedView) {
	if !a.outcomes.off {
		a.outcomes.missedCancel.Store(view.missedCancel)
		a.outcomes.ends = view.calls
	}
	for _, token := range view.atOdds {
		a.updateInherited(token, func(in *inheritance) { in.refusedOver, in.ledgerForgot = true, true })
	}
}

// noteRefusal remembers the inherited effects that a claim was refused over.
func (a *Attempt) noteRefusal(err error) {
	if isAtOdds(err) {
		for _, c := range InTheWay(err) {
			a.updateInherited(c.Token, func(in *inheritance) { in.refusedOver = true })
		}
	}
}

func isAtOdds(err error) bool {
	return slices.ContainsFunc([]error{ErrDiffers, ErrConflict, ErrDrift}, func(kind error) bool { return errors.Is(err, kind) })
}

// renewRefusals has a resumed attempt refused as its run was before the pause, by a dry claim that differs.
// The ledger then lets it start nothing else. Otherwise it could pay for the hotel that it was refused.
func (a *Attempt) renewRefusals(ctx context.Context) error {
	for _, c := range a.inheritedWhere(func(in *inheritance) bool { return in.ledgerForgot && in.owed() }) {
		_, err := a.patiently(ctx, func(ctx context.Context, waitMs uint32) (*v1.Result, error) {
			return a.do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
				Attempt: a.ref, ClaimId: rand.Text(), Intent: c.Intent, Provider: c.Provider, Request: []byte(rand.Text()),
				IfDiffers: policies[Refuse], Strict: true, Dry: new(v1.DryRun), WaitMs: waitMs,
			}}})
		})
		if err != nil && !isAtOdds(err) {
			return err
		}
		a.updateInherited(c.Token, func(in *inheritance) { in.ledgerForgot = false })
	}
	return nil
}
