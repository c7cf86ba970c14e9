package sim

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

const (
	unnoticedStall = 100 * ms
	handOverWithin = 2 * time.Second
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

	loops       []*simLoop
	clock       time.Duration
	clockReadAt time.Duration
	lanes       [node.Lanes]lane
	err         error
	leaveBy     time.Duration // set once it has been asked to stop
	ended       bool
	unsent      bool // its end took with it the envelopes that had not arrived

	openCalls int
	replies   []func() // of this pass; they are judged once its commits are known
	views     []*view  // of all its loops
}

// readClock returns the process's monotonic clock.
func (p *process) readClock() time.Duration {
	p.clock += time.Duration(float64(p.w.now-p.clockReadAt) * p.rate)
	p.clockReadAt = p.w.now
	return p.clock
}

// post gives the control loop something to do.
func (p *process) post(do func()) { p.loops[node.Control].Post(do) }

func (p *process) wake() {
	for _, l := range p.loops {
		l.wake()
	}
}

// receive gives an envelope to the loops that it concerns.
func (p *process) receive(from string, e *wire.Envelope) {
	recipients := p.node.Recipients(e)
	shared := wire.Deliver(e, bits.OnesCount64(recipients|1<<node.Control))
	for i, l := range p.loops {
		receive := func() {
			l.Receive(from, e)
			shared.Done()
		}
		switch {
		case recipients&(1<<i) != 0:
			l.Post(receive)
		case i == node.Control:
			l.inbox = append(l.inbox, receive)
		}
	}
}

// leave has every loop lead nothing from now on.
func (p *process) leave() {
	for _, l := range p.loops {
		l.Leave()
	}
}

func (p *process) hasLeft() bool {
	handedOver := !slices.ContainsFunc(p.loops, func(l *simLoop) bool { return !l.left })
	return p.leaveBy != 0 && (handedOver || p.w.now > p.leaveBy)
}

// closeLoops answers the open calls of a node that is ending.
func (p *process) closeLoops() {
	for _, l := range p.loops {
		l.Close()
	}
	if p.openCalls != 0 {
		p.w.fail(checkOneReply, "%v closed with %d calls unanswered", p, p.openCalls)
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

// Publish implements node.Env.
func (p *process) Publish(d *wire.Directory) {
	p.dir = directory.NewMap(d)
	p.id = cmp.Or(p.id, directory.Predecessor(d, p.member.Name))
	p.storedID = p.id
	p.w.history.published(p, d)
}

// Replaced implements node.Env.
func (p *process) Replaced(addr string) {
	p.w.count("clients told of a silent leader")
	p.w.announced = append(p.w.announced, addr)
}
