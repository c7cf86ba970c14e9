package partition

import (
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/tasks"
)

// A replay tells a new leader of the live attempts and claims, from which it makes leases and chores.
// The big tasks come first, in steps, and requests wait for them. The small ones follow while requests
// are served: each when it is first asked for, and the rest in spare time.
type replay struct {
	big    *ledger.Task // nil between two. It does not change meanwhile.
	cursor ledger.ReplayCursor
}

const replayedPerStep = 64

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
			l.replica.Start(replica.JobReplay, l.replaySmallStep)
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

func (l *leadership) replaySmallStep() (done bool) {
	done = l.tasks.IntroduceNext()
	if done {
		l.replay = nil
	}
	return done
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
