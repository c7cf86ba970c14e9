package node

import (
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

const (
	// inspectWithin is how long Status waits for a node.
	inspectWithin = 1500 * time.Millisecond
	// shardWithin is how long that node waits for a shard, so that it is seen to be up even if one is stuck.
	shardWithin = 1200 * time.Millisecond
	// confirmWithin is how long Status then waits for a leader that it has not found: through a hand-over.
	confirmWithin = 250 * time.Millisecond

	unreachable = "unreachable"
)

// inspect describes this node and its replicas.
func (n *control) inspect(c *Call) {
	own := &v1.NodeStatus{Version: release.Version(), Level: n.Level, Scrub: n.upkeep.ScrubStatus(), Jobs: n.upkeep.Jobs()}
	for _, p := range n.Peers.All() {
		if p.Neighbour {
			own.Peers++
		}
	}
	askShards(n, shardWithin, (*shard.Shard).Inspect, func(parts []*v1.StatusResponse) {
		status := &v1.StatusResponse{Nodes: []*v1.NodeStatus{own}, Warnings: slices.Concat(n.warnOfRack(), n.warnOfLoss(), n.warnOfRoom())}
		for _, part := range parts {
			status.Partitions = append(status.Partitions, part.GetPartitions()...)
			status.Providers = append(status.Providers, part.GetProviders()...)
		}
		c.Finish(&wire.Reply{Status: status})
	})
}

// warnOfRack tells of a node that was started in another rack than the one by which replicas were placed on it.
func (n *control) warnOfRack() []string {
	if n.dir == nil {
		return nil
	}
	self := n.config.Self
	recorded := n.dir.Named(self.Name)
	if recorded == nil || recorded.Rack == self.Rack {
		return nil
	}
	return []string{fmt.Sprintf("%q was started in the rack %q, but holds its replicas as a node of %q, so one rack may have a majority; "+
		"move it back, or remove it and let it join again on an empty data folder", self.Name, self.Rack, recorded.Rack)}
}

func (n *control) status(c *Call) {
	if n.dir == nil || n.removed() {
		status := &v1.StatusResponse{Nodes: []*v1.NodeStatus{{Member: n.config.Self, Up: true}}, Warnings: []string{n.whyOutside()}}
		if n.dir != nil {
			status.Nodes[0].Member = n.config.Self.CloneVT()
			status.Nodes[0].Member.Removed = true
		}
		n.survey()
		for _, a := range n.acquaintances() {
			status.Nodes = append(status.Nodes, &v1.NodeStatus{Member: a.member, Up: true})
		}
		c.Finish(&wire.Reply{Status: status})
		return
	}
	status := &v1.StatusResponse{Cluster: n.dir.Cluster, Level: n.level(), LeadingSites: n.dir.LeadingSites, Warnings: n.dir.Warnings()}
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
	all := shard.NewGather(func() {
		n.confirmLeaders(status, groups, func() {
			tidy(status, groups)
			warnOfHold(status)
			warnOfAwaitedNodes(status)
			n.warnOfKeys(status)
			warnOfLevels(status)
			n.describeSwitch(status, func() { c.Finish(&wire.Reply{Status: status}) })
		})
	})
	for _, member := range n.dir.Present() {
		node := &v1.NodeStatus{Member: member}
		status.Nodes = append(status.Nodes, node)
		n.AskNode(member.Id, shard.Inspection(), inspectWithin, all.Part(func(reply *wire.Reply) {
			for _, own := range reply.Status.GetNodes() {
				node.Up, node.Peers, node.Version, node.Level, node.Scrub = true, own.Peers, own.Version, own.Level, own.Scrub
				node.Jobs = own.Jobs
			}
			status.Providers = append(status.Providers, reply.Status.GetProviders()...)
			status.Warnings = append(status.Warnings, reply.Status.GetWarnings()...)
			for _, p := range reply.Status.GetPartitions() {
				mergeReplica(groups[p.Partition], p)
			}
		}))
	}
	all.End()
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
		into.Serving, into.Leader, into.Hold, into.SealedFor = true, own.Node, from.Hold, from.SealedFor
	}
}

// confirmLeaders reads, as a client would, from each group for which no node spoke up. Nodes
// answer at different moments, so a leadership that is handed over can fall between them.
func (n *control) confirmLeaders(status *v1.StatusResponse, groups []*v1.PartitionStatus, done func()) {
	all := shard.NewGather(done)
	for _, p := range groups {
		if p.Serving {
			continue
		}
		n.AskGroup(p.Partition, shard.Inspection(), confirmWithin, all.Part(func(reply *wire.Reply) {
			if reply.Result.GetError() != nil {
				return
			}
			p.Serving, p.Leader = true, n.Leader(p.Partition)
			shard.AddLeadersView(status, p, replicaAt(p, p.Leader), reply)
		}))
	}
	all.End()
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
