package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// ruleOnNeedsOfHold judges a capture that names no needs as if it named its hold's. So it takes no money for a room that has
// ended, nor on an approval from before the room changed. Its grant still has the hold's needs, and clears no listing.
func (t rulebook) ruleOnNeedsOfHold(hold *claim, r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	if r.Terms.Purpose != purposeCapture || len(r.Needs) > 0 || hold.state != committed {
		return claimGranted
	}
	var needs []*v1.Need
	for _, wanted := range t.graph.at(hold.at).wants {
		needs = append(needs, &v1.Need{Intent: wanted.intent()})
	}
	if len(needs) == 0 && (hold.ends.has(endBaseLost) || slices.ContainsFunc(t.standingNeeds(hold), v.dry.removes)) { // It named them by token.
		return v.misstated(v1.Reason_REASON_UNMET, []*claim{hold}, "an effect that the hold needs has gone; release the hold, or name what the capture needs")
	}
	bases, unmet := t.findNeedsAfter(&v.dry, needs, nil)
	if v.unmet = unmet; unmet != nil {
		return claimUnmet
	}
	needs = append(needs, &v1.Need{Intent: v.slot.intent()}) // The hold may be another than the caller has seen.
	if v.objection = t.needsOutdated(v.step, r.Seen, needs, bases); v.objection != nil {
		return claimObjected
	}
	return claimGranted
}

// isBeingCaptured reports whether a claim is a hold whose first capture is under way. Word of its end may then be of all of it, or of the rest.
func (t rulebook) isBeingCaptured(c *claim) bool {
	if c.purpose() != purposeHold {
		return false
	}
	next := t.openSuccessor(t.heir(c))
	return next != nil && next.purpose() == purposeCapture && t.onlyHeld(t.heir(c))
}

// lapseAfterCapture follows each move, and acts on such word once the capture has been committed or has come to nothing.
func (x *call) lapseAfterCapture(c *claim) {
	if c.purpose() != purposeCapture {
		return
	}
	if hold := x.firstPart(c); hold.flags.has(flagLapsed) {
		x.endAtProvider(hold, func(c *claim, to state) fact { return x.move(c, to, causeReport) })
	}
}
