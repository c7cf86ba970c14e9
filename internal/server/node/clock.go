package node

import (
	"slices"
	"time"
)

// Times in the log decide how old a provider's key is, and when a task may shrink. So one wrong
// clock must not reach them: a node whose wall clock is far from the median of its own and its
// neighbours' goes by that median instead.
const (
	// Envelopes take time, so a neighbour's clock always looks a little behind.
	clockTolerance = 5 * time.Second
	// A neighbour's reading counts for this long.
	clockReadingFor = 2 * time.Second
)

// A clockOffset is a wall clock's reading less this node's monotonic clock. It changes only when
// the wall clock jumps.
type clockOffset time.Duration

type clock struct {
	wallMs       int64 // this node's own
	agreedOffset clockOffset
	outvoted     bool
	// Until then, envelopes may be some that waited through a pause of this node.
	readingsStaleUntil time.Duration
	offsets            []clockOffset // reused
}

func (n *Node) offsetOf(wallMs int64) clockOffset {
	return clockOffset(time.Duration(wallMs)*time.Millisecond - n.lastPass)
}

// readClock sets the time of this pass.
func (n *Node) readClock(wallMs int64) {
	n.wallMs, n.unixMs = wallMs, wallMs
	if n.clockError().Abs() > clockTolerance {
		n.unixMs = (n.lastPass + time.Duration(n.agreedOffset)).Milliseconds()
	}
}

func (n *Node) clockError() time.Duration {
	return time.Duration(n.offsetOf(n.wallMs) - n.agreedOffset)
}

func (n *Node) tickClock() {
	if n.now < n.readingsStaleUntil {
		return
	}
	n.offsets = append(n.offsets[:0], n.offsetOf(n.wallMs))
	hasNeighbours := false
	for _, p := range n.all {
		hasNeighbours = hasNeighbours || p.neighbour
		if p.neighbour && p.heard && n.now-p.heardAt < clockReadingFor {
			n.offsets = append(n.offsets, p.clockOffset)
		}
	}
	if cutOff := hasNeighbours && len(n.offsets) == 1; cutOff && n.clockError().Abs() > clockTolerance {
		return // Its own word must not become the agreed one, which would then win a tie.
	}
	if len(n.offsets)%2 == 0 {
		n.offsets = append(n.offsets, n.agreedOffset) // In a tie, the clock that has not jumped wins.
	}
	slices.Sort(n.offsets)
	n.agreedOffset = n.offsets[len(n.offsets)/2]
	wasOutvoted := n.outvoted
	n.outvoted = n.clockError().Abs() > clockTolerance
	if n.outvoted && !wasOutvoted {
		n.Log.Warn("this machine's clock disagrees with its peers'; going by theirs", "ahead_by", n.clockError().Round(time.Second))
	}
}
