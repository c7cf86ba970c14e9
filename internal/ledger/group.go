package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// judgeGroup judges each claim as if the others came first. It returns the verdicts up to the
// first refusal, and whether there is one.
func (t *Task) judgeGroup(r *v1.ClaimAllRequest) (verdicts []claimVerdict, refused bool) {
	planned := make([]plannedClaim, len(r.Claims))
	for i, member := range r.Claims {
		planned[i] = plannedClaim{slotOf(member.Intent), member.Budget, member.Amount}
	}
	for i, member := range r.Claims {
		v := claimVerdict{step: t.findStep(member.Attempt.Step), slot: planned[i].slot}
		v.dry.beside = slices.Concat(planned[:i], planned[i+1:])
		v.ruling = t.ruleOnClaim(member, &v)
		verdicts = append(verdicts, v)
		usable := v.ruling == claimRepeated && (v.claim.state == claimed || v.claim.state == committed)
		if v.ruling != claimGranted && v.ruling != claimExists && !usable {
			return verdicts, true
		}
	}
	return verdicts, false
}

// claimAll grants several claims together or not at all, so that one batch call can carry them.
func (x *call) claimAll(r *v1.ClaimAllRequest) *v1.Result {
	verdicts, refused := x.judgeGroup(r)
	if refused {
		last := len(verdicts) - 1
		return x.actOnClaim(r.Claims[last], &verdicts[last], 0)
	}
	response := &v1.ClaimAllResponse{}
	for i, member := range r.Claims {
		result := x.actOnClaim(member, &verdicts[i], flagGrouped)
		if result.GetError() != nil {
			return result // A claim_id came back with another request, so all were granted before.
		}
		response.Claims = append(response.Claims, result.GetClaim())
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_ClaimAll{ClaimAll: response}}
}
