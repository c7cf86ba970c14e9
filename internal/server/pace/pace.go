// Package pace gives background work the time that new work leaves.
//
// A job works in short pieces, and rests after each for some multiple of the time that the piece took. One Pacer for each
// node sets that multiple by the delay that the jobs cause. It learns how long writes take while no job
// runs, and has them all pause for a quarter of a second now and then. If that p99 is 4 ms, one write in 100 may take over 6.1 ms.
// The rests grow while more do, and shrink while fewer do. journal/pacing.md has the measurements.
//
// The package reads no clock, so the simulator runs it.
package pace

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	window = 250 * time.Millisecond
	// In windows. Jobs that are at their slowest lose little by a pause, and the load may have changed.
	pauseEvery, pauseEveryAtSlowest = 16, 4

	// This share of the writes may take this much longer than the calm p99.
	allowedLate   = 0.01
	allowedFactor = 1.4
	allowedExtra  = 500 * time.Microsecond

	// A job keeps a tenth of the time however much it delays writes, so that it ends.
	leastRests, firstRests, mostRests = 0.1, 2, 9
	// One window says little: it has a checkpoint in it, or not. With no late write it shrinks the rests by a seventh.
	restsGain = 0.15
	// No piece earns a longer rest, so one that sat through a stall does not put off the others for long.
	longestRest = time.Second
)

// A Pacer may be used by any goroutine. The zero value is ready, and asks for no rests until it has seen writes.
type Pacer struct {
	mu       sync.Mutex
	rests    float64 // For each unit of work.
	calm     calm
	now      time.Duration // Of the last Tick.
	endsAt   time.Duration // The present window.
	busyFor  int           // Windows in a row with background work.
	workedAt time.Duration
	pausing  bool
	shards   int
	jobs     [jobCount]job

	// Of the present window.
	waits              histogram
	worked, overloaded bool
}

// SetShards says how many loops serve partitions.
func (p *Pacer) SetShards(shards int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shards = shards
}

// Observe notes how long some writes took, and whether others are being shed.
func (p *Pacer) Observe(writes int, took time.Duration, overloaded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waits.add(writes, took)
	p.overloaded = p.overloaded || overloaded
}

// Tick must be called many times in a window, by one loop.
func (p *Pacer) Tick(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.now = now; now < p.endsAt {
		return
	}
	busy := p.worked && !p.pausing
	switch {
	case p.overloaded:
		p.rests = mostRests
	case p.waits.total == 0:
		p.rests, p.calm = 0, calm{}
	case !busy:
		p.rests = cmp.Or(p.rests, firstRests)
		p.learnCalm()
	case p.calm.p99 == 0:
		p.rests, p.busyFor = firstRests, pauseEvery
	default:
		p.rests = min(max(p.rests*p.correction(), leastRests), mostRests)
	}
	if p.busyFor++; !busy || p.waits.total == 0 {
		p.busyFor = 0
	}
	if p.worked {
		p.workedAt = now
	}
	p.endsAt, p.pausing = now+window, p.busyFor >= pauseEvery-1 || p.atSlowest() && p.busyFor >= pauseEveryAtSlowest-1
	p.waits, p.worked, p.overloaded = histogram{}, false, false
	for j := range p.jobs {
		p.jobs[j].endWindow(now)
	}
}

// correction is above 1 if too many of the window's writes were late, and below if few were. Rests
// that are multiplied by it in each window settle where, over time, just the allowed share is late.
func (p *Pacer) correction() float64 {
	limit := time.Duration(allowedFactor*float64(p.calm.p99)) + allowedExtra
	return min(math.Exp(restsGain*(p.waits.shareOver(limit)/allowedLate-1)), 2)
}

func (p *Pacer) atSlowest() bool { return p.rests >= mostRests/2 }

// learnCalm takes a window without jobs. A job's effects outlast a pause, as when followers apply its entries later. So the
// calm wait rises only if the jobs are already at their slowest, or have stopped.
func (p *Pacer) learnCalm() {
	const afterEffects = 2 * time.Second
	latest := calmWindow{p.waits.exceededBy(0.5), p.waits.exceededBy(0.01)}
	if mayRise := p.calm.p99 == 0 || p.atSlowest() || p.now-p.workedAt >= afterEffects; !mayRise {
		latest.p99 = min(latest.p99, p.calm.p99)
	}
	p.calm.learn(latest)
}

// RestAfter says how long a job must rest after a piece that took this long.
func (p *Pacer) RestAfter(took time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	rest, pause := p.restAndPause(took)
	return max(rest, pause)
}

func (p *Pacer) restAndPause(took time.Duration) (rest, pause time.Duration) {
	p.worked = true
	if p.pausing {
		pause = p.endsAt - p.now
	}
	return min(time.Duration(p.rests*float64(took)), longestRest), pause
}

// Share is the part of the time that each job may take now.
func (p *Pacer) Share() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 1 / (1 + p.rests)
}

// A histogram has eight buckets for each doubling, from 64 µs to 4 s.
type histogram struct {
	counts [16 * perDoubling]float64
	total  float64
}

const perDoubling, shortest = 8, 64 * time.Microsecond

func bucketOf(d time.Duration) int {
	return min(int(perDoubling*math.Log2(float64(max(d, shortest))/float64(shortest))), len(histogram{}.counts)-1)
}

func (h *histogram) add(count int, d time.Duration) {
	h.counts[bucketOf(d)] += float64(count)
	h.total += float64(count)
}

func (h *histogram) shareOver(d time.Duration) (share float64) {
	for _, count := range h.counts[bucketOf(d)+1:] {
		share += count / h.total
	}
	return share
}

// exceededBy is the time that a share of the writes took at least, as the middle of its bucket.
func (h *histogram) exceededBy(share float64) time.Duration {
	bucket := len(h.counts) - 1
	for over := h.counts[bucket]; over < h.total*share && bucket > 0; over += h.counts[bucket] {
		bucket--
	}
	return time.Duration(float64(shortest) * math.Exp2((float64(bucket)+0.5)/perDoubling))
}
