package sim

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A leader that wakes takes in what its followers have sent before any new read. In these seeds, that is often still on its way.
const firstSeedWithLateAnswers = 25_000_000_000

func hasLateAnswers(seed uint64) bool { return seed/1e9 == firstSeedWithLateAnswers/1e9 }

func (s *shape) shapeForLateAnswers() {
	late := fault{"a leader wakes before its followers' answers arrive", (*actor).pauseUnansweredReader}
	s.faults = append(s.faults, slices.Repeat([]fault{late}, 1+len(s.faults)/2)...)
}

// pauseUnansweredReader leaves a leader with a round of confirmation out until it has been replaced, and has woken.
func (a *actor) pauseUnansweredReader(*machine) {
	if len(a.trips) == 0 {
		return
	}
	t := a.trips[len(a.trips)-1]
	m := a.history.leader(a.history.dir.Partition(t.task))
	if m == nil {
		return
	}
	pause := a.between(600*ms, 2*time.Second)
	for _, follower := range a.others(m) {
		l := a.link(follower, m)
		l.lastAt = max(l.lastAt, a.now+pause+a.between(5*ms, 100*ms))
	}
	m.process.submit(a.command(&v1.GetTaskRequest{Task: t.task}), func(*wire.Reply) {})
	a.sleep(2 * a.loopTime)
	m.pause()
	a.mendAfter(pause, m.resume)
	a.sleep(pause) // The others need a majority meanwhile.
}
