package clock

import (
	"math"
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// A partition's record of the time that it has served is a wire.SeenTime too, with no steps apart from its gaps.

// maxServedGaps keeps such a record under about 2 KB, since it is logged and copied whole.
const maxServedGaps = 128

// Serve returns a new record that ends at nowMs, for a partition that has served for so long since the last.
func Serve(s *wire.SeenTime, nowMs int64, served time.Duration) *wire.SeenTime {
	next := advance(s, nowMs, served.Milliseconds())
	for len(next.Gaps) > maxServedGaps {
		next.Gaps = joinShortest(next.Gaps)
	}
	return next
}

// joinShortest moves the shortest gap up to the next. Only stamps between the two count less time than before, and none more.
func joinShortest(gaps []*wire.TimeGap) []*wire.TimeGap {
	length := func(i int) int64 { return gaps[i].ToMs - gaps[i].FromMs }
	shortest := 0
	for i := range len(gaps) - maxServedGaps/2 { // The latest stay exact, for the sake of short periods.
		if length(i) < length(shortest) {
			shortest = i
		}
	}
	next := gaps[shortest+1]
	return slices.Replace(slices.Clone(gaps), shortest, shortest+2, &wire.TimeGap{FromMs: next.FromMs - length(shortest), ToMs: next.ToMs})
}

// Common returns a record of the time that counts in all of some others. A nil one counts none.
func Common(first *wire.SeenTime, more ...*wire.SeenTime) *wire.SeenTime {
	common := &wire.SeenTime{FromMs: first.GetFromMs(), NowMs: first.GetNowMs()}
	for _, s := range append([]*wire.SeenTime{first}, more...) {
		common.FromMs, common.NowMs = max(common.FromMs, s.GetFromMs()), min(common.NowMs, s.GetNowMs())
		common.Gaps = union(union(common.Gaps, s.GetGaps()), s.GetSteps().GetSkipped())
	}
	common.FromMs, common.Gaps = min(common.FromMs, common.NowMs), without(common.Gaps, common.NowMs, math.MaxInt64)
	return common
}

// CommonOfEncoded is Common for the records that have come with copied tasks. One that is missing or malformed counts no time.
func CommonOfEncoded(encoded ...[]byte) *wire.SeenTime {
	records := make([]*wire.SeenTime, max(len(encoded), 1))
	for i, data := range encoded {
		if s := new(wire.SeenTime); s.UnmarshalVT(data) == nil {
			records[i] = s
		}
	}
	return Common(records[0], records[1:]...)
}
