package sched

import (
	"time"

	"intentledger/internal/server/call"
	"intentledger/internal/server/waitlist"
)

// A surge leaves a backlog of tasks that were shed. Fresh work must not wait behind it, so those tasks are told
// to come back one after another, and then begin only at the pace that the shard has to spare.
//
// A task brings its later steps along, over seconds. So they begin no faster than tasks did when the shard was
// full, or the delay that slows them would come too late. journal/surge.md has the measurements.
const (
	// Shed calls are asked back at twice the rate at which their like get through, so that some are always at hand.
	leastCalledBackPerS             = 1000
	leastRetryAfter, mostRetryAfter = 50 * time.Millisecond, 30 * time.Second

	// So few tasks delay nobody for long, and come back as fresh work.
	fewAway = 1000
	// A task that has been shed this often comes back to a place in the line, however few are away.
	shedsForAPlace = 2
	// Tasks that have been shed more often than this are equals.
	mostSheds = 64
	// mostAway bounds their memory, to about 20 MiB. Further tasks come back as fresh work.
	mostAway = 1 << 20
	// Tasks that have not come back this long after the last was due have given up.
	forgetAfter = 10 * time.Second

	// However delayed fresh work is, tasks come back at a part of the full rate. That is larger in an overload, which sheds fresh tasks too.
	leastPartOfFull, partInOverload = 16, 3
	leastFullPerS                   = 200
	// The full rate follows an overload over about fullTicks.
	fullTicks = 200
	// The ceiling on their rate starts there. In each tick it is multiplied by one of these, slowly enough for its effect to show.
	higherCeiling, lowerCeiling = 1.0005, 0.99
)

// A callBack gives one kind of shed call its times to retry.
type callBack struct {
	list   waitlist.List
	passed float64 // in about the last second
}

func (c *callBack) tick() { c.passed *= 1 - 1.0/ticksPerS }

func (c *callBack) join(now time.Duration) time.Duration {
	gap := time.Duration(float64(time.Second) / max(2*c.passed, leastCalledBackPerS))
	return leastRetryAfter + c.list.Join(now, gap, mostRetryAfter-leastRetryAfter)
}

type returns struct {
	// away counts how often each new task has been shed. Those that have lost most often go first, so none starves.
	away     map[uint64]int
	manyAway bool // at some time since none was

	tasksBack, growthBack callBack

	fullPerS    float64 // new tasks, while the shard was last overloaded
	ceilingPerS float64
	fullFor     int // ticks, up to fullTicks
	opened      int // tasks, since the last tick
}

func awayKey(r *call.Request) uint64 { return r.Hash + 31*(call.Hash(r.Task.Namespace)+31*r.StepHash) }

// sendAway notes that a task was shed, and returns when it should come back.
func (s *Scheduler) sendAway(r *call.Request) (retryAfter time.Duration) {
	if s.away == nil {
		s.away = map[uint64]int{}
	}
	if key := awayKey(r); len(s.away) < mostAway || s.away[key] > 0 {
		s.away[key] = min(s.away[key]+1, mostSheds)
	}
	s.manyAway = s.manyAway || len(s.away) > fewAway
	return s.tasksBack.join(s.now)
}

func (s *Scheduler) wasShed(r *call.Request) bool {
	if len(s.away) == 0 {
		return false
	}
	sheds := s.away[awayKey(r)]
	return sheds >= shedsForAPlace || sheds > 0 && s.manyAway
}

// noteOpened is for a new task that is being pulled.
func (s *Scheduler) noteOpened(r *call.Request) {
	s.opened++
	s.tasksBack.passed++
	if len(s.away) > 0 {
		delete(s.away, awayKey(r))
	}
}

// steerReturns multiplies their rate by the factor that retries get.
func (s *Scheduler) steerReturns(factor float64) {
	s.tasksBack.tick()
	s.growthBack.tick()
	if len(s.away) == 0 || s.tasksBack.list.EmptyFor(s.now) > forgetAfter {
		s.away, s.manyAway = nil, false
	}
	s.steerCeiling(factor)

	least, most := float64(leastRetriesPerS), float64(mostRetriesPerS)
	if s.now < s.freshUntil {
		least, most = s.fullPerS/leastPartOfFull, s.ceilingPerS
		if s.OverloadedWithin(shedAfter) {
			least = s.fullPerS / partInOverload
		}
	}
	s.returnsPerS = max(min(s.returnsPerS*factor, most), least)
}

func (s *Scheduler) steerCeiling(factor float64) {
	opened := float64(s.opened * ticksPerS)
	s.opened = 0
	switch {
	case s.OverloadedWithin(shedAfter):
		s.fullFor = min(s.fullFor+1, fullTicks)
		s.fullPerS = max(s.fullPerS+(opened-s.fullPerS)/float64(s.fullFor), leastFullPerS)
		s.ceilingPerS = s.fullPerS
	case s.away == nil && s.sharers[returning] == 0: // A backlog may yet come from a caller, with no overload here.
		s.fullFor, s.fullPerS = 0, max(s.tasksBack.passed, leastFullPerS)
		s.ceilingPerS = s.fullPerS
	case s.returnsPerS < s.ceilingPerS/2: // Those that it let in earlier are the cause.
	case factor == slowerRetries:
		s.ceilingPerS = max(s.ceilingPerS*lowerCeiling, s.fullPerS/leastPartOfFull)
	case s.returnsPerS >= s.ceilingPerS:
		s.ceilingPerS *= higherCeiling
	}
}
