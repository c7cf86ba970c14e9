package ledger

import (
	"cmp"

	v1 "intentledger/api/intentledger/v1"
)

// A Begin may bring the claim that would follow it, so that a step of one call takes two writes: this one, and a Commit
// that finishes. The claim is judged by the usual rule. Unless that grants it at once, it leaves no trace, and its caller
// sends it again by itself. So a Begin never waits for a claim, and has no second refusal to report.

// beginJoined is Begin, with the claim that it may bring.
func (x *call) beginJoined(r *v1.BeginRequest) *v1.Result {
	if refusal, refused := x.refuseNewName(r.Step); refused {
		return refusal
	}
	if r.Claim == nil && r.Compare == nil {
		return x.beginOnTurn(r)
	}
	if x.cannotCompare(r) {
		return x.refuseUncompared()
	}
	isFirst := x.findStep(r.Step) == nil
	return x.wording(func() *v1.Result {
		result := x.beginOnTurn(r)
		if begun := result.GetBegin(); begun.GetDone() {
			return cmp.Or(x.refuseOtherCall(r), result)
		} else if begun != nil && r.Claim != nil {
			begun.Claim = x.claimAtBegin(r.Claim, begun, isFirst)
		}
		return result
	})
}

// claimAtBegin returns the grant, or nil. A retry gets none, since it must first look at what it has inherited. A repeat
// of the Begin is shown the grant that the first copy got, and never gets a new one: its caller may have gone on since.
func (x *call) claimAtBegin(r *v1.ClaimRequest, begun *v1.BeginResponse, isFirst bool) *v1.ClaimResponse {
	r = r.CloneVT() // A forwarded copy of the command may still wait to be encoded.
	r.Attempt, r.Seen = begun.Attempt, begun.View
	v := x.judgeClaim(r)
	if x.ruleOnStakes(v.asJudged(r), &v); v.accounts != nil {
		return nil // Nor does a Begin wait for accounts.
	}
	if isFirst && v.ruling == claimGranted || v.ruling == claimRepeated && v.claim.state == claimed {
		return x.actOnClaim(r, &v, grantedAlone).GetClaim()
	}
	return nil
}

// journalAlong journals the decisions that ride on a Begin or a Finish. It reports whether they fit.
func (x *call) journalAlong(s *step, decisions []*v1.Decision) bool {
	if len(decisions) == 0 {
		return true
	}
	if !s.hasRoomFor(decisions, true) {
		return false
	}
	for _, d := range decisions {
		x.journal(s, d, true)
	}
	return true
}

// finishJoined is Finish, after the decisions that it may bring.
func (x *call) finishJoined(r *v1.FinishRequest) *v1.Result {
	if len(r.Decisions) > 0 {
		if s := x.findStep(r.Attempt.Step); s.runs(r.Attempt.Epoch) && !x.journalAlong(s, r.Decisions) {
			return x.noRoom("decisions", s)
		}
	}
	return x.finish(r)
}
