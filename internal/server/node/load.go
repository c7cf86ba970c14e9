package node

import (
	"math"
	"slices"
	"time"

	"intentledger/internal/server/replica"
)

// A hot task keeps its partition's leader busy. That node then hands its other partitions
// to peers with less to do, and takes them back when the load has passed.
//
// A commit waits for its leader's loop and disk, but only for the faster followers'. So a node that
// is much slower than its peers hands all its partitions over, until it has recovered.
const (
	weighEvery = time.Second
	// slightLoad, in requests a second, is too little to move a leader for.
	slightLoad = 6000
	// slightDelay is too little of a write's time to move a leader for.
	slightDelay = 2 * time.Millisecond
	// A peer must have been much less busy, or much faster, for this many weighings in a row.
	patientWeighings = 3
	// A node that sheds work looks less busy than it is, and one that has lost its leaderships looks
	// fast. So it is offered none until this long after an overload, or they would go round and round.
	strainedFor = 30 * time.Second

	// A node that has caught up is left this long to write it all out before it leads.
	restFor = 2 * time.Second
	// A node that is short of CPU looks well once it leads nothing. So it stays away four times as
	// long whenever it proves slow again within mostAway of its return.
	leastAway, mostAway = 5 * time.Second, 3 * time.Minute

	// Followers that are behind get this much a second, besides twice what the node's leaders
	// write, so that they always gain.
	copyBytesPerS = 24 << 20
)

type loads struct {
	weighAt                 time.Duration
	load                    int // requests a second at this node's leaders
	copyCredit, landedBytes int
	restUntil               time.Duration
	awayUntil, awayFor      time.Duration // after it was last too slow to lead

	// Writes to the log are timed on the loop, so a node that is short of CPU shows too.
	writes     int // since the last weighing
	writesTook time.Duration
	writeTime  time.Duration // their mean before it, or 0 if there were none
}

// overloaded is the test for giving a partition away. Taking one back must leave a margin
// to it, or a partition could go back and forth.
func overloaded(load, other int) bool { return load > 2*other+2*slightLoad }

// slower compares the write times of two nodes.
func slower(own, other, times time.Duration) bool {
	return other > 0 && own > times*(other+slightDelay)
}

// The gap between these keeps a partition from going back and forth.
const slowerToLeave, slowerToStayAway = 3, 2

func (h replicaHost) Landed(_, size int, _ time.Duration) { h.n.landedBytes += size }

func (h replicaHost) MayCopy() bool   { return h.n.copyCredit > 0 }
func (h replicaHost) Copied(size int) { h.n.copyCredit -= size }

func (h replicaHost) Resting() bool { return h.n.resting() }

func (n *Node) resting() bool { return n.now < max(n.restUntil, n.awayUntil) }

func (n *Node) stayAway() {
	if n.now < n.awayUntil {
		return
	}
	if n.now-n.awayUntil > mostAway {
		n.awayFor = 0
	}
	n.awayFor = min(max(4*n.awayFor, leastAway), mostAway)
	n.awayUntil = n.now + n.awayFor
	n.Log.Warn("much slower than its peers: handing leaderships over", "write_time", n.writeTime, "for_at_least", n.awayFor)
}

// shownLoad is what peers are told. A node that is resting wants no leaderships.
func (n *Node) shownLoad() uint32 {
	if n.resting() {
		return math.MaxInt32
	}
	return uint32(n.load)
}

func (n *Node) strained() bool { return n.admission.OverloadedWithin(strainedFor, n.now) }

func (n *Node) ownMemoryShort() bool { return n.MemoryShort != nil && n.MemoryShort() }

// memoryShort asks every node that holds a group, since followers keep its live tasks in memory too.
func (n *Node) memoryShort(g *group) bool {
	return n.ownMemoryShort() || slices.ContainsFunc(n.dir.Placements[g.id].Target, func(id uint64) bool {
		p := n.byID[id]
		return p != nil && p.memoryShort && !n.silent(id)
	})
}

func (n *Node) tickLoad() {
	if slices.ContainsFunc(n.replicas, (*replica.Replica).CatchingUp) {
		n.restUntil = n.now + restFor
	}
	const perTick = copyBytesPerS / int(time.Second/TickEvery)
	n.copyCredit = min(n.copyCredit, 0) + perTick + 2*n.landedBytes
	n.landedBytes = 0
	if n.now >= n.weighAt {
		n.weighAt = n.now + weighEvery
		n.weigh()
		n.shedLeaders()
	}
}

func (n *Node) weigh() {
	n.load, n.writeTime = 0, n.writesTook/time.Duration(max(n.writes, 1))
	n.writes, n.writesTook = 0, 0
	for _, r := range n.replicas {
		g := &n.groups[r.Group()]
		g.load, g.served = (g.load+g.served)/2, 0
		if r.Serving() {
			n.load += g.load
		}
	}
	for _, p := range n.all {
		if p.outweighed++; !overloaded(n.load, p.load) || n.silent(p.id) {
			p.outweighed = 0
		}
		if p.outrun++; !slower(n.writeTime, p.writeTime, slowerToLeave) || n.silent(p.id) {
			p.outrun = 0
		}
	}
}

func (n *Node) shedLeaders() {
	for _, r := range n.replicas {
		moved := n.groups[r.Group()].load
		// In the placement's order, which spreads a node's partitions over its peers.
		for _, id := range n.dir.Placements[r.Group()].Target {
			p := n.byID[id]
			if p == nil || p.strained || !r.Serving() || slower(p.writeTime, n.writeTime, slowerToStayAway) {
				continue
			}
			if p.outrun >= patientWeighings && r.HandTo(id) {
				n.stayAway()
				break
			}
			if moved > 0 && p.outweighed >= patientWeighings && p.load+moved < n.load-moved && r.HandTo(id) {
				n.load -= moved
				return
			}
		}
	}
}

func (h replicaHost) MayHandBack(r *replica.Replica, to uint64) bool {
	p, moved := h.n.peer(to), h.n.groups[r.Group()].load
	return p.load+moved <= 3*max(h.n.load-moved, 0)/2+slightLoad && !slower(p.writeTime, h.n.writeTime, slowerToStayAway)
}
