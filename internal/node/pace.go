package node

import (
	"slices"

	"intentledger/internal/knob"
	"intentledger/internal/replica"
)

func (n *Node) pace() {
	was := n.paced
	n.paced = slices.ContainsFunc(n.replicas, func(r *replica.Replica) bool { return r.ProposedWithin(knob.Pace) })
	if was && !n.paced {
		for _, r := range n.replicas {
			if r.Waiting() {
				n.wake(&n.groups[r.Group()])
			}
		}
	}
}
