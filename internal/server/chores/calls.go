package chores

import (
	"cmp"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	// The rate of grants is smoothed over rateMemory. It starts as if ratePrior had passed
	// with none, because a new leader first grants all that queued during its election.
	rateMemory = 2 * time.Second
	ratePrior  = 500 * time.Millisecond
	// A claim that is older when first seen was granted by an earlier leader.
	freshGrant = 250 * time.Millisecond
	// Below this many grants a second there is nothing to tell the owner.
	leastRate = 0.2

	// The usual latency is the mean over this many seconds, and over ten calls' time at least.
	// Trackers keep it because a new owner cannot learn it: a crash takes the slow calls with it.
	usualMemory = 30.0

	defaultHorizon = 10 * time.Second

	// Calls are counted by the period of this length in which they began, so that a report need not
	// look at each. A call therefore counts as load for up to this long past the horizon.
	startPeriod = 100 * time.Millisecond
)

// calls measures one partition's calls to one provider, from grant to commit.
type calls struct {
	startOf map[uint64]callStart  // by the token's hash, which spares each lookup a read of the token
	beganIn map[time.Duration]int // how many of those, by the start of a period
	// A call older than this is taken for a dead attempt's, which is no load on the provider.
	horizon time.Duration

	grants     float64 // since measuredAt
	measuredAt time.Duration
	rate       struct{ grants, seconds float64 }

	committed sample // since the last report
	usual     fading
	reported  uint32 // in flight, in the last report
}

type callStart struct {
	at    time.Duration
	task  uint32 // A hash of its name.
	known bool   // or else at is when the call was first seen
}

func (s callStart) period() time.Duration { return s.at.Truncate(startPeriod) }

func newCalls(now time.Duration) calls {
	c := calls{startOf: map[uint64]callStart{}, beganIn: map[time.Duration]int{}, measuredAt: now}
	c.rate.seconds = ratePrior.Seconds()
	return c
}

func (c *calls) began(now time.Duration, taskName, text string, age time.Duration) {
	task, token := uint32(xxhash.Sum64String(taskName)), xxhash.Sum64String(text)
	if _, known := c.startOf[token]; known {
		return // A claim is heard of again if it loses a base during its call.
	}
	// An inherited call's age is the difference of two wall clocks. If they are far apart, its
	// latency would outweigh thousands of true ones, so it counts only as load.
	if age > max(c.horizon, defaultHorizon) {
		c.add(token, callStart{at: now, task: task})
		return
	}
	c.add(token, callStart{at: now - age, task: task, known: true})
	if age < freshGrant {
		c.grants++
	}
}

func (c *calls) add(token uint64, start callStart) {
	c.startOf[token] = start
	c.beganIn[start.period()]++
}

func (c *calls) remove(token uint64, start callStart) {
	delete(c.startOf, token)
	c.beganIn[start.period()]--
	if c.beganIn[start.period()] == 0 {
		delete(c.beganIn, start.period())
	}
}

func (c *calls) ended(now time.Duration, text string, state v1.ClaimState) (took time.Duration, wasInFlight bool) {
	token := xxhash.Sum64String(text)
	start, ok := c.startOf[token]
	if !ok {
		return 0, false
	}
	c.remove(token, start)
	switch state {
	case v1.ClaimState_CLAIM_STATE_COMMITTED:
		if start.known {
			c.committed.observe((now - start.at).Seconds())
		}
	case v1.ClaimState_CLAIM_STATE_VOID:
		c.grants-- // declined, which proves no capacity
	}
	return now - start.at, true
}

func (c *calls) grantsPerSecond(now time.Duration) float64 {
	passed := (now - c.measuredAt).Seconds()
	keep := math.Exp(-passed / rateMemory.Seconds())
	c.rate.grants = c.rate.grants*keep + c.grants
	c.rate.seconds = c.rate.seconds*keep + passed
	c.grants, c.measuredAt = 0, now
	return max(c.rate.grants/c.rate.seconds, 0)
}

func (c *calls) worthReporting(now time.Duration) bool {
	return c.grantsPerSecond(now) >= leastRate || c.committed.n > 0 || c.reported > 0
}

func (c *calls) report(now time.Duration) *wire.CallLoad {
	c.reported = 0
	oldest := now - cmp.Or(c.horizon, defaultHorizon)
	for period, count := range c.beganIn {
		if period+startPeriod > oldest {
			c.reported += uint32(count)
		}
	}
	c.usual.add(now, c.committed, max(usualMemory, 10*c.usual.mean()))
	load := &wire.CallLoad{
		InFlight:    c.reported,
		GrantsPerKs: uint64(1000 * c.grantsPerSecond(now)),
		Recent:      c.committed.encode(),
		Usual:       c.usual.encode(),
	}
	c.committed = sample{}
	return load
}
