package chores

import (
	"math"
	"time"

	"intentledger/internal/server/wire"
)

const (
	// This many batches may be out before anything is known.
	openingBatches = 8
	// A storm opens with this share of the calls' own concurrency, or less if a provider
	// that is already full would then keep calls waiting for over openingDelay seconds.
	openingShare = 0.1
	openingDelay = 0.2
	// After that, the limit is steered to add targetDelay seconds to a call.
	targetDelay = 0.08
	// A round raises the ceiling by at most maxStep of itself, unless the load is mostly
	// chores. After too much delay, that exception waits for waryRounds with none.
	maxStep    = 0.25
	waryRounds = 3
	// Chores keep this share of a provider that the calls fill, or they would never end.
	floorShare = 0.02
	// THROTTLED cuts the batches out to this share. They then grow by regrowth in the first
	// round, and by twice as much in each next one.
	throttleCut = 0.7
	regrowth    = 0.05

	minRound = 200 * time.Millisecond
	// A storm is over once the limit has held nothing back for this long, and for three rounds.
	stormQuiet = 5 * time.Second
)

// A limiter decides how many batches may be out: a ceiling on the provider's concurrency,
// less the calls in flight. So chores give way as soon as calls come faster or last longer.
//
// The ceiling is the stated capacity, or else is inferred. A provider that holds T requests,
// and takes L+d over one that it serves in L, has a capacity of T*L/(L+d) if d > 0, and of at
// least T otherwise. Each round of a storm sets the ceiling to the T at which d is targetDelay.
type limiter struct {
	inFlight    int // calls, summed over the Trackers' reports, as is the next
	grantsPerKs int
	delay       delayMeter

	capacity       uint32 // as stated at the last tick
	ceiling, floor float64

	storm     bool
	pressedAt time.Duration
	round     round
	opening   bool // no round of this storm has ended
	wary      int
	growth    float64 // after THROTTLED, the most that the batches out may grow in a round
	cutAt     time.Duration
}

// A round lasts until a change of the ceiling can show in latencies.
type round struct {
	began      time.Duration
	ticks      float64
	total, out float64 // sums over the ticks: all requests, and batches
	latency    sample  // of the batches served
}

func (l *limiter) limit() int {
	return int(max(l.ceiling-float64(l.inFlight), l.floor, 1))
}

// heard replaces one Tracker's report with its next. Either may be nil.
func (l *limiter) heard(now time.Duration, old, load *wire.CallLoad) {
	l.inFlight += int(load.GetInFlight()) - int(old.GetInFlight())
	l.grantsPerKs += int(load.GetGrantsPerKs()) - int(old.GetGrantsPerKs())
	l.delay.heard(now, old, load)
}

// horizon is the age past which a call is more likely dead than slow.
func (l *limiter) horizon() time.Duration { return l.delay.horizon() }

// demand is the calls that the provider has in service when it keeps none waiting. Unlike
// inFlight it leaves out the calls of attempts that have just died.
func (l *limiter) demand() float64 {
	return float64(l.grantsPerKs) / 1000 * l.delay.usual()
}

// pressed notes that the limit kept a chore from a waiting worker.
func (l *limiter) pressed(now time.Duration) {
	if !l.storm {
		l.storm, l.opening, l.wary, l.growth = true, true, 0, math.Inf(1)
		l.round = round{began: now}
		l.delay.stormBegan()
	}
	l.pressedAt = now
}

func (l *limiter) served(latency time.Duration, full bool) {
	l.round.latency.observe(latency.Seconds())
	if full {
		l.delay.check(latency.Seconds())
	}
}

// throttled cuts the limit and returns true, unless the batch began before the last cut.
func (l *limiter) throttled(now, started time.Duration, out int) bool {
	if l.storm && started < l.cutAt {
		return false
	}
	l.pressed(now)
	keep := throttleCut * float64(min(out, l.limit()))
	l.ceiling, l.floor = float64(l.inFlight)+keep, min(l.floor, keep)
	l.opening, l.growth, l.cutAt, l.round = false, regrowth, now, round{began: now}
	return true
}

func (l *limiter) tick(now time.Duration, out int, capacity uint32) {
	usual := time.Duration(l.delay.usual() * float64(time.Second))
	if l.storm && now-l.pressedAt > max(stormQuiet, 3*usual) && out < l.limit() {
		l.storm = false
	}
	l.delay.follow(l.storm)
	if !l.storm || l.opening || capacity != l.capacity {
		l.capacity = capacity
		l.open(float64(capacity))
	}
	if l.storm {
		r := &l.round
		r.ticks++
		r.out += float64(out)
		r.total += float64(out + l.inFlight)
		if lasted := now - r.began; lasted >= max(minRound, usual) && r.latency.n > 0 &&
			lasted.Seconds() >= r.latency.mean() {
			l.steer(now)
			l.opening, l.round = false, round{began: now}
		}
	}
	if capacity > 0 {
		l.ceiling = min(l.ceiling, float64(capacity))
		l.floor = min(l.floor, floorShare*float64(capacity))
	}
}

// open sets the limit that a storm starts with.
func (l *limiter) open(capacity float64) {
	if capacity > 0 {
		l.ceiling, l.floor = capacity, floorShare*capacity
		return
	}
	demand := l.demand()
	l.ceiling = demand * (1 + min(openingShare, openingDelay/l.delay.usual()))
	l.floor = max(openingBatches, floorShare*demand)
}

// steer ends a round.
func (l *limiter) steer(now time.Duration) {
	r := l.round
	out, demand := r.out/r.ticks, l.demand()
	// What lies above both the ceiling and the demand is a queue, or dead attempts' calls.
	total := min(r.total/r.ticks, max(l.ceiling, demand+l.floor))
	delay := l.delay.endRound(now, now-r.began, out <= 1.25*max(l.floor, 1))
	service := max(l.delay.usual(), r.latency.mean()-delay, targetDelay)
	target := total * (service + targetDelay) / (service + delay)

	if delay > targetDelay {
		l.wary = waryRounds
		l.ceiling = min(l.ceiling, target)
		l.floor = min(l.floor, max(l.floor/2, floorShare*demand))
		return
	}
	step := min(target-total, total*maxStep)
	if delay < targetDelay/4 {
		l.wary = max(l.wary-1, 0)
	}
	if l.wary == 0 && total > 0 {
		// Steps of targetDelay are too small for a provider that has little else to do. The
		// more of its load is chores, the fewer calls an overshoot can delay.
		share := min(out/total, 1)
		step = max(step, out*share*share)
	}
	if !math.IsInf(l.growth, 1) {
		step = min(step, out*l.growth)
		l.growth *= 2
	}
	l.ceiling = max(l.ceiling, total+max(step, 1))
}
