package sim

import (
	"time"

	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
)

// lane does jobs in order, and none after one has failed. A job takes effect at some moment
// between its start and the loop's hearing of it.
type lane struct {
	jobs   []job
	stuck  bool // the first job waits for a hung disk
	failed error
}

type job struct {
	work func() error
	done func()
	loop *simLoop
	ran  bool
	ends []logEnd // what a write to the log makes durable
}

type logEnd struct {
	group uint32
	last  storage.Point
}

func logEnds(log *storage.Log) []logEnd {
	var ends []logEnd
	for _, id := range log.Groups() {
		ends = append(ends, logEnd{id, log.Group(id).Last()})
	}
	return ends
}

// Run implements loop.Env.
func (l *simLoop) Run(which node.Lane, work func() error, done func()) {
	p, j := l.p, job{work: work, done: done, loop: l}
	if which == node.LogLane {
		j.ends = logEnds(p.store.Log)
	}
	queue := &p.lanes[which]
	queue.jobs = append(queue.jobs, j)
	if len(queue.jobs) == 1 {
		p.beginJob(which)
	}
}

func (p *process) beginJob(which node.Lane) {
	w, l := p.w, &p.lanes[which]
	took := w.around(w.diskTime)
	if p.slow[which] > 0 {
		took = w.between(20*ms, 600*ms)
	}
	if p.throttledTo > 0 && which == node.LogLane {
		took = w.around(p.throttledTo)
	}
	w.after(took*7/8, func() {
		if l.stuck = p.hung[which] > 0; p.ended || l.stuck {
			return
		}
		p.work(l)
		w.after(took/8, func() { p.endJob(which) })
	})
}

func (p *process) work(l *lane) {
	j := &l.jobs[0]
	if j.ran || l.failed != nil {
		return
	}
	j.ran = true
	if l.failed = storage.CatchDamage(j.work); l.failed == nil {
		p.w.history.synced(p.machine, j.ends)
	}
}

func (p *process) endJob(which node.Lane) {
	if p.ended {
		return
	}
	l := &p.lanes[which]
	done, err := l.jobs[0].done, l.failed
	finish := func() {
		switch {
		case p.err != nil:
		case err != nil:
			p.err = err
		default:
			done()
		}
	}
	waiting := l.jobs[0].loop
	if which == node.ReadLane {
		p.w.after(p.w.readerDelay(), func() { waiting.Post(finish) })
	} else {
		waiting.Post(finish)
	}
	if l.jobs = l.jobs[1:]; len(l.jobs) > 0 {
		p.beginJob(which)
	}
}

// readerDelay is how long after a read its loop hears of it. So reads end in any order, and a few
// outlive the leadership that asked for them.
func (w *world) readerDelay() time.Duration {
	if w.lateReads > 0 && w.chance(w.lateReads) {
		w.count("disk: a read reported late")
		return w.between(20*ms, 600*ms)
	}
	return w.around(w.diskTime)
}

func (m *machine) hang(which node.Lane) { m.hung[which]++ }

func (m *machine) unhang(which node.Lane) {
	m.hung[which]--
	if p := m.process; p != nil && m.hung[which] == 0 && p.lanes[which].stuck {
		p.lanes[which].stuck = false
		p.beginJob(which)
	}
}

// interruptLanes does a part of the jobs that are under way. The process must then end.
func (p *process) interruptLanes() {
	for which := range p.lanes {
		if l := &p.lanes[which]; len(l.jobs) > 0 && !l.jobs[0].ran && p.w.chance(0.7) {
			p.w.count("disk: crash in the middle of a job")
			p.disk.Fail(p.w.IntN(5))
			p.work(l)
		}
	}
}
