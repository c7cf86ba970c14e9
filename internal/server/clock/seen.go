package clock

import (
	"cmp"
	"slices"

	"intentledger/internal/server/wire"
)

// Even a time that all nodes agree on may be wrong. So a node counts only the time that it has seen pass on its monotonic
// clock, or that a peer has. A wire.SeenTime lists the rest. None of these functions changes one, so any goroutine may hold it.

// A smaller step of the clock is not noted.
const leastStepMs = 1_000

// maxGaps bounds the gaps, and the steps. It is one an hour for 170 days. Past it the oldest are joined, and the time
// between them may no longer count. Tests lower it.
var maxGaps = 4096

// PassedMs is how much time is known to have passed since a stamp.
func PassedMs(s *wire.SeenTime, sinceMs int64) int64 {
	sinceMs = max(sinceMs, s.GetFromMs())
	passed := s.GetNowMs() - sinceMs
	for _, gap := range union(s.GetGaps(), s.GetSteps().GetSkipped()) {
		passed -= max(gap.ToMs-max(gap.FromMs, sinceMs), 0)
	}
	return max(passed, 0)
}

// advance moves a record on to nowMs, after elapsedMs on the monotonic clock. s is nil before the first.
func advance(s *wire.SeenTime, nowMs, elapsedMs int64) *wire.SeenTime {
	if s == nil {
		return &wire.SeenTime{FromMs: nowMs, NowMs: nowMs}
	}
	next := &wire.SeenTime{FromMs: min(s.FromMs, nowMs), NowMs: nowMs, Gaps: s.Gaps, Steps: s.Steps}
	switch expectedMs := s.NowMs + elapsedMs; {
	case nowMs < s.NowMs:
		next.Gaps = without(s.Gaps, nowMs, s.NowMs)
	case nowMs >= expectedMs+leastStepMs:
		next.Gaps = with(s.Gaps, expectedMs, nowMs)
	}
	if len(next.Gaps) > maxGaps { // The oldest moves up to the next, so that no stamp counts more time than before.
		first, second := next.Gaps[0], next.Gaps[1]
		joined := &wire.TimeGap{FromMs: second.FromMs - (first.ToMs - first.FromMs), ToMs: second.ToMs}
		next.Gaps = append([]*wire.TimeGap{joined}, next.Gaps[2:]...)
	}
	return next
}

// seenFromMs is the start of the latest stretch that has no gap.
func seenFromMs(s *wire.SeenTime) int64 {
	if len(s.Gaps) == 0 {
		return s.FromMs
	}
	return max(s.FromMs, s.Gaps[len(s.Gaps)-1].ToMs)
}

// LastSeenMs is the end of the latest stretch that counts.
func LastSeenMs(s *wire.SeenTime) int64 {
	if last := len(s.Gaps) - 1; last >= 0 && s.Gaps[last].ToMs >= s.NowMs {
		return s.Gaps[last].FromMs
	}
	return s.NowMs
}

// with adds a stretch to the gaps, and joins those that it touches.
func with(gaps []*wire.TimeGap, fromMs, toMs int64) []*wire.TimeGap {
	if fromMs >= toMs {
		return gaps
	}
	return union(gaps, []*wire.TimeGap{{FromMs: fromMs, ToMs: toMs}})
}

// union returns the stretches that are in either list, in order and apart.
func union(a, b []*wire.TimeGap) (joined []*wire.TimeGap) {
	if len(b) == 0 {
		return a
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y *wire.TimeGap) int { return cmp.Compare(x.FromMs, y.FromMs) })
	for _, gap := range all {
		if last := len(joined) - 1; last < 0 || gap.FromMs > joined[last].ToMs {
			joined = append(joined, gap)
		} else if gap.ToMs > joined[last].ToMs {
			joined[last] = &wire.TimeGap{FromMs: joined[last].FromMs, ToMs: gap.ToMs}
		}
	}
	return joined
}

// without returns what is left of the gaps outside a stretch.
func without(gaps []*wire.TimeGap, fromMs, toMs int64) (left []*wire.TimeGap) {
	if fromMs >= toMs {
		return gaps
	}
	for _, gap := range gaps {
		if gap.FromMs < fromMs {
			left = append(left, &wire.TimeGap{FromMs: gap.FromMs, ToMs: min(gap.ToMs, fromMs)})
		}
		if gap.ToMs > toMs {
			left = append(left, &wire.TimeGap{FromMs: max(gap.FromMs, toMs), ToMs: gap.ToMs})
		}
	}
	return left
}
