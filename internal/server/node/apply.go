package node

import (
	"cmp"
	"time"

	"intentledger/internal/server/replica"
)

// Clients wait for what leaders apply, and nobody for what followers do. So followers use the
// loop's spare moments, and fall behind through a burst or a collection of garbage. They must be
// ready to lead, though. Once they have been behind for this long they get their full share.
const followersYieldFor = time.Second

type applier struct {
	applyTurn  int
	followedAt time.Duration // when followers last had nothing left to apply
}

// A leader has judged its entries already, so it applies this many in the time that it judges one.
const appliedPerJudged = 4

// runSlices does a slice of each kind of long work, and reports whether more waits. Without the
// bound, requests bunch into one convoy that is at the loop, the disk or the client in turn,
// and keeps only one of them busy. What is ready for the disk or a peer leaves before each slice.
func (n *Node) runSlices() (more bool) {
	slice := cmp.Or(n.Replica.MessageBytes, replica.SliceBytes)
	n.applyTurn++
	if n.gathered() < fullRound {
		n.judgeSlice(slice) // So few gain more from sharing this pass's sync and packets.
	}
	n.writeLog()
	n.sendEnvelopes()
	unapplied := n.applySlice(true, appliedPerJudged*slice)
	unjudged := n.judgeSlice(slice)
	n.writeLog()
	n.sendEnvelopes()
	leadersBusy := unapplied || unjudged
	return n.follow(slice, leadersBusy) || leadersBusy
}

func (n *Node) judgeSlice(budget int) (more bool) {
	replicas := n.replicas
	for i := range replicas {
		r := replicas[(n.applyTurn+i)%len(replicas)]
		budget = r.Judge(budget)
		more = more || r.Due()
	}
	return more
}

// follow applies the followers' share of a slice, and reports whether more waits.
func (n *Node) follow(slice int, leadersBusy bool) (behind bool) {
	switch {
	case n.now-n.followedAt > followersYieldFor:
		slice *= 4 // With five replicas, a node follows four groups for each that it leads.
	case leadersBusy || len(n.awake) > 0:
		slice = 0
	default:
		slice = slice/3 + 1
	}
	if n.applySlice(false, slice) {
		return true
	}
	n.followedAt = n.now
	return false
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
