package pace

import (
	"slices"
	"time"
)

const (
	// Stalls that no job causes come in some windows and not in others, so it takes many to know of them.
	calmWindows = 32
	// Among fewer windows, stalls that come in every other one may show only once. Beyond these, one of the worst
	// is taken for chance with every four windows.
	tooFewForAnOutlier, windowsPerOutlier = 20, 4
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
	var medians time.Duration
	var tails []time.Duration
	for _, w := range c.windows {
		medians, tails = medians+w.median, append(tails, w.p99)
	}
	slices.Sort(tails)
	outliers := max(len(tails)-tooFewForAnOutlier, 0) / windowsPerOutlier
	c.median, c.p99 = medians/time.Duration(len(tails)), tails[len(tails)-1-outliers]
}
