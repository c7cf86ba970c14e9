package pace

import (
	"slices"
	"time"
)

const (
	// Stalls that no job causes come in some windows and not in others, so it takes many to know of them.
	calmWindows = 16
	// Once there are this many, the worst is taken for chance.
	enoughForAnOutlier = 12
	// Stalls leave the median alone. A window whose median was this many times the latest had a heavier load.
	heavierLoad = 1.5
)

// calm is what the last windows without jobs say of how long writes take. The zero value knows nothing.
type calm struct {
	windows     []calmWindow // The oldest first.
	median, p99 time.Duration
}

type calmWindow struct{ median, p99 time.Duration }

func (c *calm) learn(latest calmWindow) {
	c.windows = slices.DeleteFunc(c.windows, func(w calmWindow) bool { return float64(w.median) > heavierLoad*float64(latest.median) })
	if len(c.windows) == calmWindows {
		c.windows = slices.Delete(c.windows, 0, 1)
	}
	c.windows = append(c.windows, latest)
	var medians, worst, second time.Duration
	for _, w := range c.windows {
		worst, second = max(worst, w.p99), max(second, min(worst, w.p99))
		medians += w.median
	}
	c.median = medians / time.Duration(len(c.windows))
	if c.p99 = worst; len(c.windows) >= enoughForAnOutlier {
		c.p99 = second
	}
}
