package peers

import (
	"slices"
	"time"
)

// Stalls come in bursts, and some come again and again, such as collections of garbage. One that does
// neither says little about the next few seconds. So a delay counts in full only while it is fresh, or
// if it is a habit.
const (
	// A ping is waited for this many times the delay that is to be expected.
	delayMargin = 3
	// A delay counts for half after this many seconds, for a quarter after twice as many, and so on.
	halvedAfterSeconds = 2
	// It is a habit if it was reached in habitSeconds of the last rememberedSeconds.
	habitSeconds, rememberedSeconds = 3, 30
)

// delays is the recent history of a link, or of the node's own loop.
type delays struct {
	worst  [rememberedSeconds]time.Duration // of each second, the present one first
	turnAt time.Duration
	// fresh is the longest delay, less for its age. habit is the longest that keeps coming.
	fresh, habit time.Duration
}

func (d *delays) note(now, delay time.Duration) {
	if now < d.turnAt && delay <= d.worst[0] {
		return
	}
	if now >= d.turnAt {
		copy(d.worst[1:], d.worst[:])
		d.worst[0], d.turnAt = 0, now+time.Second
	}
	d.worst[0] = max(d.worst[0], delay)

	d.fresh = 0
	for age, worst := range d.worst {
		d.fresh = max(d.fresh, worst>>(age/halvedAfterSeconds))
	}
	ascending := d.worst
	slices.Sort(ascending[:])
	d.habit = ascending[rememberedSeconds-habitSeconds]
}
