package node

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

const (
	// inspectWithin is how long Status waits for a node.
	inspectWithin = 1500 * time.Millisecond
	// confirmWithin is how long it then waits for a leader that it has not found: through a hand-over.
	confirmWithin = 250 * time.Millisecond

	unreachable = "unreachable"
)

func inspection() *wire.Command {
	return &wire.Command{Kind: &wire.Command_Inspect{Inspect: &wire.Inspect{}}}
}

// inspect describes this node's replicas. A leader counts as serving only once a majority
// has confirmed it, as for any read.
func (n *Node) inspect(c *Call) {
	status := &v1.StatusResponse{Nodes: []*v1.NodeStatus{{Version: release.Version(), Level: n.Level, Scrub: n.scrubStatus()}}}
	for _, p := range n.all {
		if p.neighbour {
			status.Nodes[0].Peers++
		}
	}
	all := newGather(func() { c.finish(&wire.Reply{Status: status}) })
	for _, r := range n.replicas {
		own := r.Status(n.dir.Name)
		entry := &v1.PartitionStatus{Partition: r.Group(), Replicas: []*v1.ReplicaStatus{own}}
		status.Partitions = append(status.Partitions, entry)
		if !r.Serving() {
			continue
		}
		part := n.part(all, inspection(), func(reply *wire.Reply) {
			entry.Serving = reply.Result.GetError() == nil
			addLeadersView(status, entry, own, reply)
		})
		part.group, part.deadline = &n.groups[r.Group()], 0 // so a bounce ends it
		r.Serve(&part.request)
	}
	all.end()
}

func (n *Node) status(c *Call) {
	if n.dir == nil || n.removed() {
		status := &v1.StatusResponse{Nodes: []*v1.NodeStatus{{Member: n.Self, Up: true}}, Warnings: []string{n.whyOutside()}}
		n.survey()
		for _, a := range n.acquaintances() {
			status.Nodes = append(status.Nodes, &v1.NodeStatus{Member: a.member, Up: true})
		}
		c.finish(&wire.Reply{Status: status})
		return
	}
	status := &v1.StatusResponse{Cluster: n.dir.Cluster, Level: n.level(), Warnings: n.dir.Warnings()}
	groups := make([]*v1.PartitionStatus, n.dir.Groups())
	for id := range n.dir.Groups() {
		groups[id] = &v1.PartitionStatus{Partition: id}
		if p := n.dir.Placements[id]; p.Moving() {
			groups[id].MovingTo = p.Target
		}
		for _, member := range n.dir.Replicas(id) {
			groups[id].Replicas = append(groups[id].Replicas, &v1.ReplicaStatus{Node: member, Role: unreachable})
		}
	}
	status.Directory, status.Partitions = groups[directory.Group], groups[1:]
	all := newGather(func() {
		n.confirmLeaders(status, groups, func() {
			tidy(status, groups)
			warnOfHold(status)
			warnOfLevels(status)
			c.finish(&wire.Reply{Status: status})
		})
	})
	for _, member := range n.dir.Present() {
		node := &v1.NodeStatus{Member: member}
		status.Nodes = append(status.Nodes, node)
		part := n.part(all, inspection(), func(reply *wire.Reply) {
			for _, own := range reply.Status.GetNodes() {
				node.Up, node.Peers, node.Version, node.Level, node.Scrub = true, own.Peers, own.Version, own.Level, own.Scrub
			}
			status.Providers = append(status.Providers, reply.Status.GetProviders()...)
			for _, p := range reply.Status.GetPartitions() {
				mergeReplica(groups[p.Partition], p)
			}
		})
		part.deadline = n.now + inspectWithin
		n.askNode(part, member.Id)
	}
	all.end()
}

func replicaAt(p *v1.PartitionStatus, node uint64) *v1.ReplicaStatus {
	if i := slices.IndexFunc(p.Replicas, func(r *v1.ReplicaStatus) bool { return r.Node == node }); i >= 0 {
		return p.Replicas[i]
	}
	return nil
}

func mergeReplica(into, from *v1.PartitionStatus) {
	own := from.Replicas[0]
	if i := slices.Index(into.Replicas, replicaAt(into, own.Node)); i >= 0 {
		into.Replicas[i] = own
	}
	if from.Serving && own.Term > replicaAt(into, into.Leader).GetTerm() {
		into.Serving, into.Leader, into.Hold = true, own.Node, from.Hold
	}
}

// confirmLeaders reads, as a client would, from each group for which no node spoke up. Nodes
// answer at different moments, so a leadership that is handed over can fall between them.
func (n *Node) confirmLeaders(status *v1.StatusResponse, groups []*v1.PartitionStatus, done func()) {
	all := newGather(done)
	for _, p := range groups {
		if p.Serving {
			continue
		}
		g := &n.groups[p.Partition]
		part := n.part(all, inspection(), func(reply *wire.Reply) {
			if reply.Result.GetError() != nil {
				return
			}
			if p.Serving, p.Leader = true, g.hint; g.replica != nil && g.replica.Serving() {
				p.Leader = n.id
			}
			addLeadersView(status, p, replicaAt(p, p.Leader), reply)
		})
		part.group, part.deadline = g, n.now+confirmWithin
		n.dispatch(part)
	}
	all.end()
}

// addLeadersView adds what only a leader knows. own may be nil.
func addLeadersView(status *v1.StatusResponse, p *v1.PartitionStatus, own *v1.ReplicaStatus, reply *wire.Reply) {
	for _, led := range reply.Status.GetPartitions() {
		p.Hold = led.Hold
		if own != nil {
			own.LiveAttempts = led.Replicas[0].LiveAttempts
		}
	}
	status.Providers = append(status.Providers, reply.Status.GetProviders()...)
}

// tidy makes one picture of answers that were given at different moments.
func tidy(status *v1.StatusResponse, groups []*v1.PartitionStatus) {
	status.Serving = !slices.ContainsFunc(status.Partitions, func(p *v1.PartitionStatus) bool { return !p.Serving })
	up := map[uint64]bool{}
	for _, node := range status.Nodes {
		up[node.Member.Id] = node.Up
	}
	for _, p := range groups {
		for _, r := range p.Replicas {
			switch {
			case r.Node == p.Leader:
				r.Role = "leader"
			case r.Role == "leader" && p.Serving:
				r.Role, r.LiveAttempts = "follower", 0
			case r.Role == unreachable && up[r.Node]:
				r.Role, r.WaitsFor = "waiting", "news of a move"
			}
		}
	}
}
