// Package pace gives background work the time that new work leaves.
//
// A job works in short pieces, and rests after each for some multiple of the time that the piece took. One Pacer for each
// node sets that multiple by the delay that the jobs cause. Every two seconds it has them all pause for a quarter
// of a second, and so learns how long writes take without them. If writes then take 4 ms in the pauses and 7 ms between,
// the rests grow. If they take 4.5 ms between, the rests shrink. journal/pacing.md has the measurements.
//
// The package reads no clock, so the simulator runs it.
package pace

import (
	"math"
	"sync"
	"time"
)

const (
	window     = 250 * time.Millisecond
	pauseEvery = 8 // windows

	// Writes may take this much longer than in a pause, at their 98th percentile.
	allowedFactor = 1.3
	allowedExtra  = 500 * time.Microsecond

	// A job keeps a tenth of the time however much it delays writes, so that it ends.
	leastRests, firstRests, mostRests = 0.1, 2, 9
	slower, faster                    = 1.5, 0.8
	// No piece earns a longer rest, so one that sat through a stall does not put off the others for long.
	longestRest = time.Second
)

// A Pacer may be used by any goroutine. The zero value is ready, and asks for no rests until it has seen writes.
type Pacer struct {
	mu       sync.Mutex
	rests    float64 // For each unit of work.
	calm     time.Duration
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
	slow, busy := p.waits.percentile(98), p.worked && !p.pausing
	switch {
	case p.overloaded:
		p.rests = mostRests
	case slow == 0:
		p.rests = 0
	case p.calm == 0 || p.rests == 0:
		p.calm, p.rests = slow, firstRests
	case !busy:
		p.calm += (min(slow, p.mostCalm()) - p.calm) / 4
	case slow > time.Duration(allowedFactor*float64(p.calm))+allowedExtra:
		p.rests = min(p.rests*slower, mostRests)
	default:
		p.rests, p.calm = max(p.rests*faster, leastRests), min(p.calm, 2*slow) // The first may have been a start's.
	}
	if p.busyFor++; !busy || slow == 0 {
		p.busyFor = 0
	}
	if p.worked {
		p.workedAt = now
	}
	p.endsAt, p.pausing = now+window, p.busyFor == pauseEvery-1
	p.waits, p.worked, p.overloaded = histogram{}, false, false
	for j := range p.jobs {
		p.jobs[j].endWindow(now)
	}
}

// mostCalm bounds what one window without jobs may say of the calm wait. A job's effects outlast a pause, as when followers
// apply its entries later. So only jobs that are already at their slowest, or have stopped, leave a wait that can be trusted.
func (p *Pacer) mostCalm() time.Duration {
	const afterEffects = 2 * time.Second
	if p.rests < mostRests/2 && p.now-p.workedAt < afterEffects {
		return p.calm + p.calm/8
	}
	return 2 * p.calm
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
	counts [16 * perDoubling]int
	total  int
}

const perDoubling, shortest = 8, 64 * time.Microsecond

func (h *histogram) add(count int, d time.Duration) {
	bucket := int(perDoubling * math.Log2(float64(max(d, shortest))/float64(shortest)))
	h.counts[min(bucket, len(h.counts)-1)] += count
	h.total += count
}

// percentile is 0 if nothing was added.
func (h *histogram) percentile(percent int) time.Duration {
	seen := 0
	for bucket, count := range h.counts {
		if seen += count; 100*seen > percent*h.total {
			return time.Duration(float64(shortest) * math.Exp2(float64(bucket+1)/perDoubling))
		}
	}
	return 0
}
