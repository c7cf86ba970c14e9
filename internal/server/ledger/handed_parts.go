package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A sale has refunds of 80 and 10. A second chat asks for the 80 by its key, is handed it, and finishes. That step counts on the
// sale, whose last part is the 10. It must also remember the 80, since its result is untrue if that one fails.

// countOnPart takes the part of an effect that a call was handed, or nil.
func (x *call) countOnPart(s *step, part *claim) {
	if part != nil && part.state == amended && requests.IsFollowUp(part.purpose()) && part.stepName != s.name {
		x.link(s, linkHandedPart, part)
	}
}

func (t rulebook) handedParts(s *step) (parts []*claim) {
	if t.graph == nil {
		return nil
	}
	for _, at := range s.linked(linkHandedPart) {
		if t.graph.amendedBy(at) == 0 {
			continue
		}
		if part := t.claimAt(at); part.stepName != s.name {
			parts = append(parts, part)
		}
	}
	return parts
}

// partsFailedSince returns those that a finished step was handed, and that have failed since it finished.
func (t rulebook) partsFailedSince(s *step) []*claim {
	parts := t.handedParts(s)
	for _, c := range take(t.activeClaims(1<<duplicate, oldestFirst), limits.MaxNeeds) { // A step has no link to a hold that it has released.
		if c.purpose() == purposeRelease && c.stepName == s.name {
			parts = append(parts, c)
		}
	}
	return slices.DeleteFunc(parts, func(part *claim) bool { return part.last < s.result || !t.failedForGood(part) })
}
