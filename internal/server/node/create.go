package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// create takes an Init, which makes a cluster of this node and all that it has met. See bid.go.
func (n *control) create(c *Call) {
	if n.draftCluster(c) != nil {
		n.bid(c)
	}
}

// draftCluster lays the cluster out, or else ends the call and returns nil.
func (n *control) draftCluster(c *Call) *wire.Directory {
	request := c.Command.GetInit()
	replicas := cmp.Or(request.Replicas, 3)
	if err := directory.CheckShape(request.Partitions, replicas); err != nil {
		c.Fail(connect.CodeInvalidArgument, "%v", err)
		return nil
	}
	if n.dir != nil || n.adopting || n.outsider != nil {
		c.Fail(connect.CodeAlreadyExists, "the cluster has been created already")
		return nil
	}
	n.survey()
	if holders := n.holdersOfData(); len(holders) > 0 {
		c.Fail(connect.CodeFailedPrecondition, "%s", refusalOverData(holders))
		return nil
	}
	if n.backedAddr != "" && !n.fresh(n.met[n.backedAddr]) {
		c.Fail(connect.CodeUnavailable, "the node with peer address %s began to create the cluster, and has not answered since. "+
			"Bring it back. If it is gone for good, stop all the other nodes, empty their data folders, and start them again", n.backedAddr)
		return nil
	}
	// A silent address may be a member of the very cluster whose data this node has lost.
	for _, addr := range slices.Sorted(maps.Keys(n.met)) {
		switch a := n.met[addr]; {
		case n.fresh(a) && a.awaits != "":
			c.Fail(connect.CodeUnavailable, "the node with peer address %s has not answered %s, which has it in --join or backs its init", a.awaits, a.member.Name)
			return nil
		case !n.fresh(a) || !a.surveyed:
			c.Fail(connect.CodeUnavailable, "the node with peer address %s has not answered yet", addr)
			return nil
		}
	}
	if n.now-n.metLastAt < settleFor {
		c.Fail(connect.CodeUnavailable, "nodes are still meeting")
		return nil
	}
	members, runs, level := []*v1.Member{n.config.Self.CloneVT()}, []uint64{n.Run}, n.Level
	for _, a := range n.acquaintances() {
		if slices.ContainsFunc(members, func(m *v1.Member) bool { return m.Name == a.member.Name }) {
			c.Fail(connect.CodeFailedPrecondition, "two nodes are named %q", a.member.Name)
			return nil
		}
		if a.level < min(n.Level, release.LowestServed) {
			c.Fail(connect.CodeFailedPrecondition, "the node %q runs a release from before 0.8.0; start this release on it", a.member.Name)
			return nil
		}
		members, runs, level = append(members, a.member.CloneVT()), append(runs, a.run), min(level, a.level)
	}
	if len(members) < int(replicas) {
		c.Fail(connect.CodeFailedPrecondition, "%d replicas need as many nodes, and only %d have met; start the others with --join", replicas, len(members))
		return nil
	}
	if len(request.Predecessors) > 0 && request.Restore == "" {
		c.Fail(connect.CodeInvalidArgument, "predecessors: a standby needs a name in restore")
		return nil
	}
	if slices.ContainsFunc(request.PredecessorPartitions, func(n uint32) bool { return n == 0 || n > directory.MaxPartitions }) {
		c.Fail(connect.CodeInvalidArgument, "predecessor_partitions: each must be from 1 to %d", directory.MaxPartitions)
		return nil
	}
	d := directory.Create(fmt.Sprintf("%016x%016x", n.config.Rand.Uint64(), n.config.Rand.Uint64()), members, int(request.Partitions), int(replicas))
	d.Founders, d.RestoredFrom = runs, strings.Clone(request.Restore)
	d.Level, d.FoundingLevel = level, level
	if len(request.Predecessors) > 0 {
		d.Origin = &v1.Origin{Predecessors: request.Predecessors, PredecessorPartitions: request.PredecessorPartitions}
	}
	return d
}

func (n *control) found(c *Call, d *wire.Directory) {
	n.initCall, n.initBy = c, n.now+initWithin
	n.initReply = &v1.InitResponse{Cluster: d.Cluster, Members: d.Members, Partitions: uint32(len(d.Placements) - 1), Warnings: directory.NewMap(d).Warnings()}
	n.adopt(d, directory.Predecessor(d, n.config.Self.Name))
}

func refusalOverData(holders []string) string {
	return fmt.Sprintf("the nodes %q still hold a cluster's data, set aside in the folder damaged/, and a new cluster would book its effects again. "+
		"Start a member of that cluster. If it is gone for good, move damaged/ away and restart those nodes", holders)
}

// tickInit answers Init once every member has been heard from inside the cluster.
func (n *control) tickInit() {
	c := n.initCall
	if c == nil {
		return
	}
	var missing []string
	for _, m := range n.dir.Present() {
		if m.Id != n.id && !n.Peers.Of(m.Id).EverHeard() {
			n.Peers.Of(m.Id).Probe(n.now)
			missing = append(missing, m.Name)
		}
	}
	if len(missing) > 0 {
		if n.now < n.initBy {
			return
		}
		n.initReply.Warnings = append(n.initReply.Warnings, fmt.Sprintf("these nodes have not confirmed: %q", missing))
	}
	n.initCall = nil
	c.Finish(&wire.Reply{Init: n.initReply})
}
