package ledger

import (
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A task may require effects by a deadline, as a room must be paid for within 15 minutes. The store lists the task for an
// upkeep command at that time. From then on, whenever those effects are missing, all that stands is listed as overdue.
// A deadline that cancels closes the task instead, unless it has been met since it passed. The task keeps a wire.Due.

// deadlineActor is who closes such a task.
const deadlineActor = "its deadline"

// dueAtMs is 0 unless the task waits for its deadline.
func (t *taskState) dueAtMs() int64 {
	if t.due == nil || t.due.Passed || t.closure != nil {
		return 0
	}
	return t.due.Deadline.AtMs
}

// followsDeadline reports whether each change to the task is held against its deadline.
func (t *taskState) followsDeadline() bool { return t.due.GetPassed() || t.due.GetMissed() }

func (t *taskState) missesDeadline() bool { return t.due.GetMissed() && t.closure == nil }

// sameDeadline reports whether a SetTask's deadline asks for nothing else than a stored one. Either may be nil.
func sameDeadline(asked *v1.Deadline, stored *wire.Due) bool {
	had := stored.GetDeadline()
	if asked == nil || len(asked.Requires)+len(had.GetRequires()) == 0 {
		return true
	}
	sameTime := asked.WithinMs == had.GetWithinMs() && (asked.WithinMs != 0 || asked.AtMs == had.GetAtMs())
	return sameTime && asked.Otherwise == had.GetOtherwise() && slices.EqualFunc(asked.Requires, had.GetRequires(), (*v1.Intent).EqualVT)
}

// deadlinePayload is that of a set fact. It is empty if the task keeps the deadline that it has.
func (x *call) deadlinePayload(asked *v1.Deadline) []byte {
	if sameDeadline(asked, x.due) {
		return nil
	}
	due := &wire.Due{Deadline: asked.CloneVT(), SetAtMs: x.unixMs}
	if asked.WithinMs != 0 {
		due.Deadline.AtMs = x.unixMs + int64(asked.WithinMs)
	}
	return encodeNote(&wire.Note{Due: due})
}

// deadlineSetBy is nil if a set fact left the deadline as it was.
func deadlineSetBy(set *fact) *wire.Due {
	if len(set.payload) == 0 {
		return nil
	}
	var note wire.Note
	decodeNote(set, &note)
	return note.Due
}

// foldDue does nothing with nil.
func (t folder) foldDue(due *wire.Due) {
	switch {
	case due == nil:
	case due.Deadline == nil: // It says only how far the ledger has come.
		due.Deadline, due.SetAtMs = t.due.GetDeadline(), t.due.GetSetAtMs()
		t.due = due
	case len(due.Deadline.Requires) == 0:
		t.due = nil
	default:
		t.due = due
	}
}

// dueTag begins the deadline in a summary.
const dueTag = 0xe5

func (t *totals) codeDue(c *codec) {
	if t.due == nil && (!c.Reading || len(c.Buf) == 0 || c.Buf[0] != dueTag) {
		return
	}
	c.Byte(new(uint8(dueTag)))
	encoded := string(encodeNote(&wire.Note{Due: t.due}))
	c.Text(&encoded)
	if c.Reading {
		t.due = deadlineSetBy(&fact{payload: []byte(encoded)})
		if t.due.GetDeadline() == nil {
			panic(history.Corrupt("a summary has a deadline that requires nothing"))
		}
	}
}

func (x *call) noteDue(missed, spared bool, effectsLeft uint64) {
	if d := x.due; !d.Passed || d.Missed != missed || d.Spared != spared || d.EffectsLeft != effectsLeft {
		x.note(0, 0, &wire.Note{Due: &wire.Due{Passed: true, Missed: missed, Spared: spared, EffectsLeft: effectsLeft}})
	}
}

// passDeadline is part of an upkeep command. A cancellation cannot be undone, so only time that the partition has served
// counts, as for retention. A held partition may have lost the very payment.
func (x *call) passDeadline(seen *wire.SeenTime) {
	at := x.dueAtMs()
	if at != 0 && x.unixMs >= at && !x.env.Held && (seen == nil || seen.NowMs >= at && clock.PassedMs(seen, x.due.SetAtMs) >= at-x.due.SetAtMs) {
		if !x.searchCoverage(onePiece) {
			x.unfinished = true
			return
		}
		x.noteDue(false, x.due.Deadline.Otherwise != v1.Overdue_OVERDUE_CANCEL, 0)
	}
}

// deadlineNeedsUpkeep reports whether claims are left to list as overdue, or to take off the list.
func (t *taskState) deadlineNeedsUpkeep() bool {
	if t.missesDeadline() {
		return t.due.EffectsLeft > 0
	}
	return t.overdueClaims() > 0
}

// followDeadline ends a command that has changed a task with a deadline.
func (x *call) followDeadline() {
	if x.due.GetPassed() && x.closure == nil {
		if missing := x.overdue(); len(missing) > 0 {
			x.missDeadline(missing)
		} else {
			x.noteDue(false, true, 0)
		}
	}
	if x.overdueClaims() > 0 {
		x.clearMootEnds()
	}
	if len(x.moved) > 0 {
		x.followMoves()
	}
}

func (t *taskState) overdueClaims() int {
	if t.active.loose == nil {
		return 0
	}
	return t.active.loose.overdue.Len()
}

// missDeadline lists the newest effects that are left to list, and then closes the task if that is due.
func (x *call) missDeadline(missing []*v1.Intent) {
	left := x.due.EffectsLeft
	if !x.due.Missed {
		left = x.lastEffect
	}
	n := min(left, dependentsPerCommand)
	for _, at := range x.effectsAfter(left-n, int(n)) {
		if c := x.findClaim(x.claimAsOf(at).token); c.state == committed && !x.needsNoUndoing(c) {
			x.setEnds(c, c.ends|endOverdue)
		}
	}
	left -= n
	anyStands := x.overdueClaims()+x.active.uncommitted > 0
	x.noteDue(true, x.due.Spared || !anyStands && left == 0, left)
	switch {
	case x.due.Spared || !anyStands || slices.ContainsFunc(missing, x.mayYetCome):
	case !x.env.Held:
		x.actor, x.keyID = deadlineActor, 0
		x.close(&v1.CloseTaskRequest{Cancel: true, Note: "the task lacked " + intentWords(missing[0])})
	case left == 0: // It is to pass anew at the hold's release.
		x.note(0, 0, &wire.Note{Due: &wire.Due{Missed: true}})
	}
}

// listIfOverdue follows the commit of an effect.
func (x *call) listIfOverdue(c *claim) {
	if x.missesDeadline() && !x.needsNoUndoing(c) && len(x.overdue()) > 0 {
		x.setEnds(c, c.ends|endOverdue)
	}
}

// mayYetCome reports whether a call for an intent has no result yet, or a person has yet to say whether it stands.
// So it does if a live attempt is halfway, as between a hold and its capture. And a task that had paid in time, and whose step
// then took that payment back, is in the middle of a change, however long its worker is dead or its next step takes.
func (t rulebook) mayYetCome(intent *v1.Intent) bool {
	wanted := slotOf(intent)
	holders := t.firstHolders(&wanted, limits.MaxNeeds) // If there are more, any of the rest may be such a call.
	undecided := func(c *claim) bool {
		return c.state.pending() || c.flags.has(flagPending) || c.flags.has(flagDisputed) ||
			t.uncaptured(c) && t.stepOf(t.attemptOf(t.firstPart(c).at)).live()
	}
	madeAnew := func(c *claim) bool {
		hadPaid := c.commitSeq != 0 && !t.uncaptured(c) && !t.awaitsResult(c)
		return c.cancelledBy != 0 && (hadPaid || c.want != notWanted && t.stepOf(c.cancelledBy).live())
	}
	return len(holders) == limits.MaxNeeds || slices.ContainsFunc(holders, undecided) || slices.ContainsFunc(t.lostIn(&wanted), madeAnew) ||
		slices.ContainsFunc(t.latelyGoneFrom(&wanted), madeAnew)
}

func deadlineWords(due *wire.Due) string {
	d := due.Deadline
	if len(d.Requires) == 0 {
		return "no deadline"
	}
	words := intentWords(d.Requires[0])
	if more := len(d.Requires) - 1; more > 0 {
		words += fmt.Sprintf(" and %d more", more)
	}
	words += fmt.Sprintf(" due in %d ms", d.AtMs-due.SetAtMs)
	if d.Otherwise == v1.Overdue_OVERDUE_CANCEL {
		words += " or the task is cancelled"
	}
	return words
}

// showDeadline is part of GetTask.
func (t presenter) showDeadline(r *v1.GetTaskResponse) {
	r.Deadline = t.due.GetDeadline().CloneVT()
	if t.missesDeadline() {
		r.Overdue = rulebook{t}.overdue()
	}
}
