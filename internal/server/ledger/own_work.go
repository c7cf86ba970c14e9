package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
)

// A cancel takes a whole sale. So a step that means to undo its own work must not reach another's: the stay to which it has
// added a night, the hold from which it has captured one room, or the flight that it was only handed.

// objectionToUndoing is nil unless a cancel that names a claim may mean less than the sale which it would take.
func (t rulebook) objectionToUndoing(s *step, named *claim, isRollback bool) *objection {
	first, sale := t.firstPart(named), t.heir(named)
	if first.stepName == s.name || sale.state != committed {
		return nil
	}
	o := &objection{kind: notItsOwn, claims: []*claim{named, named}}
	for o.claims[1].stepName == s.name {
		o.claims[1] = t.baseOf(o.claims[1])
	}
	if t.heir(o.claims[1]).at != sale.at { // That part had ended by the time that this one was made, so it no longer names the sale.
		if sale.stepName == s.name {
			return nil
		}
		o.claims[1] = sale
	}
	switch purpose := named.purpose(); {
	case named.stepName != s.name:
		if isRollback && named.stepName != limits.DefaultImportStep { // An import with no step may be this one's.
			return o
		}
	case purpose == purposeCapture && o.claims[1].at == first.at && (named.stated.key == "" || sale.totals().held == 0) && sale.stepName == s.name:
		// All that the hold has paid is the step's own, and no other capture is to come.
	case isRollback, s.awaitsRepeat(named), purpose == purposeAdd, purpose == purposeCapture:
		return o
	}
	return nil
}

// earlierInPlaceOf returns the room or the payment of an earlier request, which a sale's step cancelled or found lost, and followed
// with the sale. It may be nil. If the step rolls the sale back, that is wanted in the earlier one's place.
func (t rulebook) earlierInPlaceOf(c *claim) *claim {
	s, own := t.mustFindStep(c.stepName), t.graph.original(c.at)
	for before := range t.members(t.graph.at(own).previous) {
		if before.commitSeq == 0 || before.stepName == s.name && before.at > s.order() {
			own = before.at
			continue
		}
		before = t.heir(before)
		wasUnlisted := before.state == compensated && before.last > own // By the step's own effect.
		if wasUnlisted || before.isLeaving() && t.cancellerOf(before) == s.name {
			return before
		}
		break
	}
	return nil
}

// outlastsRollback reports whether a sale is still wanted once its step has rolled it back, as when another step has paid with it.
func (t rulebook) outlastsRollback(c *claim) bool {
	parts := t.partsOf(c)
	first := t.firstPart(c)
	followsEndedPart := first.stepName != c.stepName && t.heir(first).at != t.heir(c).at
	return t.earlierInPlaceOf(c) != nil || followsEndedPart || t.isPayment(c) && slices.ContainsFunc(parts, func(part *claim) bool {
		return part.stepName != parts[0].stepName && requests.IsFollowUp(part.purpose()) && part.stated.key != "" && !part.givesBack() && !part.failed() && part.details().own > 0
	})
}

// staysWanted reports whether the rollback of an effect that has gone, or is going, leaves it wanted.
func (t rulebook) staysWanted(s *step, c *claim) bool {
	return c.stepName != s.name || t.outlastsRollback(c)
}
