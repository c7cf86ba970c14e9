package ledger

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
)

// After a restore a task may have forgotten attempts and claims that the world still remembers.
// Env.Floor divides its past from its future: what is issued from then on lies above the floor,
// and so is new, and a claim below it may have moved on in the history that was lost.

// Fence ends every live attempt, because the task's partition is being held.
func (t *Task) Fence(unixMs int64) {
	for t.Attempts() > 0 {
		t.FenceSome(unixMs, noLimit)
	}
}

// callsPerFence is how many calls under way count as one more attempt.
const callsPerFence = 8

// FenceSome is Fence for at most limit attempts, the oldest first. It returns how much of the limit it has used, which is all if any are left.
func (t *Task) FenceSome(unixMs int64, limit int) int {
	t.enter()
	defer t.leave()
	x := t.callAt(unixMs)
	used := min(x.fenceHeld(limit)+x.callsEnded/callsPerFence, limit)
	if x.followReserves(); x.live.Len() > 0 {
		return limit
	}
	return used
}

func (x *call) fenceHeld(limit int) (ended int) {
	for ended < limit && x.live.Len() > 0 && x.end(x.live.Next(0, oldestFirst), causeHeld, nil) {
		ended++
	}
	return ended
}

// awaitsFencing reports that the partition is held, and has yet to come to the task's attempts.
func (t rulebook) awaitsFencing() bool {
	return t.env.Held && t.live.Len() > 0 && t.live.Next(0, oldestFirst).epoch <= t.floor()
}

// LastFence is that of the task's latest claim.
func (t *Task) LastFence() uint64 {
	if t.rests() {
		return t.resting.lastFence
	}
	return t.lastFence
}

func (t rulebook) nextFence() uint64        { return max(t.lastFence, t.floor()) + 1 }
func (t rulebook) nextEpoch(s *step) uint64 { return max(s.epoch, t.floor()) + 1 }

// Restored reports whether the claim with that fence was granted before the latest hold.
func (e *Env) Restored(task string, fence uint64) bool { return fence <= e.FloorOf(task) }

// FloorOf is the partition's floor, or else the one that a task has brought from an earlier cluster.
func (e *Env) FloorOf(task string) uint64 {
	if e.InheritedFloor == nil {
		return e.Floor
	}
	return e.InheritedFloor(task)
}

func (t *factLog) floor() uint64 { return t.env.FloorOf(t.key.Name) }

// cancelledInLostHistory reports whether a finding is an operator's word, during a hold, that an
// effect has been undone although the ledger remembers no cancellation.
func (x *call) cancelledInLostHistory(c *claim, finding *v1.Finding) bool {
	stands := c.state == committed || c.state == found || c.state == inDoubt
	return x.env.Held && stands && finding.Manual && finding.Outcome == v1.Outcome_OUTCOME_CANCELLED
}

// keepRefunds leaves a charge wanted, with its refunds, in the fact of such a finding. A step may have cancelled it in order to pay anew,
// so the operator's word is no choice to do without it.
func (x *call) keepRefunds(f *fact, c *claim, finding *v1.Finding) {
	toldLate := finding.FromStatement && c.state == committed && c.flags.has(flagDisputed) // Its line was pending in the hold.
	if f.status.state == compensated && (x.cancelledInLostHistory(c, finding) || toldLate) && x.hasNeeds(c) {
		f.status.want = wantedForNeeds
	}
}

// codeSkippedFences stores nothing for a task that has had no claim since a hold.
func (t *totals) codeSkippedFences(c *codec) { history.Optional(c, skippedFencesTag, &t.skippedFences) }
