package node

import (
	"time"

	"intentledger/internal/replica"
)

// A hot task keeps its partition's leader busy. That node then hands its other partitions
// to peers with less to do, and takes them back when the load has passed.
const (
	weighEvery = time.Second
	// slightLoad, in requests a second, is too little to move a leader for.
	slightLoad = 4000
)

type loads struct {
	weighAt time.Duration
	load    int // requests a second at this node's leaders
}

// overloaded is the test for giving a partition away. Taking one back must leave a margin
// to it, or a partition could go back and forth.
func overloaded(load, other int) bool { return load > 2*other+2*slightLoad }

func (n *Node) tickLoad() {
	if n.now < n.weighAt {
		return
	}
	n.weighAt, n.load = n.now+weighEvery, 0
	for _, r := range n.replicas {
		g := &n.groups[r.Group()]
		g.load, g.served = (g.load+g.served)/2, 0
		if r.Serving() {
			n.load += g.load
		}
	}
	for _, r := range n.replicas {
		moved := n.groups[r.Group()].load
		for _, id := range n.dir.Placements[r.Group()].Target {
			p := n.byID[id]
			if p != nil && r.Serving() && moved > 0 && overloaded(n.load, p.load) && p.load+moved < n.load-moved && r.HandTo(id) {
				n.load -= moved
				return
			}
		}
	}
}

func (h replicaHost) MayHandBack(r *replica.Replica, to uint64) bool {
	moved := h.n.groups[r.Group()].load
	return h.n.peer(to).load+moved <= 3*max(h.n.load-moved, 0)/2+slightLoad
}
