package ledger

import (
	"slices"

	"intentledger/internal/server/ledger/limits"
)

// A closed task adopts what was found. If the close cancels, it then undoes the effects, newest first.

// unwind does what lost bases and a close ask for. It follows each change that no attempt made.
func (x *call) unwind() {
	x.followMoves()
	if x.closure == nil || x.fencing() { // A claim that is about to fall in doubt must hold up older ones.
		return
	}
	x.adoptWhatStays()
	x.clearMootEnds()
	if len(x.moved) > 0 {
		x.followMoves()
	}
	if !x.closure.cancel {
		return
	}
	if c := x.nextToCancel(); c != nil {
		f := x.move(c, cancelling, causeClosed)
		x.record(&f, nil, c)
	}
}

// adoptWhatStays puts FOUND effects in the list of effects, although no attempt can adopt them now.
// It looks at those that the close would come to first.
func (x *call) adoptWhatStays() {
	way := oldestFirst
	if x.closure.cancel {
		way = newestFirst
	}
	nearest := oldestOf(take(x.activeClaims(anyFound, way), adoptedPerCommand), noLimit)
	for _, c := range nearest {
		if x.closure.cancel && !x.staysForNow(c) {
			continue
		}
		x.record(new(x.commitment(nil, c, c.amount, causeClosed)), nil, c)
		if x.closure.cancel {
			x.listIfItMatters(c)
		}
	}
}

// cancellationWaits reports whether a provider must answer before anything more is cancelled. If not,
// it returns the newest FOUND claim, if any. A claim that was never committed counts as newer than
// every commit, and one in doubt holds up all that are older.
func (t *taskState) cancellationWaits() (newestFound *claim, waits bool) {
	newest := t.nextActive(anyInDoubt|anyFound, newestFirst.Start(), newestFirst)
	for newest != nil && t.closeGoesPast(newest) {
		newest = t.nextActive(anyInDoubt|anyFound, newestFirst.Beyond(newest.at), newestFirst)
	}
	return newest, t.countActive(anyCancelling) > 0 || newest != nil && newest.state == inDoubt
}

// nextToCancel returns nil if there is none, or none yet.
func (x *call) nextToCancel() *claim {
	switch c, waits := x.cancellationWaits(); {
	case waits:
		return nil
	case c == nil:
		return x.nextCommitToCancel()
	case x.staysForNow(c):
		return nil // The next upkeep adopts it.
	default:
		return c
	}
}

// nextCommitToCancel moves the cursor back to a commit that can be cancelled, or by unwindEffects.
func (x *call) nextCommitToCancel() (next *claim) {
	cursor := x.closure.cursor
	if cursor == 0 {
		return nil
	}
	passed, n := fact{kind: factPassed, number: cursor}, min(cursor, unwindEffects)
	for _, at := range slices.Backward(x.effectsAfter(cursor-n, int(n))) {
		if then := x.claimAsOf(at); then.state == committed && then.commitSeq == passed.number {
			c := x.heir(x.findClaim(then.token)) // The close itself may have adopted an amendment.
			if c.state == committed && !x.staysForNow(c) {
				next = c
				break
			}
			x.listIfItMatters(c)
			passed.kept += uint64(count(c.state == committed && c.at == then.at))
		}
		passed.number--
	}
	if passed.number != cursor {
		x.record(&passed, nil, nil)
	}
	return next
}

// staysForNow reports whether a close that cancels passes an effect: it cannot be undone, or
// something that it needs still stands. So a charge is refunded only once its bookings have gone.
func (t rulebook) staysForNow(c *claim) bool {
	if t.kept(c) || t.needsNoUndoing(c) {
		return true
	}
	for base := range t.namedByNeeds(c) {
		if !t.hasBase(base.at, c) && !t.needsNoUndoing(base) && (base.at < c.at || !t.waitsInRing(base, c)) { // Those that need each other would all stay for ever.
			return true
		}
	}
	return false
}

// waitsInRing reports whether a later effect waits, through others, for an earlier one that needs it. Every ring has such a pair.
func (t rulebook) waitsInRing(later, earlier *claim) bool {
	waiting, seen := []*claim{later}, map[offset]bool{later.at: true}
	for i := 0; i < min(len(waiting), limits.MaxNeeds); i++ {
		for base := range t.namedByNeeds(waiting[i]) {
			if t.hasBase(base.at, waiting[i]) {
				continue
			}
			if base.at == earlier.at {
				return true
			}
			if !seen[base.at] {
				waiting, seen[base.at] = append(waiting, base), true
			}
		}
	}
	return false
}

// needsNoUndoing reports whether an effect is of a provider that says so, as one of mails does.
func (t rulebook) needsNoUndoing(c *claim) bool {
	return t.settingsOf(c.provider).GetNothingToUndo()
}

// listIfItMatters is for an effect that the close passes. One that cannot be undone is left to a person, unless it needs
// no undoing.
func (x *call) listIfItMatters(c *claim) {
	if c.state == committed && x.kept(c) && !x.needsNoUndoing(c) && !c.flags.has(flagWrittenOff) {
		x.setFlags(c, c.flags|flagCancelRefused)
	}
}

// cancelIfPassed cancels an effect that the close has passed, once all that it needed has gone. It also cancels
// an amendment that the close has adopted after its base had ended, since no earlier commit leads to that one.
func (x *call) cancelIfPassed(c *claim) {
	if x.closure == nil || !x.closure.keeps(&c.status) {
		return
	}
	orphan := x.committedAmendment(c) && x.baseOf(c).state != amended && !c.flags.has(flagCancelDropped)
	if (c.unfounded() || orphan) && x.openSuccessor(c) == nil && !x.staysForNow(c) {
		f := x.move(c, cancelling, causeClosed)
		x.record(&f, nil, c)
	}
}
