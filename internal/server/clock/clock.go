// Package clock keeps one wrong wall clock out of the log.
//
// Times in the log decide how old a provider's key is, and when a task may shrink. So a node whose
// wall clock is far from the median of its own and its neighbours' goes by that median instead. That is
// the vote in this file. time.go holds it from a node's start on, and seen.go and steps.go guard against all clocks being wrong.
package clock

import (
	"slices"
	"time"
)

// Envelopes take time, so a neighbour's clock always looks a little behind.
const tolerance = 5 * time.Second

// An Offset is a wall clock's reading less this node's uptime. It changes only when the wall
// clock jumps.
type Offset time.Duration

// OffsetOf takes a reading that was made at about that uptime.
func OffsetOf(wallMs int64, uptime time.Duration) Offset {
	return Offset(time.Duration(wallMs)*time.Millisecond - uptime)
}

// Outvotes reports whether the agreed offset o must be used in place of a node's own.
func (o Offset) Outvotes(own Offset) bool { return time.Duration(own-o).Abs() > tolerance }

// UnixMs is the time to go by, if o is the agreed offset and wallMs the node's own reading.
func (o Offset) UnixMs(wallMs int64, uptime time.Duration) int64 {
	if o.Outvotes(OffsetOf(wallMs, uptime)) {
		return (uptime + time.Duration(o)).Milliseconds()
	}
	return wallMs
}

// Vote returns the agreed offset that follows o. heard has the offsets of those neighbours that
// have been heard of late.
func (o Offset) Vote(own Offset, heard []Offset, neighbours int) Offset {
	cutOff := neighbours > 0 && len(heard) == 0
	if cutOff && o.Outvotes(own) {
		return o // Its own word must not become the agreed one, which would then win a tie.
	}
	votes := append(slices.Clone(heard), own)
	if len(votes)%2 == 0 {
		votes = append(votes, o) // In a tie, the clock that has not jumped wins.
	}
	slices.Sort(votes)
	return votes[len(votes)/2]
}
