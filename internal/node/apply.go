package node

import (
	"cmp"
	"time"

	"intentledger/internal/replica"
)

// Clients wait for what leaders apply, and nobody for what followers do. So followers use the
// loop's spare moments, and fall behind through a burst or a collection of garbage. They must be
// ready to lead, though. Once they have been behind for this long they get their full share.
const followersYieldFor = time.Second

type applier struct {
	applyTurn  int
	followedAt time.Duration // when followers last had nothing left to apply
}

// apply runs a slice of the committed entries, and reports whether more wait. Without the
// bound, requests bunch into one convoy that is at the loop, the disk or the client in turn,
// and keeps only one of them busy.
func (n *Node) apply() (behind bool) {
	slice := cmp.Or(n.Replica.MessageBytes, replica.SliceBytes)
	n.applyTurn++
	behind = n.applySlice(true, slice)
	switch {
	case n.now-n.followedAt > followersYieldFor:
		slice *= 4 // With five replicas, a node follows four groups for each that it leads.
	case behind || len(n.awake) > 0:
		slice = 0
	default:
		slice = slice/3 + 1
	}
	if n.applySlice(false, slice) {
		return true
	}
	n.followedAt = n.now
	return behind
}

// applySlice counts a replica that has just been elected as leading.
func (n *Node) applySlice(leading bool, budget int) (behind bool) {
	replicas := n.replicas
	for i := range replicas {
		if r := replicas[(n.applyTurn+i)%len(replicas)]; r.Behind() && (r.Leader() == n.id) == leading {
			budget = r.Apply(budget)
			behind = behind || r.Behind()
		}
	}
	return behind
}
