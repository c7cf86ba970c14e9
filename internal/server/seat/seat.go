// Package seat keeps the three threads of a write's path from waiting behind each other.
//
// Linux often leaves a woken thread behind a busy one while another core idles. So a busy node gives its shard
// half of its cores, and the clients' reader and the log's lane the other half. A goroutine in its seat keeps its
// thread, and one of Go's processors. All other threads run anywhere, and no priority changes, so nothing can starve.
// journal/write-path.md has the measurements.
package seat

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

// SpareProcessors is how many Go needs beyond the cores. On two cores, the seats keep three and leave two.
const SpareProcessors = 3

// A Role says what a seat is for.
type Role int

// The roles.
const (
	Shard Role = iota
	Door
	Log
)

// slice is how long a thread may run ahead of others. Since Linux 6.12, one that wakes preempts any with a longer slice.
func (r Role) slice() time.Duration {
	if r == Log {
		return 100 * time.Microsecond
	}
	return 500 * time.Microsecond
}

// A shard that waits for its core for half as long as it runs shares it with another program, perhaps with another
// node's shard. The seats then stay empty, and for twice as long each time that this is still so.
const judgeEvery, leastEmpty, mostEmpty = 500 * time.Millisecond, time.Second, time.Minute

// A Plan divides a node's cores. A nil one has no seats.
type Plan struct {
	cores    []int
	inUse    atomic.Bool
	outdated atomic.Bool // The process has been moved to other cores.

	// The shard's own.
	judgedAt, emptyUntil  time.Time
	ran, waited, emptyFor time.Duration
}

// NewPlan returns nil unless Go has as many processors as the process has cores, and at least two.
// Under a container's quota it has fewer, and a woken thread has many cores to choose from.
func NewPlan() *Plan {
	cores := allowedCores()
	if len(cores) < 2 || len(cores) != runtime.GOMAXPROCS(0) {
		return nil
	}
	return &Plan{cores: cores}
}

// Use says whether the seats are wanted. Only the shard calls it.
func (p *Plan) Use(wanted bool, now time.Time) {
	if p != nil {
		p.inUse.Store(wanted && !p.outdated.Load() && !now.Before(p.emptyUntil))
	}
}

func (p *Plan) judge(now time.Time, ran, waited time.Duration) {
	switch {
	case p.judgedAt.IsZero():
	case 2*(waited-p.waited) > ran-p.ran:
		p.emptyFor = min(max(2*p.emptyFor, leastEmpty), mostEmpty)
		p.emptyUntil = now.Add(p.emptyFor)
	default:
		p.emptyFor = 0
	}
	p.judgedAt, p.ran, p.waited = now, ran, waited
}

// A Seat belongs to one goroutine. The zero value is never taken.
type Seat struct {
	plan  *Plan
	role  Role
	taken bool
}

// Seat returns an empty one.
func (p *Plan) Seat(role Role) Seat { return Seat{plan: p, role: role} }

// Keep takes or leaves the seat, as the plan says, and reports whether the goroutine is in it. If so it
// should wait by napping. No seat is taken while the collector marks, since that takes the spare processors away.
func (s *Seat) Keep() bool {
	p := s.plan
	if p == nil || !p.inUse.Load() || runtime.GOMAXPROCS(0) < len(p.cores)+SpareProcessors {
		s.Leave()
		return false
	}
	if !s.taken && !s.take() {
		return false
	}
	if s.role == Shard && time.Since(p.judgedAt) > judgeEvery {
		ran, waited := threadTimes()
		p.judge(time.Now(), ran, waited)
	}
	return true
}

func (s *Seat) take() bool {
	p := s.plan
	runtime.LockOSThread()
	if !slices.Equal(allowedCores(), p.cores) {
		runtime.UnlockOSThread()
		p.outdated.Store(true)
		return false
	}
	if s.role == Shard {
		p.judgedAt = time.Time{}
	}
	placeThread(s.cores(), s.role.slice())
	s.taken = true
	return true
}

func (s *Seat) cores() []int {
	all := s.plan.cores
	if s.role == Shard {
		return all[:len(all)/2]
	}
	return all[len(all)/2:]
}

// Leave gives the thread back to Go as it was, or on the cores to which an operator has moved it.
func (s *Seat) Leave() {
	if !s.taken {
		return
	}
	cores := allowedCores()
	if slices.Equal(cores, s.cores()) {
		cores = s.plan.cores
	}
	placeThread(cores, 0)
	runtime.UnlockOSThread()
	s.taken = false
}
