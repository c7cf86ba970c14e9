package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// The hotel's statement is applied first, so a release from before the swap is recorded after it.
func TestAnImportedReleaseDoesNotShowThatItsChargeWasKept(t *testing.T) {
	for refunded, granted := range map[int64]bool{20: true, 300: false} { // The second may be the old room's price.
		r := restoredTrip{newReplica(t, nil)}
		part := func(purpose v1.Purpose, amount int64) *v1.ClaimRequest {
			call := saleOf("payment", amount)
			if call.ClaimId, call.Terms.Purpose = purpose.String(), purpose; purpose != v1.Purpose_PURPOSE_CAPTURE {
				call.Needs = nil
			}
			return call
		}
		room := r.make("hotel", saleOf("room", 300))
		r.make("hold", part(v1.Purpose_PURPOSE_HOLD, 900))
		r.make("capture", part(v1.Purpose_PURPOSE_CAPTURE, 300))
		goodwill := part(v1.Purpose_PURPOSE_REFUND, refunded)
		goodwill.Terms.Key = "case-1"
		sale := r.make("chat", goodwill)
		r.hold()
		r.state(room, v1.Outcome_OUTCOME_CANCELLED)
		upgrade := r.must(lineOf("upgrade", saleOf("room", 450))).GetResolve().Claim.Token
		release := lineOf("release", part(v1.Purpose_PURPOSE_RELEASE, 0))
		release.Terms.Of, release.Terms.Key, release.Terms.StepKey = sale, "re_2", new("")
		sale = r.must(release).GetResolve().Claim.Token
		r.env.Held = false

		hold, capture := part(v1.Purpose_PURPOSE_HOLD, 950), part(v1.Purpose_PURPOSE_CAPTURE, 450)
		hold.IfDiffers = v1.IfDiffers_IF_DIFFERS_REPLACE
		r.ask("pay anew", hold)
		r.state(sale, v1.Outcome_OUTCOME_CANCELLED)
		r.must(&v1.CommitRequest{Attempt: hold.Attempt, Token: r.must(hold).GetClaim().Claim.Token})
		capture.Attempt, capture.PricedOn = hold.Attempt, []*v1.Priced{{Token: upgrade, Amount: 450}}
		if got := r.run(capture); got.GetClaim().GetGranted() != granted {
			t.Errorf("after a refund of %d the capture gets %v", refunded, got)
		}
	}
}
