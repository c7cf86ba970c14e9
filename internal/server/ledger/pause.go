package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
	"slices"
)

// A Pause is how long a provider's new claims must wait, because it has been failing. The zero Pause lets them through.
type Pause struct {
	Ms   uint32
	Held bool // It is short, so wait_ms waits for it.
}

// unlessPaused takes a claim that would be granted. It spares a replacement whose base has already gone.
func (t rulebook) unlessPaused(r *v1.ClaimRequest, v *claimVerdict, ruling claimRuling) claimRuling {
	if t.env.Pause == nil || r.Dry != nil && !followsCallOfTurn(r, v) || v.base != nil && !v.base.state.holds() {
		return ruling
	}
	if v.pause = t.env.Pause(t.key.Namespace, r.Provider); v.pause != (Pause{}) && !t.hasPassedWithTurn(r, v.step) {
		return claimPaused
	}
	return ruling
}

// followsCallOfTurn reports whether a dry claim would be made only after another call of its turn has had an effect.
func followsCallOfTurn(r *v1.ClaimRequest, v *claimVerdict) bool {
	return isTurnsDryRun(r) && len(v.dry.beside)+len(v.dry.cancelled) > count(v.base != nil)
}

// hasPassedWithTurn reports whether a claim was judged with a turn whose first calls have been made. A refusal would leave half of that.
func (t rulebook) hasPassedWithTurn(r *v1.ClaimRequest, s *step) bool {
	if r.Turn == nil {
		return false
	}
	p := t.turnsOf(s).judge().PlaceOf(t.turnAt(r.Turn.Turn), r.Turn.Call)
	return p.Call.GetWave() > 0 && slices.ContainsFunc(t.turnsOf(s).TurnFact(p.Turn.At).GetOpened().GetTerms(), func(terms *wire.CallTerms) bool { return terms.Id == r.Turn.Call && terms.Provider == r.Provider })
}

func (x *call) refusePaused(r *v1.ClaimRequest, p Pause) *v1.Result {
	result := x.refuse(v1.Reason_REASON_PROVIDER_DOWN, nil,
		"calls to %s have been failing or piling up, so its new claims wait; nothing was sent, and you may ask again in %d ms", r.Provider, p.Ms)
	if result != nil {
		result.GetError().Refusal.RetryAfterMs = p.Ms
	}
	return result
}
