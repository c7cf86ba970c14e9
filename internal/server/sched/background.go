package sched

import "time"

const (
	// Background work rests this many times as long as it took, so it has a third of a shard's time.
	// A piece that waited behind other work took longer, and so rests longer.
	restsPerWork = 2
	// No piece earns a longer rest, so one that sat through a stall does not put off the others for long.
	longestRest = time.Second
)

// RestAfter says how long background work must rest, after a piece that took this long. The shard's
// partitions book their pieces one after another, so together they take no more than one would alone.
func (s *Scheduler) RestAfter(took time.Duration) time.Duration {
	rest := min(restsPerWork*took, longestRest)
	s.backgroundUntil = max(s.backgroundUntil+min(took, rest), s.now) + rest
	return s.backgroundUntil - s.now
}
