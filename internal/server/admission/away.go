package admission

import "time"

const (
	leastRetryAfter = 50 * time.Millisecond
	mostRetryAfter  = 5 * time.Second
	// Tasks are asked to come back this many times as fast as tasks are being opened, so that some
	// are always at hand, and at least at leastReturnsPerS. Any faster, and refusing them is the work.
	returnsPerOpening = 3
	leastReturnsPerS  = 20_000

	// Idle leaders do not show that there is room: the tasks that they have opened may be held up
	// at their clients, and opening more would bury those. So opening a task that has come back
	// must be earned by this many writes of others, which is the least that a task makes.
	creditPerOpening = 2
	mostCredit       = 256 * creditPerOpening
	// So many a second need not be earned, since some tasks make no further writes for long.
	freeOpeningsPerS = 2000

	// So few tasks delay nobody for long, and come back as fresh work.
	fewAway = 1000
	// mostAway bounds the memory, to about 20 MiB. Further tasks come back as fresh work.
	mostAway = 1 << 20
	// Tasks that have not come back this long after the last was sent away have given up.
	forgetAfter = 2 * mostRetryAfter
)

// awayTasks are the new tasks that were shed, and have not been opened since. They must be told
// from fresh work, which would otherwise compete with them long after the surge.
type awayTasks struct {
	keys       map[taskKey]struct{}
	sent       int
	sentAt     time.Duration // the last
	credit     int
	advancedAt time.Duration
	openings   meter
}

func (a *awayTasks) len() int { return len(a.keys) }

// mustYield reports whether a task has come back, and is one of many.
func (a *awayTasks) mustYield(key taskKey) bool {
	_, away := a.keys[key]
	return away && len(a.keys) > fewAway
}

// send notes that a task was shed, and returns when it should come back.
func (a *awayTasks) send(key taskKey, now time.Duration) (retryAfter time.Duration) {
	if a.keys == nil {
		a.keys = map[taskKey]struct{}{}
	}
	if len(a.keys) < mostAway {
		a.keys[key] = struct{}{}
	}
	a.sentAt = now
	returnsPerS := max(returnsPerOpening*a.openings.perS(), leastReturnsPerS)
	spread := min(2*time.Duration(len(a.keys))*time.Second/time.Duration(returnsPerS), mostRetryAfter-leastRetryAfter)
	// Tasks that are shed together must not all stay away together, or the leaders would run dry.
	const places = 64
	a.sent++
	return leastRetryAfter + spread*time.Duration(a.sent%places)/places
}

func (a *awayTasks) opened(key taskKey) {
	delete(a.keys, key)
	a.openings.count++
}

func (a *awayTasks) earn(credit int) { a.credit = min(a.credit+credit, mostCredit) }
func (a *awayTasks) mayOpen() bool   { return a.credit >= creditPerOpening }
func (a *awayTasks) spend()          { a.credit -= creditPerOpening }

func (a *awayTasks) advance(now time.Duration) {
	a.earn(int(min(now-a.advancedAt, time.Second) * freeOpeningsPerS * creditPerOpening / time.Second))
	a.advancedAt = now
	a.openings.advance(now)
	if now-a.sentAt > forgetAfter {
		a.keys = nil
	}
}
