package node

import (
	"intentledger/internal/server/chores"
	"intentledger/internal/server/partition"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

func (n *Node) count(c *Call, reply *wire.Reply) {
	if op := c.Command.GetOp(); op != nil {
		n.counts.Answered(op, reply.Result.GetError(), n.lastPass-c.submittedAt)
	}
}

func (h partitionHost) LeaseExpired() { h.n.counts.LeaseExpiries++ }

// Vitals describes the node from its memory. It asks no other node, and changes nothing.
func (n *Node) Vitals() *tally.Vitals {
	v := &tally.Vitals{Counts: n.counts, Providers: map[chores.Provider]tally.Backlog{}}
	scrub := n.scrubStatus()
	v.ScrubProgress, v.ScrubFinishedAtMs, v.DamageFound = scrub.Progress, scrub.LastFinishedAtMs, scrub.Finds
	v.Holes, v.SetAside = n.Disk.State.Holes(), n.keptFiles().SetAside
	v.ErasureAge, v.EraseWithin = n.erasure.age, n.EraseWithin
	if n.dir == nil {
		return v
	}
	v.Member, v.DiskStalled, v.Overloaded = !n.removed(), n.stalled(), n.admission.Overloaded(n.now) || n.ownMemoryShort()
	v.Partitions, v.QueuedWrites = int(n.dir.Groups())-1, n.admission.Len()
	for _, p := range n.all {
		if p.neighbour && n.silent(p.id) {
			v.SilentPeers++
		}
	}
	for _, r := range n.replicas {
		if !r.InGoodStanding() {
			v.Waiting++
		}
		if n.dir.Placements[r.Group()].Moving() {
			v.Moving++
		}
		p, ok := r.Machine().(*partition.Partition)
		if !ok {
			v.DirectoryLed = r.Serving()
			continue
		}
		v.Held++
		if r.Leader() == 0 {
			v.Leaderless++
		}
		p.AddVitals(v)
	}
	return v
}
