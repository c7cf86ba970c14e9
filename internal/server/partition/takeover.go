package partition

import (
	"time"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/tasks"
)

// A replay tells a new leader of the live attempts and claims, from which it makes leases and chores.
// The big tasks come first, in steps, and requests wait for them. The small ones follow while requests
// are served: each when it is first asked for, and the rest a few in each tick.
type replay struct {
	big    *ledger.Task // nil between two. It does not change meanwhile.
	cursor ledger.ReplayCursor
	credit int // for small tasks, until the next tick
}

const replayedPerStep = 64

// The calls that a failover has held up all arrive with the new leader, and must not wait behind tasks that nobody has asked for.
// So only smallPerTick of those are replayed in a tick, which takes about 0.3 ms. Chores wait for the
// last one, so that limit ends after replayYieldsFor. See journal/slowest-waits.md.
const smallPerTick, replayYieldsFor = 32, time.Second

func (l *leadership) beginReplay() {
	l.replay = &replay{}
	l.tasks.BeginTakeover(l.replaySmall)
	l.replica.Start(replica.JobLead, l.replayStep)
}

// replayStep goes on with a big task, or else starts the next.
func (l *leadership) replayStep() (done bool) {
	r := l.replay
	if r.big == nil {
		next, done := l.tasks.NextBig()
		if done {
			l.resumeReplay()
		}
		if next == nil {
			return done
		}
		r.big = &next.Task
	}
	if r.big.Replay(l, &r.cursor, replayedPerStep) {
		*r = replay{}
	}
	return false
}

// resumeReplay is for when the big tasks are done.
func (l *leadership) resumeReplay() {
	if l.replay != nil {
		l.replay.credit = smallPerTick
		l.replica.Start(replica.JobReplay, l.replaySmallStep)
	}
}

func (l *leadership) replaySmallStep() (done bool) {
	if l.tasks.IntroduceNext() {
		l.replay = nil
		return true
	}
	l.replay.credit--
	return l.replay.credit <= 0 && l.host.Now() < l.beganAt+replayYieldsFor
}

// replaySmall may be called while an entry is judged. What it tells is committed, and so does not wait for that entry.
func (l *leadership) replaySmall(e *tasks.Entry) {
	judging := l.judging
	l.judging = nil
	var cursor ledger.ReplayCursor
	for done := false; !done; {
		done = e.Task.Replay(l, &cursor, replayedPerStep)
	}
	l.judging = judging
}
