package ledger

import "intentledger/internal/server/wire"

// A check repeats a call only while the provider still remembers its key, so a claim must never
// look younger than it is. These rules keep what each clock has shown of its age.

const (
	// A worker's clock may trail the leader's by this much before the difference is recorded.
	lagTolerance = 1_000
	// A claim's stamp may be this far ahead of a leader's clock before it counts as in the future.
	futureTolerance = 2_000
)

// StampedInFuture reports whether a claim's stamp shows that one of two clocks is wrong.
func StampedInFuture(claimedAtMs, unixMs int64) bool { return claimedAtMs > unixMs+futureTolerance }

// workerLagMs is how much earlier than the leader's a worker's clock puts a grant, or 0.
func (x *call) workerLagMs(workerMs int64) uint64 {
	if lag := x.unixMs - workerMs; workerMs > 0 && lag > lagTolerance {
		return uint64(lag)
	}
	return 0
}

// futureFlag is flagFuture if this leader finds the claim stamped in the future. Time would
// otherwise catch up with the stamp, and an old claim pass for a young one.
func (x *call) futureFlag(c *claim) flags {
	if StampedInFuture(x.bornMs+c.claimedMs, x.unixMs) {
		return flagFuture
	}
	return 0
}

// checkable reports whether a claim in this status is handed to checks.
func (s *status) checkable() bool { return s.state == inDoubt || s.flags.has(flagWatched) }

// noteClocks follows a finding, and records what it and this leader's clock show of the claim's age.
func (x *call) noteClocks(c *claim, s *wire.Settlement) {
	if !c.checkable() {
		return
	}
	f := x.move(c, c.state, causeNoted)
	if s.Finding.StampedInFuture {
		f.status.flags |= flagFuture
	}
	if c.state == inDoubt {
		f.status.waitedMs = max(c.waitedMs, s.WaitedMs)
	}
	if f.status != c.status {
		x.record(&f, nil, c)
	}
}
