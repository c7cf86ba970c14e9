package sim

import (
	"cmp"
	"time"

	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
)

// A loop that asks for this many passes in a row would burn a core. One that applies an entry is work,
// so it neither counts nor ends the row.
const maxEagerPasses = 5000

// simLoop is one of a process's loops, and implements loop.Env for it. Loops take turns pass by
// pass, so any of them can fall behind the others.
type simLoop struct {
	node.Loop
	p     *process
	index int

	inbox    []func()
	due      bool // a pass is on the agenda
	eager    int
	uptime   time.Duration // at the last pass, on the node's clock
	roundAt  time.Duration // when wakeForRound's pass comes
	passedAt time.Duration
	left     bool
	views    []*view
	stalls   []span // in which it did not run

	// A pass takes no time on the agenda, but the next cannot begin until what it has spent has gone by.
	spent     time.Duration
	busyUntil time.Duration
}

type span struct{ from, to time.Duration }

// Post implements loop.Env.
func (l *simLoop) Post(do func()) {
	l.inbox = append(l.inbox, do)
	l.wake()
}

// Spent implements loop.Env. The node asks between pieces of work, so each question is charged for one.
func (l *simLoop) Spent() time.Duration {
	l.spent += l.p.pieceOfWork
	return l.spent
}

// Busy implements loop.Env. It rises from idle to full every second, so every run has all kinds of rounds.
func (l *simLoop) Busy() float64 { return float64(l.uptime%time.Second) / float64(time.Second) }

func (l *simLoop) startTicking() {
	w := l.p.w
	var tick func()
	tick = func() {
		if !l.p.ended {
			w.after(time.Duration(float64(node.TickEvery)/l.p.rate), tick)
			l.pass()
		}
	}
	w.after(w.around(w.loopTime), tick)
}

func (l *simLoop) wake() {
	if l.due {
		return
	}
	w := l.p.w
	l.due = true
	w.after(max(l.busyUntil-w.now, 0)+w.around(w.loopTime), func() {
		l.due = false
		l.pass()
	})
}

func (l *simLoop) pass() {
	p, w := l.p, l.p.w
	stalled := p.paused > 0 || p.shardsStalled > 0 && l.index != node.Control
	if p.ended || stalled {
		return
	}
	if w.now < l.busyUntil {
		l.wake()
		return
	}
	if w.now-l.passedAt > unnoticedStall {
		l.stalls = append(l.stalls, span{l.passedAt, w.now})
	}
	l.passedAt, l.spent = w.now, 0

	var more bool
	appliedBefore := l.entriesApplied()
	damage := storage.CatchDamage(func() error {
		more = l.step()
		return nil
	})
	l.busyUntil = w.now + l.spent
	p.err = cmp.Or(p.err, damage, w.history.observe(l))
	left := p.hasLeft()
	if left || p.err != nil {
		p.closeLoops()
	}
	for _, judge := range p.replies {
		judge()
	}
	p.replies = p.replies[:0]

	switch {
	case p.err != nil:
		p.died(p.err)
	case left:
		p.exit()
	case !more:
		l.eager = 0
		l.wakeForRound()
	default:
		if l.entriesApplied() == appliedBefore {
			l.eager++
		}
		if l.eager > maxEagerPasses {
			w.fail(checkProgress, "loop %d of %v spins", l.index, p)
		}
		l.wake()
	}
}

func (l *simLoop) entriesApplied() (sum uint64) {
	for _, r := range l.Replicas() {
		sum += r.Applied().Index
	}
	return sum
}

// wakeForRound brings a pass when the next round may begin, as a real host does.
func (l *simLoop) wakeForRound() {
	w := l.p.w
	if wait := l.NextRound(l.uptime); wait > 0 && l.roundAt <= w.now {
		l.roundAt = w.now + time.Duration(float64(wait)/l.p.rate) + time.Microsecond
		w.after(l.roundAt-w.now, l.wake)
	}
}

// step is what a real host does in a pass.
func (l *simLoop) step() (more bool) {
	events := l.inbox
	l.inbox = nil
	l.uptime = l.p.readClock()
	l.Advance(l.uptime, l.p.unixMs())
	for _, do := range events {
		do()
	}
	if l.p.leaveBy != 0 && l.Leave() {
		l.left = true
	}
	return l.Flush()
}

// awake is how long the loop has been running since a time. It cannot tell the first part of a
// stall from a slow pass, so that part counts.
func (l *simLoop) awake(since time.Duration) time.Duration {
	total := l.p.w.now - since
	for _, s := range l.stalls {
		total -= max(0, s.to-max(s.from, since)-unnoticedStall)
	}
	return total
}

// stallOneShard has a shard's last pass take long, while the node's other loops go on.
func (a *actor) stallOneShard(m *machine) {
	if m.process == nil {
		return
	}
	l := pick(a.dice, m.process.loops[node.Control+1:]...)
	l.busyUntil = max(l.busyUntil, a.now+a.between(0, pick(a.dice, 50*ms, 500*ms, 3*time.Second)))
}
