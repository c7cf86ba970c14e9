package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/wire"
)

// A mail may have to come after a refund. That is mere order: it is judged once, before the grant, and nothing is kept of it.

// unmetAfter is nil if all that a claim must come after is done.
func (t rulebook) unmetAfter(r *v1.ClaimRequest, v *claimVerdict) *unmetNeed {
	for _, earlier := range r.After {
		named, known := t.namedByAfter(earlier)
		if !known {
			return &unmetNeed{unknownToken: earlier.Token}
		}
		if named = slices.DeleteFunc(named, v.dry.removes); len(named) == 0 {
			return &unmetNeed{after: earlier}
		}
		for _, c := range named {
			meansSale := earlier.Intent != nil && earlier.Key == ""
			for meansSale && (c.givesBack() || c.failed() && c.purpose() == purposeAdd) && c.commitSeq != 0 { // Those put no doubt on what was paid.
				c = t.baseOf(c)
			}
			if c.commitSeq == 0 || c.failed() || c.flags.has(flagPending) || !t.heir(c).sound() {
				return &unmetNeed{after: earlier, inTheWay: c}
			}
		}
	}
	return nil
}

// namedByAfter reports false for an unknown token.
func (t rulebook) namedByAfter(earlier *v1.Need) (named []*claim, known bool) {
	if earlier.Intent == nil {
		c := t.findClaimByText(earlier.Token)
		return []*claim{c}, c != nil
	}
	holders := slices.DeleteFunc(t.firstHolders(new(slotOf(earlier.Intent)), limits.MaxNeeds), func(c *claim) bool { return c.flags.has(flagWrittenOff) })
	if earlier.Key == "" {
		return holders, true
	}
	for _, sale := range holders {
		for _, purpose := range [...]v1.Purpose{purposeRefund, purposeAdd, purposeCapture} {
			if part := t.partWithKey(sale, &v1.Terms{Purpose: purpose, Key: earlier.Key}); part != nil {
				named = append(named, part)
			}
		}
	}
	return named, true
}

// comesAfterLaterWork reports whether a claim must come after an effect that its step made only later than some place, and has yet to repeat.
func (t rulebook) comesAfterLaterWork(r *v1.ClaimRequest, s *step, place offset) bool {
	return slices.ContainsFunc(r.After, func(earlier *v1.Need) bool {
		named, known := t.namedByAfter(earlier)
		return known && slices.ContainsFunc(named, func(c *claim) bool {
			first := c
			if earlier.Key == "" {
				first = t.firstPart(c)
			}
			return first.at > place && s.awaitsRepeat(first) && !first.imported()
		})
	})
}

// ledToFallback reports whether a call that had no effect may have left a later one UNMET, and another has taken that one's slot.
// Were it made now, its effect would stand beside the mail that says that there is none. The book does not say what was unmet.
func (t rulebook) ledToFallback(failed *bookedCall, s *step) bool {
	return t.env.Level >= wire.StatedLevel && slices.ContainsFunc(s.book.all(), func(early *bookedCall) bool {
		if !early.refused || !s.comesAfter(early, failed) {
			return false
		}
		n := t.noteOf(early)
		return n.Refused == v1.Reason_REASON_UNMET && t.filledAfter(early.place, regionsIn(n), s)
	})
}

// filledAfter reports whether a step has got an effect in one of some slots, since a place. A plain one may not be in its book.
func (t rulebook) filledAfter(place offset, slots []region, s *step) bool {
	first, _ := s.place(place)
	return slices.ContainsFunc(s.book.from(place+1), func(later *bookedCall) bool {
		return slices.ContainsFunc(slots, later.overlaps) && !later.isCancel() && !t.hadNoEffect(later)
	}) || len(slots) > 1 && slices.ContainsFunc(s.claims[first:min(len(s.claims), first+callsSearched)], func(e stepClaim) bool {
		return e.state != void && slices.ContainsFunc(slots, regionOf(t.claimAt(e.at).heldSlot()).overlaps)
	})
}

func (x *call) refuseAsEarly(u *unmetNeed) *v1.Result {
	switch {
	case u.inTheWay != nil:
		return x.refuse(v1.Reason_REASON_UNMET, []*claim{u.inTheWay}, "it must come after a call that is not done, or no longer stands: %v", u.inTheWay)
	case u.after.Key != "":
		return x.refuse(v1.Reason_REASON_UNMET, nil, "it must come after the follow-up with the key %q, which has not been made", u.after.Key)
	}
	return x.refuse(v1.Reason_REASON_UNMET, nil, "it must come after an effect of the kind %q, and none stands that matches", u.after.Intent.GetKind())
}

// precedes reports whether a call of a turn is one that another must come after.
func (c *turnCall) precedes(earlier *v1.Need) bool {
	return c.meets(earlier) && (earlier.Key == "" || naming.SameKey(earlier.Key, c.Claim.Terms.GetKey()))
}

// plans reports whether one of the turn's calls so far is that.
func (u *turn) plans(earlier *v1.Need) bool {
	return slices.ContainsFunc(u.planned, func(c *turnCall) bool { return c.precedes(earlier) })
}
