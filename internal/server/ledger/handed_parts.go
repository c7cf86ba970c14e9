package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// A step's result rests on the parts that answered its calls. countOnPart records such a part, and undoerOf says whether it
// still stands, has failed, or has gone with its sale.
//
// A sale has refunds of 80 and 10. A second chat asks for the 80 by its key, is handed it, and finishes. That step counts on the
// sale, whose last part is the 10. It must also remember the 80, since its result is untrue if that one fails.

// countOnPart takes the part that a call was handed, or nil. The step's own needs no link while it is its sale's last,
// since whatever happens to it next makes one.
func (x *call) countOnPart(s *step, part *claim) {
	switch {
	case part == nil:
	case part.stepName == s.name:
		if x.amendedByOther(s, part.at) {
			x.link(s, linkRelies, part)
		}
	case part.state.holds() && x.env.Level < wire.EvidenceLevel: // An earlier release would take it for the step's own.
	case requests.IsFollowUp(part.purpose()), part.state == compensated && x.onlyHeld(part): // A hold that has gone answers a release.
		x.link(s, linkHandedPart, part)
	}
}

// handedParts returns the parts of other steps' that have answered a step's follow-ups.
func (t rulebook) handedParts(s *step) (parts []*claim) {
	for _, at := range s.linked(linkHandedPart) {
		if t.graph.amendedBy(at) == 0 && (t.changeLog == nil || t.changeLog.latest[at] == nil) {
			continue // It is one of the step's own early claims, which may be thousands.
		}
		if part := t.claimAt(at); part.stepName != s.name {
			parts = append(parts, part)
		}
	}
	return parts
}

// lostEffects returns the first claims that make a finished step's result untrue.
func (t rulebook) lostEffects(s *step) (lost []*claim) {
	add := func(c *claim) {
		if c != nil && !hasClaim(lost, c) {
			lost = append(lost, c)
		}
	}
	for _, at := range t.mayBeUndone(s) {
		if add(t.undoerOf(s, t.claimAt(at))); len(lost) == limits.MaxRefusalClaims {
			return lost
		}
	}
	alone := t.handedParts(s) // The step counts on their sales only by another link.
	for c := range t.activeClaims(1<<duplicate, oldestFirst) {
		if c.purpose() == purposeRelease && c.stepName == s.name { // A step has no link to a hold that it has released.
			alone = append(alone, c)
		}
	}
	for _, part := range alone {
		if len(lost) < limits.MaxRefusalClaims && t.failedSinceFinish(s, part) {
			add(part)
		}
	}
	return lost
}

// undoerOf is nil if a part that a finished step counts on still stands. Otherwise it is the part itself, if that has failed,
// or else the part in which its sale went or was changed.
func (t rulebook) undoerOf(s *step, part *claim) *claim {
	if t.failedSinceFinish(s, part) {
		return part
	}
	c := part
	for c.state == amended && (!c.flags.has(flagChanged) || t.successorOf(c).stepName == s.name) {
		c = t.successorOf(c)
	}
	if last := t.lastChangeOf(c); last != nil && last.at < s.result {
		return nil // Its Finish passed, so its caller had been told of that change, or had asked for it.
	}
	byItself := t.cancellerOf(c) == s.name
	if c.state == compensated && byItself {
		return nil
	}
	failedInPart := c.flags.has(flagDisputed) || c.halfCancelled() && !byItself || c.flags.has(flagEnded) && t.committedAmendment(c) && c.purpose() == unstated
	if failedInPart || c.gone() && (c.state != duplicate || !byItself) {
		return c
	}
	return nil
}

// failedSinceFinish reports whether a stated follow-up has failed for good, and had not when a step finished.
func (t rulebook) failedSinceFinish(s *step, part *claim) bool {
	if part.last < s.result || !t.failedForGood(part) {
		return false
	}
	for at := range t.factsBeyond(part.at, false) {
		var f fact
		if t.read(at, &f); at > s.result || f.kind == factMoved && f.claim == part.at && f.status.failed() {
			return at > s.result
		}
	}
	return true
}

// earlyClaims returns those that a finished step made too long before its end for a search.
func (t rulebook) earlyClaims(s *step) []offset {
	handed := t.handedParts(s)
	return slices.DeleteFunc(slices.Clone(s.linked(linkMadeEarly)), func(at offset) bool {
		return slices.ContainsFunc(handed, func(part *claim) bool { return part.at == at })
	})
}
