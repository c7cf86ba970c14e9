package node

import (
	"slices"
	"time"

	"intentledger/internal/server/replica"
)

// A node's leaders propose in rounds: while one round's entries are out, requests gather for the
// next, and then share its packets and syncs. A lone caller never finds a round under way. After
// roundAtMost the next begins anyway, so a slow group or a long link holds up no other for long.
const roundAtMost = 3 * time.Millisecond

// fullRound writes share a sync well enough, so they wait only for the log.
const fullRound = 96

// pace needs no timer: acknowledgements and new requests bring passes, and at worst the next tick does.
func (n *Node) pace() {
	was := n.inRound
	n.inRound = (n.gathered() < fullRound || n.writing != nil) && slices.ContainsFunc(n.replicas, func(r *replica.Replica) bool { return r.ProposedWithin(roundAtMost) })
	if was && !n.inRound {
		for _, r := range n.replicas {
			if r.Queued() {
				n.wake(&n.groups[r.Group()])
			}
		}
	}
}

// gathered counts the writes that have yet to be judged.
func (n *Node) gathered() (writes int) {
	for _, r := range n.replicas {
		writes += r.Gathered()
	}
	return writes
}
