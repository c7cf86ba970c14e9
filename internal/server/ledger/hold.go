package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// After a restore a task may have forgotten attempts and claims that the world still remembers.
// Env.Floor divides its past from its future: what is issued from then on lies above the floor,
// and so is new, and a claim below it may have moved on in the history that was lost.

// Fence ends every live attempt, because the task's partition is being held.
func (t *Task) Fence(unixMs int64) {
	defer t.history.release()
	x := call{Task: t, unixMs: unixMs}
	for _, s := range slices.Collect(t.live.values()) {
		x.end(s, causeHeld, nil)
	}
}

// LastFence is that of the task's latest claim.
func (t *Task) LastFence() uint64 { return t.lastFence }

func (t *Task) nextFence() uint64        { return max(t.lastFence, t.env.Floor) + 1 }
func (t *Task) nextEpoch(s *step) uint64 { return max(s.epoch, t.env.Floor) + 1 }

// Restored reports whether the claim with that fence was granted before the latest hold.
func (e *Env) Restored(fence uint64) bool { return fence <= e.Floor }

// cancelledInLostHistory reports whether a finding is an operator's word, during a hold, that an
// effect has been undone although the ledger remembers no cancellation.
func (x *call) cancelledInLostHistory(c *claim, finding *v1.Finding) bool {
	stands := c.state == committed || c.state == found || c.state == inDoubt
	return x.env.Held && stands && finding.Manual && finding.Outcome == v1.Outcome_OUTCOME_CANCELLED
}

// codeSkippedFences stores nothing for a task that has had no claim since a hold.
func (t *totals) codeSkippedFences(c *codec) { optional(c, skippedFencesTag, &t.skippedFences) }
