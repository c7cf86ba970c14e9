package clock

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/wire"
)

// When the time jumps forward at a node that may have led, its earlier stamps look older than they are. A node that
// was away has no gap there, since it saw that stretch really pass. So nodes tell each other of such steps, all of
// them store them, and no peer's word closes one. None of these functions changes its arguments.

// noteSteps moves a record on to nowMs. If the node has restarted, elapsedMs is unknown and 0. The jump is then taken
// for an outage, unless it may make up for an earlier step back, in whole or in part.
func noteSteps(s *wire.ClockSteps, nowMs, elapsedMs int64, restarted bool) (next *wire.ClockSteps, stepped bool) {
	if s == nil {
		return &wire.ClockSteps{NowMs: nowMs}, false
	}
	next = &wire.ClockSteps{NowMs: nowMs, BackFromMs: s.BackFromMs, Skipped: s.Skipped}
	expectedMs, toleranceMs := s.NowMs+elapsedMs, tolerance.Milliseconds()
	makesUp := expectedMs < s.BackFromMs
	switch {
	case nowMs < expectedMs-toleranceMs:
		next.BackFromMs, next.Skipped = max(s.BackFromMs, expectedMs), without(s.Skipped, nowMs, expectedMs+toleranceMs)
	case nowMs > expectedMs+toleranceMs && (!restarted || makesUp):
		next.Skipped = limited(with(s.Skipped, expectedMs, nowMs))
	default:
		return next, false
	}
	return next, true
}

// learnSteps adds a peer's steps, as far as they lie in the past.
func learnSteps(s *wire.ClockSteps, told *wire.ClockWord) (next *wire.ClockSteps, news bool) {
	skipped := limited(union(s.Skipped, without(told.Skipped, s.NowMs, math.MaxInt64)))
	next = &wire.ClockSteps{NowMs: s.NowMs, BackFromMs: max(s.BackFromMs, told.BackFromMs), Skipped: skipped}
	return next, next.BackFromMs != s.BackFromMs || digest(skipped) != digest(s.Skipped)
}

// limited joins the oldest steps if there are too many. They stay in place, so that all nodes come to the same list.
func limited(skipped []*wire.TimeGap) []*wire.TimeGap {
	if extra := len(skipped) - maxGaps; extra > 0 {
		return with(skipped, skipped[0].FromMs, skipped[extra].ToMs)
	}
	return skipped
}

// digest lets two nodes see that they have the same steps, so that pings need not carry them.
func digest(skipped []*wire.TimeGap) uint64 {
	if len(skipped) == 0 {
		return 0
	}
	return xxhash.Sum64(wire.Encode(&wire.ClockSteps{Skipped: skipped}))
}
