package client

import (
	"context"
	"crypto/rand"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

// NotReplaced is Perform's error when it has cancelled an effect in order to replace it, and
// then failed. The old effect is gone. Err says what became of the new one.
type NotReplaced struct {
	Cancelled *Claim
	Err       error
}

func (e *NotReplaced) Error() string {
	return fmt.Sprintf("%q at %q (token %s) was cancelled, and then its replacement failed: %v",
		e.Cancelled.GetIntent().GetKind(), e.Cancelled.Provider, e.Cancelled.Token, e.Err)
}

func (e *NotReplaced) Unwrap() error { return e.Err }

// judgeReplacement returns the refusal that e would get once held is cancelled. A cancellation
// fee, or another step's claim, can still take its room before it is made.
func (a *Attempt) judgeReplacement(ctx context.Context, w *wait, e *Effect, held *Claim) error {
	cancelled := []string{held.Token}
	for {
		req := a.claimRequest(rand.Text(), e)
		req.Dry, req.WaitMs = &v1.DryRun{Cancelled: cancelled}, w.next()
		res, err := a.do(ctx, &v1.Op{Request: &v1.Op_Claim{Claim: req}})
		if err == nil && !res.GetClaim().GetGranted() { // Another effect is in the slot, and would go too.
			cancelled = append(cancelled, res.GetClaim().GetClaim().GetToken())
			continue
		}
		refusal := refusalOf(err)
		if refusal == nil || !passing(refusal) {
			return err
		}
		moved, err := a.clear(ctx, w, refusal.Claims, false)
		if err != nil {
			return err
		}
		if !moved && !w.again(ctx, a.client.core) {
			return w.verdict(refusal)
		}
	}
}
