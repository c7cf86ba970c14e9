package partition

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/pace"
	"intentledger/internal/server/retention"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// idleSweep closes the tasks whose namespace's retention period is over, a page at a time.
type idleSweep struct {
	walks   []*idleWalk // One for each length of period.
	at      time.Duration
	beganAt time.Duration // Of the page that is under way.
	out     int           // Its read, the directory's word, or its commands that have no answer yet.
	// The node's copy of the directory may be old. A period is acted on only if a majority has lately confirmed the copy.
	confirmedUntil time.Duration
}

type idleWalk struct {
	periodMs uint64
	cursor   []byte
	// Copying and mending put old tasks behind young ones. So from where it first waits, the walk also looks ahead to the end.
	ahead       []byte
	at          time.Duration
	beganAt     time.Duration
	startsAgain time.Duration // To look once more at the tasks that it has passed over. It is 0 until the walk first waits.

	closed, firstBornMs int64 // Since it last waited.
	reachedMs           int64 // The latest birth that it has passed, before a new start too.
}

const (
	confirmedFor                  = 10 * time.Second
	longestWalk, longestWalkPause = 24 * time.Hour, time.Minute
)

func (l *leadership) sweepIdle(now time.Duration) {
	s := &l.sweep.idle
	if now < s.at || s.out > 0 {
		return
	}
	periods := retention.Periods(l.host.Retentions())
	w := s.nextWalk(periods.Lengths(), now)
	if w == nil || l.tasks.Env.Held || l.replica.Damaged() || l.replica.Writes().MemoryShort {
		s.at = now + time.Second
		return
	}
	var step retention.Step
	cursor, seen, looksAhead := w.cursor, l.timeServed(), now < w.at
	if looksAhead {
		cursor = w.ahead
	}
	s.out, s.beganAt = 1, now
	l.replica.ReadStore(func(store *storage.GroupState) {
		if len(store.Holes()) > 0 {
			step.Waits = true
			return
		}
		var err error
		if step, err = retention.Walk(store, cursor, periods, w.periodMs, seen, looksAhead); err != nil {
			panic(err) // As any other read of the store does.
		}
	}, func() {
		switch {
		case l.lead != l:
		case !slices.EqualFunc(periods, l.host.Retentions(), (*v1.StoredRetention).EqualVT):
			s.out = 0
		case len(step.Due) > 0 && l.host.Uptime() >= s.confirmedUntil:
			l.confirmPeriods()
		case looksAhead:
			if w.ahead = step.Next; step.Waits {
				w.ahead = nil
			}
			l.replica.Pacer().Report(pace.Retention, ^l.replica.Group(), int64(len(step.Due)), 0)
			l.closeIdle(step.Due)
		default:
			w.advance(step, l.host.Now())
			l.replica.Pacer().Report(pace.Retention, ^l.replica.Group(), int64(len(step.Due)), w.tasksLeft(step))
			l.closeIdle(step.Due)
		}
	})
}

// nextWalk returns the one that has waited longest, or nil if none is due.
func (s *idleSweep) nextWalk(lengths []uint64, now time.Duration) (next *idleWalk) {
	s.walks = slices.DeleteFunc(s.walks, func(w *idleWalk) bool { return !slices.Contains(lengths, w.periodMs) })
	for i, periodMs := range lengths {
		if i == len(s.walks) || s.walks[i].periodMs != periodMs {
			s.walks = slices.Insert(s.walks, i, &idleWalk{periodMs: periodMs})
		}
		if w := s.walks[i]; (w.at <= now || w.ahead != nil) && (next == nil || w.at < next.at) {
			next = w
		}
	}
	return next
}

func (w *idleWalk) advance(step retention.Step, now time.Duration) {
	period := time.Duration(w.periodMs) * time.Millisecond
	if w.cursor == nil {
		w.beganAt, w.startsAgain = now, 0
	}
	if w.cursor, w.at = step.Next, now; !step.Waits {
		return
	}
	if w.startsAgain == 0 { // A new start reads every key, which must not take most of a short period's time.
		w.startsAgain = w.beganAt + min(max(period/10, 10*(now-w.beganAt)), longestWalk)
		w.ahead = w.cursor
	}
	if w.at += w.pause(); w.at >= w.startsAgain && w.ahead == nil {
		w.cursor = nil
	}
}

// pause is a thousandth of the period, within limits.
func (w *idleWalk) pause() time.Duration {
	return min(max(time.Duration(w.periodMs)*time.Microsecond, sweepEvery), longestWalkPause)
}

// tasksLeft takes the time that it is behind to hold as many idle tasks as the time that it has passed. That is
// not so of what it passes once more, where few are left.
func (w *idleWalk) tasksLeft(step retention.Step) int64 {
	again := step.BornMs <= w.reachedMs
	if w.reachedMs = max(w.reachedMs, step.BornMs); again || step.Waits || w.closed == 0 || w.firstBornMs == 0 {
		w.closed, w.firstBornMs = 0, step.BornMs
	}
	if w.closed += int64(len(step.Due)); step.BornMs <= w.firstBornMs {
		return 0
	}
	return max(w.closed*step.BehindMs/(step.BornMs-w.firstBornMs), 0)
}

// confirmPeriods brings the node's copy of the directory up to date. The page is then read again.
func (l *leadership) confirmPeriods() {
	s, askedAt := &l.sweep.idle, l.host.Uptime()
	l.host.Send(&wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{}}}, func(reply *wire.Reply) {
		current := reply.Directory != nil && slices.EqualFunc(reply.Directory.Retentions, l.host.Retentions(), (*v1.StoredRetention).EqualVT)
		if s.out = 0; current {
			s.confirmedUntil = askedAt + confirmedFor
		} else {
			s.at = l.host.Now() + sweepEvery
		}
	})
}

func (l *leadership) closeIdle(due []retention.Due) {
	l.sweep.idle.out = len(due) + 1
	for _, d := range due {
		l.proposeUpkeep(d.Task, d.Idle, idleOwner{l})
	}
	idleOwner{l}.Bounced()
}

// idleOwner implements call.Owner.
type idleOwner struct{ *leadership }

func (l idleOwner) Answered(*wire.Reply) { l.Bounced() }

// Bounced leaves the task to the walk's next start.
func (l idleOwner) Bounced() {
	s, now := &l.sweep.idle, l.host.Now()
	if s.out--; s.out == 0 {
		s.at = now + l.replica.Pacer().Book(pace.Retention, now-s.beganAt)
	}
}
