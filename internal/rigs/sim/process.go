package sim

import (
	"cmp"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	unnoticedStall = 100 * ms
	handOverWithin = 2 * time.Second
	// A node that asks for this many passes in a row would burn a core.
	maxEagerPasses = 5000
	pieceOfWork    = 20 * time.Microsecond
)

// process is one node on one opening of a disk. It stands in for package host, and
// implements node.Env.
type process struct {
	*machine
	runs  build
	node  *node.Node
	store *storage.Disk
	dir   *directory.Map // nil while the node is outside any cluster
	id    uint64

	clock    time.Duration
	passedAt time.Duration
	spent    time.Duration // in this pass
	inbox    []func()
	due      bool // a pass is on the agenda
	eager    int
	lanes    [node.Lanes]lane
	err      error
	leaveBy  time.Duration // set once it has been asked to stop
	ended    bool
	unsent   bool // its end took with it the envelopes that had not arrived

	openCalls int
	replies   []func() // of this pass; they are judged once its commits are known
	views     []*view
}

func (p *process) startTicking() {
	var tick func()
	tick = func() {
		if !p.ended {
			p.w.after(time.Duration(float64(node.TickEvery)/p.rate), tick)
			p.pass()
		}
	}
	p.w.after(p.w.around(p.w.loopTime), tick)
}

// post gives the loop something to do.
func (p *process) post(do func()) {
	p.inbox = append(p.inbox, do)
	p.wake()
}

func (p *process) wake() {
	if !p.due {
		p.due = true
		p.w.after(p.w.around(p.w.loopTime), func() {
			p.due = false
			p.pass()
		})
	}
}

func (p *process) pass() {
	w := p.w
	if p.ended || p.paused > 0 {
		return
	}
	if w.now-p.passedAt > unnoticedStall {
		p.stalls = append(p.stalls, span{p.passedAt, w.now})
	}
	p.clock += time.Duration(float64(w.now-p.passedAt) * p.rate)
	p.passedAt, p.spent = w.now, 0

	var more, left bool
	damage := storage.CatchDamage(func() error {
		p.node.Advance(p.clock, p.unixMs())
		for _, do := range p.inbox {
			do()
		}
		if left = p.leaveBy != 0 && (p.node.Leave() || w.now > p.leaveBy); !left {
			more = p.node.Flush()
		}
		return nil
	})
	clear(p.inbox)
	p.inbox = p.inbox[:0]
	p.err = cmp.Or(p.err, damage, w.history.observe(p))
	if left || p.err != nil {
		if p.node.Close(); p.openCalls != 0 {
			w.fail(checkOneReply, "%v closed with %d calls unanswered", p, p.openCalls)
		}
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
		p.eager = 0
	default:
		if p.eager++; p.eager > maxEagerPasses {
			w.fail(checkProgress, "the loop of %v spins", p)
		}
		p.wake()
	}
}

// exit is an orderly end: the lanes drain, and the disk is closed.
func (p *process) exit() {
	p.w.tracef(p, "exits")
	p.w.count("node: handed over and exited")
	for which := range p.lanes {
		for l := &p.lanes[which]; len(l.jobs) > 0; l.jobs = l.jobs[1:] {
			p.work(l)
		}
	}
	_ = p.store.Close() // a disk that fails now is as good as killed
	p.end(p.disk.Kill)
	p.w.forAWhile(p.start)
}

// Send implements node.Env.
func (p *process) Send(addr string, e *wire.Envelope) { p.w.send(p, addr, e) }

// Spent implements node.Env. The node asks between pieces of work, so each question is charged for one.
func (p *process) Spent() time.Duration {
	p.spent += pieceOfWork
	return p.spent
}

// Publish implements node.Env.
func (p *process) Publish(d *wire.Directory) {
	p.dir = directory.NewMap(d)
	p.id = cmp.Or(p.id, directory.Predecessor(d, p.member.Name))
	p.storedID = p.id
	p.w.history.published(p, d)
}
