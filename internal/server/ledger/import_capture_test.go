package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAnImportedCaptureIsRepeatedWithTheRefundThatItTookOff(t *testing.T) {
	for asked, repeats := range map[int64]bool{200: true, 120: true, 150: false} {
		r, hold := rebookedAfterARefund(t), lineOf("deposit", saleOf("payment", 900))
		hold.Terms.Purpose, hold.Needs = v1.Purpose_PURPOSE_HOLD, nil
		line, again := lineOf("deposit", saleOf("payment", 120)), saleOf("payment", asked)
		line.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CAPTURE, Of: r.must(hold).GetResolve().Claim.Token, Key: "ch_1", StepKey: new("first")}
		r.must(line)
		r.env.Held = false
		again.Terms = &v1.Terms{Purpose: v1.Purpose_PURPOSE_CAPTURE, Key: "first"}
		if got := r.ask("deposit", again); got.GetGranted() || (got != nil) != repeats {
			t.Errorf("after a capture of 120 and a refund of 80, a retry that asks for %d gets %v", asked, got)
		}
	}
}
