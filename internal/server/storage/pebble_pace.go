package storage

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/server/pace"
)

// Go looks at the network only when a processor has nothing else to run, or every 10 ms. On a small
// machine the loop keeps one busy, and a flush or a compaction would keep the other. Each of a
// request's dozen hops could then take 10 ms. So such work rests between short stints.
const (
	stint, erasureStint = 300 * time.Microsecond, time.Millisecond
	// A long rest keeps the work to a quarter of a processor. A short one only lets the others in, though
	// in an idle process it too lasts about a millisecond.
	longRest, shortRest = 3 * stint, 50 * time.Microsecond
	// With long rests a flush takes most of a second. Writes would stall behind it if flushes came more often than this.
	calmFlushGap = 2 * time.Second
)

// roomyCores leave a processor free beside the shards, a flush and a compaction. Resting there
// would only slow flushes until writes to the store stall.
const roomyCores = 6

// pacer has flushes and compactions rest for as long as the store keeps up with its writes.
type pacer struct {
	writesStalled   atomic.Bool               // Pebble takes no batch until a flush or a compaction has ended.
	compactionsLate atomic.Bool               // Flushed tables pile up, and each lookup must try them all.
	flushesOften    atomic.Bool               // The last two began less than calmFlushGap apart.
	awaited         atomic.Int32              // By how many callers, such as a Close.
	hurryFrom       atomic.Pointer[time.Time] // When the erasure under way will be short of time.
	written         atomic.Pointer[Progress]  // Set while an erasure rewrites tables and blob files.

	background pace.Pacer // The node's, which sets the rests of an erasure.

	flushedAt time.Time // Pebble runs one flush at a time.
}

func (p *pacer) flushBegins() {
	now := time.Now()
	p.flushesOften.Store(now.Sub(p.flushedAt) < calmFlushGap)
	p.flushedAt = now
}

// hurry keeps the rests short until its result is called.
func (p *pacer) hurry() (done func()) {
	p.awaited.Add(1)
	return func() { p.awaited.Add(-1) }
}

func (p *pacer) paced(file vfs.File, isFlush bool) vfs.File {
	if progress := p.written.Load(); progress != nil && !isFlush {
		return pacedFile{file, p.erasureStints(), progress}
	}
	if runtime.GOMAXPROCS(0) >= roomyCores {
		return file
	}
	return pacedFile{File: file, stints: &stints{pacer: p, restedAt: time.Now()}}
}

// rest is 0 while the store is behind.
func (p *pacer) rest() time.Duration {
	switch {
	case p.writesStalled.Load() || p.compactionsLate.Load():
		return 0
	case p.flushesOften.Load() || p.awaited.Load() > 0:
		return shortRest
	}
	return longRest
}

// stints cuts one goroutine's work into pieces, with rests between them.
type stints struct {
	pacer    *pacer
	erases   bool
	restedAt time.Time
	steps    int
}

func (p *pacer) erasureStints() *stints { return &stints{pacer: p, erases: true, restedAt: time.Now()} }

func (s *stints) restIfDue() {
	worked, p := time.Since(s.restedAt), s.pacer
	if worked <= stint || s.erases && worked <= erasureStint {
		return
	}
	rest := p.rest()
	if s.erases && rest > 0 && p.awaited.Load() == 0 {
		rest = p.background.RestAfter(worked)
		if late := p.hurryFrom.Load(); late != nil && time.Now().After(*late) {
			rest = min(rest, shortRest)
		}
	}
	time.Sleep(rest)
	s.restedAt = time.Now()
}

// restSometimes is for steps that cost less than a look at the clock.
func (s *stints) restSometimes() {
	if s.steps++; s.steps%256 == 0 {
		s.restIfDue()
	}
}

// pacedFile is a table or blob file that is being written.
type pacedFile struct {
	vfs.File
	*stints
	progress *Progress // May be nil.
}

func (f pacedFile) Write(p []byte) (int, error) {
	f.restIfDue()
	if f.progress != nil {
		f.progress.advance(int64(len(p)))
	}
	return f.File.Write(p)
}

// Timed runs a read, and returns how long it took, or 0 on a simulated disk. The loop's clock would add the waits for the
// lane and for the next pass, which are most of the time, and which delay nobody. LANE.
func (g *GroupState) Timed(read func()) time.Duration {
	if g.state.files == nil {
		read()
		return 0
	}
	began := time.Now()
	read()
	return time.Since(began)
}
