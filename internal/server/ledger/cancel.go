package ledger

import (
	"cmp"
	"math"

	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// What rules 1 to 3 say of a step that asks to cancel an effect.

// objectionToCancel is nil if the request may go on. losesNeed says that the effect is about to be unfounded.
func (t rulebook) objectionToCancel(s *step, c *claim, seen string, losesNeed bool) *objection {
	if next := t.othersSuccessor(c, s); next != nil {
		return &objection{kind: hasSuccessor, claims: []*claim{c, next}}
	}
	if c.endedUnowned() {
		return t.undoneBy(s) // It cancels nothing, so its view does not matter.
	}
	if !c.stands() {
		return t.cancelledDuringPause(s, c, seen)
	}
	if c.flags.has(flagOvertaken) {
		return &objection{kind: mayHaveSuccessor, claims: []*claim{c}}
	}
	if o := t.outdated(s, seen); o != nil {
		return o
	}
	if next := t.foundAmendment(c); next != nil {
		if o := t.mayChange(s, next, true); o != nil && !t.onlySettles(next) && !next.unfounded() {
			return o
		}
	}
	if losesNeed || c.unfounded() {
		return nil // It is anybody's to mend.
	}
	return t.mayCancel(s, c)
}

// partToCancel returns the claim that a cancel of c is for. Any token of a payment cancels it through its stated
// follow-ups and its refunds, and that of any sale through the step's own. Any token names an effect that is going or gone, as when a cancel that adopted an amendment comes again.
func (t rulebook) partToCancel(s *step, c *claim) *claim {
	last := t.heir(c)
	if !last.stands() {
		return last
	}
	for part := last; part.at != c.at; part = t.baseOf(part) {
		addsMoney := part.purpose() == purposeAdd && t.isPayment(last)
		isOwn := part.stepName == s.name && t.firstPart(c).stepName != s.name
		if !addsMoney && !isOwn && !t.onlySettles(part) || t.isFailedRaise(part) {
			return c
		}
	}
	return last
}

// isFailedRaise reports whether a part was granted to raise its sale's total. Its failure has taken that out of its amount.
func (t rulebook) isFailedRaise(part *claim) bool {
	if !part.failed() || part.purpose() != unstated {
		return false
	}
	var granted fact
	t.readKind(part.at, factGranted, &granted)
	return granted.status.amount > t.baseOf(part).amount
}

// foundAmendment returns an amendment of c that has happened, and that nobody has adopted, or nil. A cancel
// of c adopts it, since its step may never be retried.
func (t rulebook) foundAmendment(c *claim) *claim {
	if next := t.openSuccessor(c); c.state == committed && next != nil && next.state == found && t.graph.amendedBy(next.at) != 0 {
		return next
	}
	return nil
}

// cancelledDuringPause is nil unless a resumed run asks to cancel an effect, and does not know that another step has.
// It may have chosen this one of several, and would be told that it had made a change.
func (t rulebook) cancelledDuringPause(s *step, c *claim, seen string) *objection {
	ch := t.lastChangeOf(c)
	if ch == nil || !t.succeededByOther(c, s) || s.hasLink(linkRival, c.at) {
		return nil
	}
	o := objection{kind: viewStale, view: t.viewOf(s, seen)}
	if o.view.position < s.began {
		o.addIfUnseen(t, s, ch, nil)
	}
	return o.ifAny()
}

// othersSuccessor returns what stands, or is being booked, in place of an effect that another step has changed.
// It is nil if nothing does, or if that is the step's own.
func (t rulebook) othersSuccessor(c *claim, s *step) *claim {
	if c.state != cancelling && c.state != compensated || t.cancellerOf(c) == s.name {
		return nil
	}
	last := c
	for next := t.nextInPlaceOf(last); next != nil; next = t.nextInPlaceOf(last) {
		last = next
	}
	if last == c || last.stepName == s.name || !last.state.holds() || last.state == cancelling {
		return nil
	}
	return last
}

// nextInPlaceOf returns the successor of an effect that has gone, or nil. A step that cancels and then books
// names no base, so its later claim of the same kind and subject counts as one.
func (t rulebook) nextInPlaceOf(c *claim) *claim {
	if c.stands() {
		return nil
	}
	if next := t.successorOf(c); next != nil {
		return next
	}
	change := t.lastChangeOf(c)
	if change == nil || change.attempt == 0 {
		return nil
	}
	owner := t.stepNameOf(change.attempt)
	var leaving *claim // The step may have booked several. One that stays counts before one that is being cancelled.
	for _, other := range t.holdersOrClaimsSince(new(c.heldSlot().atAnyTime()), owner, change.at) {
		switch {
		case other.at <= change.at || other.stepName != owner || other.state.late():
		case other.state != cancelling:
			return other
		default:
			leaving = cmp.Or(leaving, other)
		}
	}
	return leaving
}

const factsSearchedForASuccessor = 2_000

// holdersOrClaimsSince returns a slot's holders, oldest first. If they are many, it has the first few, and the next that a step claimed after an offset.
func (t rulebook) holdersOrClaimsSince(wanted *slot, stepName string, since offset) []*claim {
	holders := t.holders(wanted)
	if len(holders) < limits.MaxRefusalClaims {
		return oldestOf(holders, noLimit)
	}
	left := factsSearchedForASuccessor
	for at := range t.factsBeyond(since, false) {
		if left--; left < 0 {
			break
		}
		var f fact
		if t.read(at, &f); f.kind != factGranted || f.terms.kind != wanted.kind {
			continue
		}
		if c := t.claimAt(at); c.stepName == stepName && c.state.holds() && c.overlaps(wanted) {
			if holders = append(holders, c); c.state == committed {
				break
			}
		}
	}
	return oldestOf(holders, noLimit)
}

func (s slot) atAnyTime() slot {
	return slot{kind: s.kind, subject: s.subject, from: math.MinInt64, to: math.MaxInt64}
}

// endedUnowned reports whether an effect has gone, and no step owns what follows it.
func (c *claim) endedUnowned() bool {
	return c.state == compensated && c.commitSeq != 0 && c.cancelledBy == 0
}

// takeOver makes an attempt's step the owner of what follows an effect that had ended by itself.
func (x *call) takeOver(c *claim, attempt offset) {
	if c.endedUnowned() {
		f := x.move(c, compensated, causeNoted)
		f.attempt, f.status.cancelledBy = attempt, attempt
		x.record(&f, nil, c)
	}
}

// cancelGone is what a cancel does to an effect that has gone already, or is going.
func (x *call) cancelGone(s *step, c *claim) {
	if x.givesUp(s, c) {
		x.note(s.began, c.at, &wire.Note{GivenUp: true})
	}
	x.takeOver(c, s.began)
}

// givesUp reports whether a cancel is for an effect that the step had begun to replace, and now does without.
func (t rulebook) givesUp(s *step, c *claim) bool {
	return t.graph.at(c.at).vacated && t.cancellerOf(c) == s.name && t.successorOf(c) == nil
}
