package lanes

import (
	"sync"
	"time"
)

const (
	// A write to the log that takes this long, and thrice as long as the one before and as the
	// peers' do, means that the disk hangs. One that takes logHangsAfter means that in any case.
	logStallsAfter, logHangsAfter = time.Second, 9 * time.Second
	// The state is written behind, so it gets longer.
	stateStallsAfter = 10 * time.Second
)

// Watch tells a disk that hangs from one that is slow. It belongs to one loop.
type Watch struct {
	// PeersWriteTime is how long the writes of the node's neighbours take. If they are as slow, they
	// would lead no better.
	PeersWriteTime time.Duration

	log, state progress
}

// progress notes since when a lane has had work and finished none.
type progress struct {
	busy  bool
	done  uint64
	since time.Duration
}

func (p *progress) stuckFor(now time.Duration, busy bool, done uint64) time.Duration {
	if !busy || !p.busy || done != p.done {
		*p = progress{busy: busy, done: done, since: now}
	}
	return now - p.since
}

// Stalled must be called in every tick. A node whose disk has stalled leads nothing.
func (w *Watch) Stalled(d *Disk, now time.Duration) bool {
	logStalled := w.WritingFor(d, now) > min(max(logStallsAfter, 3*d.times.latest(), 3*w.PeersWriteTime), logHangsAfter)

	jobs := d.stateJobsDone.Load()
	stateStalled := w.state.stuckFor(now, d.stateJobs.Load() > jobs, jobs) > stateStallsAfter
	return logStalled || stateStalled
}

// TakeWriteTime returns the mean time of the log's writes since the last call, or 0 if there were none.
// A write that is still out counts for as long as it has taken, if that is longer. Writes are timed on
// the loops, so a node that is short of CPU shows too.
func (w *Watch) TakeWriteTime(d *Disk, now time.Duration) time.Duration {
	return max(d.times.takeMean(), w.WritingFor(d, now))
}

// WritingFor is how long the present write to the log has been out, or 0.
func (w *Watch) WritingFor(d *Disk, now time.Duration) time.Duration {
	writes, _ := d.Log.Progress()
	return w.log.stuckFor(now, d.Writing(), writes)
}

// LatestWriteTime is how long the last write to the log took, however long ago.
func (d *Disk) LatestWriteTime() time.Duration { return d.times.latest() }

// writeTimes gathers how long the log's writes take.
type writeTimes struct {
	mu        sync.Mutex
	count     int
	sum, last time.Duration
}

func (t *writeTimes) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count++
	t.sum += took
	t.last = took
}

func (t *writeTimes) latest() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last
}

func (t *writeTimes) takeMean() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	mean := t.sum / time.Duration(max(t.count, 1))
	t.count, t.sum = 0, 0
	return mean
}
