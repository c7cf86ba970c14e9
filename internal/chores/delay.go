package chores

import (
	"math"
	"time"
)

const (
	// The calls' usual latency is their mean over this many seconds outside storms, and
	// over three latencies at least. Fewer than leastCalls calls tell nothing.
	usualMemory = 5.0
	leastCalls  = 5
	// When the latency cannot be the chores' doing, the usual one moves this far towards it
	// in a round.
	relearn = 0.2
)

// A delayMeter estimates how long the provider keeps requests waiting, in seconds.
//
// Calls are compared by their mean with the time before the storm. Checks have no such past,
// and the first to come back are the quick ones, so they are compared by the quickest of each
// round. Both discount their own noise: a false alarm would stall the storm.
type delayMeter struct {
	before, recent fading // calls
	shift          float64

	checks                   sample // this round's full batches
	quickest, quickestBefore float64
}

// usual is a call's latency when the provider keeps none waiting, or 0 if none was seen.
func (m *delayMeter) usual() float64 { return m.before.mean() + m.shift }

func (m *delayMeter) calls(now time.Duration, s sample, storm bool) {
	m.recent.add(now, s, max(m.usual()/3, minRound.Seconds()/2))
	if !storm || m.before.n < leastCalls {
		m.before.add(now, s, max(usualMemory, 3*m.usual()))
		m.shift = 0
	}
}

func (m *delayMeter) check(seconds float64) {
	if m.checks.n == 0 || seconds < m.quickest {
		m.quickest = seconds
	}
	m.checks.observe(seconds)
}

func (m *delayMeter) stormBegan() { m.checks, m.quickestBefore = sample{}, math.Inf(1) }

// endRound returns the delay. atFloor says that chores cannot give way any further.
func (m *delayMeter) endRound(now time.Duration, atFloor bool) float64 {
	delay := 0.0
	if m.calls(now, sample{}, true); m.before.n >= leastCalls && m.recent.n >= 1 {
		rise := m.recent.mean() - m.usual()
		noise := m.before.deviation() / math.Sqrt(2*m.recent.n)
		delay = max(delay, rise-noise)
		if atFloor || rise < -2*noise {
			m.shift += relearn * rise
		}
	}
	if m.checks.n > 0 {
		m.quickestBefore = min(m.quickestBefore, m.quickest)
		rise := m.quickest - m.quickestBefore
		if m.checks.n >= 3 {
			delay = max(delay, rise-2*m.checks.deviation()/math.Sqrt(m.checks.n))
		}
		if atFloor {
			m.quickestBefore += relearn * rise
		}
		m.checks = sample{}
	}
	return delay
}

func (m *delayMeter) horizon() time.Duration {
	if m.before.n < leastCalls {
		return 0
	}
	seconds := 1.5*max(m.usual(), m.recent.mean()) + 2*m.before.deviation()
	return max(time.Duration(seconds*float64(time.Second)), minRound)
}
