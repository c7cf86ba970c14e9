package memory

import (
	"log/slog"
	"testing"
	"time"
)

func TestOnlyAGrowingHeapIsCollectedWhereItWouldBeTightOrShort(t *testing.T) {
	g := &Governor{budget: Divide(1<<30, 2)}
	g.spare.Store(1)
	wantCollectionAt(t, g, g.tightAt())
	g.trend = trend{}
	g.spare.Store(0)
	wantCollectionAt(t, g, g.shortAt())
}

func wantCollectionAt(t *testing.T, g *Governor, limit int64) {
	live := uint64(limit - 100*mib)
	last := heap{at: time.Unix(10, 0), live: live, allocated: 200 * mib}
	for _, c := range []struct {
		grewBy, allocated uint64
		want              bool
	}{
		{0, 900 * mib, false},
		{100 * mib, 150 * mib, false},
		{100 * mib, 200 * mib, true},
	} {
		g.trend = trendOf(heap{at: time.Unix(0, 0), live: live - c.grewBy}, last)
		if got := g.mayHaveFilled(last, heap{allocated: last.allocated + c.allocated}); got != c.want {
			t.Errorf("%d MiB of 200 survived, and %d more are allocated: got %v", c.grewBy/mib, c.allocated/mib, got)
		}
	}
}

func TestAHeapThatGrowsFastIsShortSooner(t *testing.T) {
	for bytesPerS, want := range map[float64]bool{10 * mib: false, 100 * mib: true} {
		g := &Governor{budget: Divide(LeastLimit, 2), log: slog.New(slog.DiscardHandler)}
		live := g.shortAt() - 10*mib
		g.trend.bytesPerS = bytesPerS
		if g.judge(uint64(live)); g.Short() != want {
			t.Errorf("10 MiB below the mark, at %.0f MiB a second: Short is %v", bytesPerS/mib, !want)
		}
	}
}
