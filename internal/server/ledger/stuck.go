package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A step books the Ritz, replaces it with the Savoy, and dies. If its first call refuses what differs, every retry is refused
// the Ritz and gives up, so no caller ever hears of the Savoy. Such a release counts as a death. See stopped.go.

// noteIfRefusedOverOwn leaves out a client that decides for itself, since it is handed what differs.
func (x *call) noteIfRefusedOverOwn(r *v1.ClaimRequest, v *claimVerdict) {
	if v.ruling == claimGranted || r.Dry != nil || x.lingers || decidesItself(r) || x.env.Level < wire.MoneyLevel {
		return
	}
	s := v.step
	differsFromOwn := v.ruling == claimDiffers && s.entry(v.claim.at) != nil
	missesItsSale := followsUp(r) && (v.ruling == claimMisstated || v.ruling == claimUnmet) && !v.waitable()
	overOwn := x.atOdds(r, v) || v.ruling == claimOwesBooking || differsFromOwn || missesItsSale
	if overOwn && s.inherits() && !x.wasRefusedOverOwn(s.began) {
		x.note(s.began, 0, &wire.Note{RefusedOverOwn: true})
	}
}

// mayBeStuck is for an attempt that has just been released.
func (t rulebook) mayBeStuck(s *step, attempt offset) bool {
	return len(s.claims) > 0 && s.claims[0].at < attempt && !s.pausedBy(attempt) && t.wasRefusedOverOwn(attempt)
}

func (t rulebook) wasRefusedOverOwn(attempt offset) bool {
	for f, note := range t.latestNotes(attempt) {
		if f.attempt == attempt && note.RefusedOverOwn {
			return true
		}
	}
	return false
}
