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
	// In windows of the wall clock, so that all nodes pause together. One that paused alone would still follow
	// its peers' jobs, and wait for peers that are busy with them. It would take that delay for calm.
	pauseEvery = 16
	// Jobs that are at their slowest lose little by more pauses, which show sooner whether writes stall by themselves.
	pauseEveryAtSlowest = 4

	// These shares of the writes may take this much longer than the calm p99, and than the calm median. A few windows
	// tell the median well, so it holds the jobs back while a stall or a start has left the calm p99 too high.
	tail, half               = 0.01, 0.5
	tailFactor, medianFactor = 1.4, 1.3
	allowedExtra             = 500 * time.Microsecond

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
	workedAt time.Duration
	pausing  bool
	allPause bool // The other nodes do too.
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

// NoteShortage says that new tasks are being shed for memory. The node is then not idle, though it may see no writes.
func (p *Pacer) NoteShortage() { p.Observe(0, 0, true) }

// Tick must be called many times in a window, by one loop.
func (p *Pacer) Tick(now time.Duration, unixMs int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.now = now; now < p.endsAt {
		return
	}
	p.steer()
	if p.worked {
		p.workedAt = now
	}
	// The next window is the one that begins nearest to now. A wall clock that stands still must not make a pause last.
	wall := time.Duration(unixMs) * time.Millisecond
	begins := wall.Round(window)
	p.endsAt, p.allPause = now+window+begins-wall, begins%(pauseEvery*window) == 0
	due := p.allPause || p.atSlowest() && begins%(pauseEveryAtSlowest*window) == 0
	p.pausing = due && p.rests > 0 && !p.pausing
	p.waits, p.worked, p.overloaded = histogram{}, false, false
	for j := range p.jobs {
		p.jobs[j].endWindow(now)
	}
}

// steer sets the rests at the end of a window.
func (p *Pacer) steer() {
	p.rests = cmp.Or(p.rests, firstRests)
	switch {
	case p.overloaded:
		p.rests = mostRests
	case p.waits.total == 0:
		p.rests = 0
	case p.pausing || p.jobsStopped():
		p.learnCalm()
	case p.calm.p99 > 0:
		p.rests = min(max(p.rests*p.correction(), leastRests), mostRests)
	}
}

func (p *Pacer) jobsStopped() bool {
	const afterEffects = 2 * time.Second
	return !p.worked && p.now-p.workedAt >= afterEffects
}

// correction is above 1 if too many of the window's writes were late, and below if few were. Rests
// that are multiplied by it in each window settle where, over time, just the allowed share is late.
func (p *Pacer) correction() float64 {
	excess := max(p.shareLate(p.calm.p99, tailFactor)/tail, p.shareLate(p.calm.median, medianFactor)/half) - 1
	return min(math.Exp(restsGain*excess), 2)
}

func (p *Pacer) shareLate(calm time.Duration, factor float64) float64 {
	return p.waits.shareOver(time.Duration(factor*float64(calm)) + allowedExtra)
}

func (p *Pacer) atSlowest() bool { return p.rests >= mostRests/2 }

// learnCalm takes a window without jobs. A job's effects outlast a pause, as when followers apply its entries later. So the
// calm wait rises only if the jobs are already at their slowest, or have stopped.
func (p *Pacer) learnCalm() {
	latest := calmWindow{p.waits.exceededBy(half), p.waits.exceededBy(tail)}
	if peersMayWork := !p.allPause && !p.jobsStopped(); peersMayWork && latest.median > p.calm.median {
		return
	}
	if mayRise := p.calm.p99 == 0 || p.atSlowest() || p.jobsStopped(); !mayRise {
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
