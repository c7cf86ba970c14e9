package storage

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Go looks at the network only when a processor has nothing else to run, or every 10 ms. On a small
// machine the loop keeps one busy, and a flush or a compaction would keep the other. Each of a
// request's dozen hops could then take 10 ms. So such work rests between short stints.
const (
	stint = 300 * time.Microsecond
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
	written         atomic.Pointer[Progress]  // Counts the bytes of tables and blob files, if it is set.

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

func (p *pacer) paced(file vfs.File) vfs.File { return pacedFile{file, p.stints(), p.written.Load()} }

// rest is 0 while the store is behind.
func (p *pacer) rest() time.Duration {
	late := p.hurryFrom.Load()
	switch {
	case p.writesStalled.Load() || p.compactionsLate.Load():
		return 0
	case p.flushesOften.Load() || p.awaited.Load() > 0 || late != nil && time.Now().After(*late):
		return shortRest
	}
	return longRest
}

// stints cuts one goroutine's work into pieces, with rests between them.
type stints struct {
	pacer    *pacer // Nil where there is no need to rest.
	restedAt time.Time
	steps    int
}

func (p *pacer) stints() *stints {
	if runtime.GOMAXPROCS(0) >= roomyCores {
		return &stints{}
	}
	return &stints{pacer: p, restedAt: time.Now()}
}

func (s *stints) restIfDue() {
	if s.pacer != nil && time.Since(s.restedAt) > stint {
		time.Sleep(s.pacer.rest())
		s.restedAt = time.Now()
	}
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
