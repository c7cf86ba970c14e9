package node

import (
	"fmt"
	"slices"
	"time"

	"intentledger/internal/server/balance"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

// If a group here has had no leader for leaderlessFor, it may need a peer that is shunned. The node then shuns none for a
// while. That is short at first, since the others may only be slower to find the loss, and grows if the need comes again.
const leaderlessFor, leastForbearance, mostForbearance = 3 * time.Second, 3 * time.Second, 2 * time.Minute

// shunning decides whether the node can do without its lossy links; see package peers.
type shunning struct {
	allLedAt                 time.Duration // when every group here last had a leader, or no peer was shunned
	forbearUntil, forbearFor time.Duration

	held   []uint32       // the groups that are here
	heldIn *directory.Map // by this version
}

// Sent reports the packets that have gone to near and to far peer addresses since the last call. It is for the control loop.
func (n *Node) Sent(near, far map[string]*wire.Packets) {
	c := n.control
	var stalls balance.Stalls
	for _, p := range c.Peers.All() {
		addr := c.dir.Member(p.ID).GetPeerAddr()
		if count := far[addr]; count != nil {
			p.Sent(c.now, int(count.Sent), int(count.Lost))
		}
		if count := near[addr]; count != nil {
			p.SentNear(count)
			c.notePackets(p.ID, count)
		}
		if p.Neighbour {
			stalls.Note(c.rackOf(p.ID), near[addr].GetStalled())
		}
	}
	if stalls.AreOwn() {
		c.noteStalledLinks()
	}
}

func (n *control) tickShunning() {
	all := n.Peers.All()
	anyLossy := slices.ContainsFunc(all, (*peers.Peer).MayBeLossy)
	if !slices.ContainsFunc(all, (*peers.Peer).Shuns) || !slices.ContainsFunc(n.heldGroups(), func(g uint32) bool { return n.Leader(g) == 0 }) {
		n.allLedAt = n.now
	}
	if n.now-n.allLedAt > leaderlessFor {
		n.forbear()
	}
	needsAll := func(r shard.Report) bool { return r.Unvouched }
	canSpare := anyLossy && !n.anyReport(needsAll) && !slices.ContainsFunc(n.heldGroups(), n.lacksCleanMajority)
	forbears := n.now < n.forbearUntil
	for _, p := range all {
		p.Forborne = canSpare && forbears
		if p.Shun(n.now, canSpare && !forbears) {
			n.Log.Warn("the link to a peer loses many packets, and is not used until it is clean", "peer", n.dir.Name(p.ID))
			n.tellShards(func(s *shard.Shard) { s.Suspect(p.ID) })
		}
	}
}

func (n *control) forbear() {
	if n.now-n.forbearUntil > mostForbearance {
		n.forbearFor = 0
	}
	n.forbearFor = min(max(4*n.forbearFor, leastForbearance), mostForbearance)
	n.forbearUntil = n.now + n.forbearFor
}

func (n *control) heldGroups() []uint32 {
	if n.heldIn != n.dir {
		n.held, n.heldIn = nil, n.dir
		for group := range n.dir.Groups() {
			if slices.Contains(n.dir.Replicas(group), n.id) {
				n.held = append(n.held, group)
			}
		}
	}
	return n.held
}

func (n *control) lacksCleanMajority(group uint32) bool {
	members := n.dir.Replicas(group)
	return n.cleanAmong(members, 0) <= len(members)/2
}

func (n *control) cleanAmong(members []uint64, except uint64) (clean int) {
	for _, id := range members {
		if id == n.id || id != except && n.Peers.Of(id).Dependable() {
			clean++
		}
	}
	return clean
}

func (n *control) warnOfLoss() (warnings []string) {
	for _, p := range n.Peers.All() {
		if p.Neighbour && p.Status().Shunned && p.QuietFor(n.now) < time.Second { // One that has gone quite silent shows as down.
			warnings = append(warnings, fmt.Sprintf("the link between %q and %q loses many packets, and is not used", n.Name, n.dir.Name(p.ID)))
		}
	}
	return warnings
}
