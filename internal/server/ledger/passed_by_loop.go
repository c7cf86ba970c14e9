package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A payroll pays "Rene Roy" and dies. Its retry states a loop, pays "René Roy", and only then keeps the first payout, as an
// adapter does for all that its model has left out. That may be one person, so the first payout is listed. A retry that asks
// for both, or that keeps the first beforehand, has told them apart. See journal/loops.md.

// noteIfLoopGoesPast follows a grant. An attempt's first new item of a kind passes all that is owed, so the others write nothing.
func (x *call) noteIfLoopGoesPast(r *v1.ClaimRequest, v *claimVerdict) {
	if !r.InLoop || !v.passesOwed || v.base != nil || x.env.Level < wire.EvidenceLevel {
		return
	}
	s, kind := v.step, kindHash(v.slot.kind)
	if slices.ContainsFunc(s.claims, func(e stepClaim) bool { return e.owed() && e.kind == kind && !e.passed }) {
		x.note(s.began, v.claim.at, &wire.Note{LoopWentPast: true})
	}
}

func (t folder) foldLoopWentPast(f *fact) {
	s := t.stepOf(f.attempt)
	s.passOwed(s.entry(f.claim).kind)
	t.stepChanged(s, f.at)
}

// listIfPassedByLoop is for an owed effect that is about to be kept. A loop whose new items were all declined has made nothing twice.
func (x *call) listIfPassedByLoop(s *step, e *stepClaim, c *claim) {
	if !e.passed {
		return
	}
	for _, later := range slices.Backward(s.claims) {
		if later.kind == e.kind && later.state != void && later.state != compensated {
			if later.at > c.at && x.attemptOf(later.at) != x.attemptOf(c.at) {
				x.listAsLeftOut(c)
			}
			return
		}
	}
}
