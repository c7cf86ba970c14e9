package ledger

import (
	v1 "intentledger/api/intentledger/v1"
)

// A Pause is how long a provider's new claims must wait, because it has been failing. The zero Pause lets them through.
type Pause struct {
	Ms   uint32
	Held bool // It is short, so wait_ms waits for it.
}

// unlessPaused takes a claim that would be granted. It spares a replacement whose base has already gone.
func (t rulebook) unlessPaused(r *v1.ClaimRequest, v *claimVerdict, ruling claimRuling) claimRuling {
	if t.env.Pause == nil || r.Dry != nil || v.base != nil && !v.base.state.holds() {
		return ruling
	}
	if v.pause = t.env.Pause(t.key.Namespace, r.Provider); v.pause != (Pause{}) {
		return claimPaused
	}
	return ruling
}

func (x *call) refusePaused(r *v1.ClaimRequest, p Pause) *v1.Result {
	result := x.refuse(v1.Reason_REASON_PROVIDER_DOWN, nil,
		"calls to %s have been failing or piling up, so its new claims wait; nothing was sent, and you may ask again in %d ms", r.Provider, p.Ms)
	if result != nil {
		result.GetError().Refusal.RetryAfterMs = p.Ms
	}
	return result
}
