// Package waitlist tells refused callers when to come back. Each is given a time after those before it, so they
// return at a steady rate however many they are, and nothing is kept for any of them.
package waitlist

import "time"

// A List is empty at first.
type List struct{ endsAt time.Duration }

// Wait is how long it takes until all who have joined are due.
func (l *List) Wait(now time.Duration) time.Duration { return max(l.endsAt-now, 0) }

// Join adds a caller, a gap behind the last, and returns its wait. That is at most longest, since
// callers who give up, or come back too soon, would otherwise lengthen the list for ever.
func (l *List) Join(now, gap, longest time.Duration) time.Duration {
	wait := min(l.Wait(now)+gap, longest)
	l.endsAt = now + wait
	return wait
}

// EmptyFor is how long ago the last caller was due.
func (l *List) EmptyFor(now time.Duration) time.Duration { return max(now-l.endsAt, 0) }
