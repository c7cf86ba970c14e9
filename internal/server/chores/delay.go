package chores

import (
	"math"
	"time"

	"intentledger/internal/server/wire"
)

const (
	// Fewer calls than this tell nothing about the usual latency.
	leastCalls = 5
	// A latency that cannot be the chores' doing becomes the usual one in about this time.
	relearnIn = 4 * time.Second
)

// A delayMeter estimates how long the provider keeps requests waiting, in seconds.
//
// Calls are compared by their mean with the time before the storm. Checks have no such past,
// and the first to come back are the quick ones, so they are compared by the quickest of each
// round. Both discount their own noise: a false alarm would stall the storm.
type delayMeter struct {
	reported wire.Latencies // the sum of the Trackers' usual latencies
	before   sample         // reported, as it was when the storm began
	shift    float64        // how far the usual latency has moved since
	recent   fading

	checks                   sample // this round's full batches
	quickest, quickestBefore float64
}

// usual is a call's latency when the provider keeps none waiting, or 0 if none was seen.
func (m *delayMeter) usual() float64 { return m.before.mean() + m.shift }

func (m *delayMeter) heard(now time.Duration, old, load *wire.CallLoad) {
	m.reported.Weight += load.GetUsual().GetWeight() - old.GetUsual().GetWeight()
	m.reported.SumMs += load.GetUsual().GetSumMs() - old.GetUsual().GetSumMs()
	m.reported.SquaresMs += load.GetUsual().GetSquaresMs() - old.GetUsual().GetSquaresMs()
	m.recent.add(now, decode(load.GetRecent()), max(m.usual()/3, minRound.Seconds()/2))
}

// follow takes the Trackers' word for the usual latency. In a storm that includes the chores'
// own effect, so it is taken only if it rests on far more calls.
func (m *delayMeter) follow(storm bool) {
	if latest := decode(&m.reported); !storm || latest.n > 2*m.before.n {
		m.before, m.shift = latest, 0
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
func (m *delayMeter) endRound(now, lasted time.Duration, atFloor bool) float64 {
	delay, relearn := 0.0, 1-math.Exp(-lasted.Seconds()/relearnIn.Seconds())
	if m.heard(now, nil, nil); m.before.n >= leastCalls && m.recent.n >= 1 {
		rise := m.recent.mean() - m.usual()
		noise := 2 * m.before.deviation() * math.Sqrt(0.5/m.recent.n+0.5/m.before.n)
		delay = max(delay, rise-noise)
		if atFloor || rise < -noise {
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
