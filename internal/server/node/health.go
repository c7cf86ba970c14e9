package node

import (
	"slices"
	"time"

	"intentledger/internal/server/balance"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

// A sick node sends its clients away once it has had time to hand over. Some come back, as through a load balancer, or
// because they know no other address. So it does so again, ever more seldom.
const handsOverWithin, leastDismissGap, mostDismissGap = 100 * time.Millisecond, 2 * time.Second, time.Minute

// judging gathers the evidence on the node's health, and acts on the verdict; see package balance.
type judging struct {
	judge         balance.Judge
	delays        balance.Delays
	losses, trips balance.Links
	judgeAt       time.Duration

	dismissals            int
	dismissAt, dismissGap time.Duration
}

// Dismissals rises whenever the node's clients should look for another node. Any goroutine may call it.
func (n *Node) Dismissals() int { return n.control.condition.Load().Dismissals }

func (n *control) notePass(since time.Duration) {
	n.delays.Note(n.Clock().Uptime, since, since-TickEvery, n.diskWatch.WritingFor(n.Disk().Disk, n.now))
}

// notePackets takes either end's count for the link to a near peer.
func (n *control) notePackets(peer uint64, count *wire.Packets) {
	if count != nil {
		n.losses.Note(n.rackOf(peer), balance.Sample{HeldUp: float64(count.Lost), Of: float64(count.Sent)})
	}
}

// rackOf counts a peer in this node's own rack as a rack of its own, since the cluster may have only one.
func (n *control) rackOf(peer uint64) string {
	member := n.dir.Member(peer)
	if member.GetRack() == n.config.Self.Rack {
		return member.GetPeerAddr()
	}
	return member.GetRack()
}

func (n *control) noteStalledLinks() {
	if n.judge.HearOfStalls(n.Peers.All()) {
		n.judgeAt = n.now
	}
}

func (n *control) takeSamples() (samples [peers.Causes]balance.Sample) {
	for _, p := range n.Peers.All() {
		if excess, near := p.ExcessTrip(n.now); near && p.Neighbour && !p.Status().Silent {
			n.trips.Note(n.rackOf(p.ID), balance.Trip(excess))
		}
	}
	samples[peers.Processor], samples[peers.Disk] = n.delays.Take()
	samples[peers.Loss], samples[peers.RoundTrip] = n.losses.Take(), n.trips.Take().InTime()
	if balance.Busiest(n.load, n.Peers.All()) {
		samples[peers.Processor].HeldUp, samples[peers.RoundTrip].HeldUp = 0, 0
	}
	return samples
}

func (n *control) tickHealth() {
	n.voteOutLossyPeers()
	if n.now < n.judgeAt {
		return
	}
	n.judgeAt = n.now + balance.JudgeEvery - TickEvery/2
	n.judge.Nodes = n.countNodes()
	wasSick := n.judge.Sick()
	if away := n.judge.Hear(n.now, n.takeSamples(), n.Peers.All()); away > 0 {
		n.warnOfSickness(away)
		n.pingNeighbours()
	} else if wasSick && !n.judge.Sick() {
		n.Log.Info("no longer sick")
	}
	if n.judge.Sick() {
		n.publishCondition() // So that no leadership comes straight back.
		n.shedLeaders(n.set.Shards, n.judge.Verdict(n.Peers.All()))
	}
	n.tickDismissals()
}

func (n *control) countNodes() (count int) {
	for _, member := range n.dir.Members {
		if !member.Removed && !member.Lost {
			count++
		}
	}
	return count
}

// pingNeighbours tells them of a verdict at once, on the connection that no data holds up.
func (n *control) pingNeighbours() {
	for _, p := range n.Peers.All() {
		if p.Neighbour {
			p.Gossiped(n.now)
			n.envelopeWithClock(p.ID).Ping = true
		}
	}
}

func (n *control) voteOutLossyPeers() {
	for _, p := range n.Peers.All() {
		if p.VoteOut(n.now, p.Neighbour && n.judge.CannotHandOver(p.Status().Health) && n.canElectWithout(p.ID)) {
			n.tellShards(func(s *shard.Shard) { s.Suspect(p.ID) })
		}
	}
}

func (n *control) canElectWithout(member uint64) bool {
	return !slices.ContainsFunc(n.heldGroups(), func(group uint32) bool {
		members := n.dir.Replicas(group)
		return slices.Contains(members, member) && n.cleanAmong(members, member) <= len(members)/2
	})
}

func (n *control) warnOfSickness(away time.Duration) {
	for cause, share := range n.judge.HeldUp() {
		if cause := peers.Cause(cause); n.judge.SickOf(cause) {
			n.Log.Warn("this node is sick, and hands its leaderships over", "cause", cause.String(), "held_up", share.Ratio(), "for_at_least", away)
		}
	}
}

func (n *control) tickDismissals() {
	switch {
	case !n.judge.SlowsForwards():
		n.dismissAt, n.dismissGap = 0, leastDismissGap
	case n.dismissAt == 0 && !n.judge.SickOf(peers.Loss): // With loss, each call that it takes may wait 200 ms.
		n.dismissAt = n.now + handsOverWithin - TickEvery/2
	case n.now >= n.dismissAt:
		n.dismissals++
		n.dismissAt, n.dismissGap = n.now+n.dismissGap, min(2*n.dismissGap, mostDismissGap)
	}
}
