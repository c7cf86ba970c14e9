package clock

import (
	"slices"

	"intentledger/internal/server/wire"
)

// When the time jumps forward at a node that may have led, its earlier stamps look older than they are. A node that
// was away has no gap there, since it saw that stretch really pass. So nodes tell each other of such steps, all of
// them store them, and no peer's word closes one. None of these functions changes its arguments.

const maxSteps = 8

// noteSteps moves a record on to nowMs. If the node has restarted, elapsedMs is unknown and 0. The jump is then taken
// for an outage, unless it makes up for an earlier step back.
func noteSteps(s *wire.ClockSteps, nowMs, elapsedMs int64, restarted bool) (next *wire.ClockSteps, stepped bool) {
	if s == nil {
		return &wire.ClockSteps{NowMs: nowMs}, false
	}
	next = &wire.ClockSteps{NowMs: nowMs, BackFromMs: s.BackFromMs, Skipped: s.Skipped}
	expectedMs, toleranceMs := s.NowMs+elapsedMs, tolerance.Milliseconds()
	makesUp := expectedMs < s.BackFromMs && s.BackFromMs <= nowMs
	switch {
	case nowMs < expectedMs-toleranceMs:
		next.BackFromMs, next.Skipped = expectedMs, without(s.Skipped, nowMs, expectedMs+toleranceMs)
	case nowMs > expectedMs+toleranceMs && (!restarted || makesUp):
		next.Skipped = withStep(s.Skipped, expectedMs, nowMs)
	default:
		return next, false
	}
	return next, true
}

// learnSteps adds a peer's steps, as far as they lie in the past.
func learnSteps(s *wire.ClockSteps, told []*wire.TimeGap) (next *wire.ClockSteps, news bool) {
	skipped := s.Skipped
	for _, step := range told {
		skipped = withStep(skipped, step.FromMs, min(step.ToMs, s.NowMs))
	}
	same := func(a, b *wire.TimeGap) bool { return a.FromMs == b.FromMs && a.ToMs == b.ToMs }
	return &wire.ClockSteps{NowMs: s.NowMs, BackFromMs: s.BackFromMs, Skipped: skipped}, !slices.EqualFunc(skipped, s.Skipped, same)
}

// withStep joins the oldest two steps if there are too many. They stay in place, so that all nodes come to the same list.
func withStep(skipped []*wire.TimeGap, fromMs, toMs int64) []*wire.TimeGap {
	if skipped = with(skipped, fromMs, toMs); len(skipped) > maxSteps {
		return with(skipped, skipped[0].FromMs, skipped[1].ToMs)
	}
	return skipped
}
