package node

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/directory"
	"intentledger/internal/replica"
	"intentledger/internal/wire"
)

// inspectWithin is how long Status waits for a node.
const inspectWithin = 1500 * time.Millisecond

// serveOwn takes the calls that need no leader, and refuses all others until the node
// belongs to a cluster.
func (n *Node) serveOwn(c *Call) (taken bool) {
	switch kind := c.Command.Kind.(type) {
	case *wire.Command_Init:
		n.create(c, kind.Init)
		return true
	case *wire.Command_Status:
		n.status(c)
		return true
	}
	if n.dir == nil || n.removed() {
		c.fail(connect.CodeUnavailable, "%s", n.whyOutside())
		return true
	}
	switch kind := c.Command.Kind.(type) {
	case *wire.Command_Routes:
		c.finish(&wire.Reply{Routes: n.routes()})
	case *wire.Command_Inspect:
		n.inspect(c)
	case *wire.Command_Vouch:
		n.vouch(c, kind.Vouch)
	default:
		return false
	}
	return true
}

func (n *Node) routes() *v1.GetRoutesResponse {
	response := &v1.GetRoutesResponse{Cluster: n.dir.Cluster, Members: n.dir.Present()}
	for _, route := range n.dir.Routes {
		route = route.CloneVT()
		if hint := n.groups[route.Partition].hint; !n.silent(hint) {
			route.Leader = hint
		}
		response.Routes = append(response.Routes, route)
	}
	return response
}

// askNode takes a call to one member, which may be this one.
func (n *Node) askNode(c *Call, member uint64) {
	if member == n.id {
		n.serveOwn(c)
	} else {
		n.forward(c, n.peer(member))
	}
}

func inspection() *wire.Command {
	return &wire.Command{Kind: &wire.Command_Inspect{Inspect: &wire.Inspect{}}}
}

// inspect describes this node's replicas. A leader counts as serving only once a majority
// has confirmed it, as for any read.
func (n *Node) inspect(c *Call) {
	status := &v1.StatusResponse{Nodes: []*v1.NodeStatus{{}}}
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
			for _, led := range reply.Status.GetPartitions() {
				own.LiveAttempts = led.Replicas[0].LiveAttempts
			}
			status.Providers = append(status.Providers, reply.Status.GetProviders()...)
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
	status := &v1.StatusResponse{Cluster: n.dir.Cluster, Warnings: n.dir.Warnings()}
	groups := make([]*v1.PartitionStatus, n.dir.Groups())
	for id := range n.dir.Groups() {
		groups[id] = &v1.PartitionStatus{Partition: id}
		if p := n.dir.Placements[id]; p.Moving() {
			groups[id].MovingTo = p.Target
		}
		for _, member := range n.dir.Replicas(id) {
			groups[id].Replicas = append(groups[id].Replicas, &v1.ReplicaStatus{Node: member, Role: "unreachable"})
		}
	}
	status.Directory, status.Partitions = groups[directory.Group], groups[1:]
	all := newGather(func() {
		status.Serving = !slices.ContainsFunc(status.Partitions, func(p *v1.PartitionStatus) bool { return !p.Serving })
		c.finish(&wire.Reply{Status: status})
	})
	for _, member := range n.dir.Present() {
		node := &v1.NodeStatus{Member: member}
		status.Nodes = append(status.Nodes, node)
		part := n.part(all, inspection(), func(reply *wire.Reply) {
			for _, own := range reply.Status.GetNodes() {
				node.Up, node.Peers = true, own.Peers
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

func mergeReplica(into, from *v1.PartitionStatus) {
	own := from.Replicas[0]
	if i := slices.IndexFunc(into.Replicas, func(r *v1.ReplicaStatus) bool { return r.Node == own.Node }); i >= 0 {
		into.Replicas[i] = own
	}
	if from.Serving {
		into.Serving, into.Leader = true, own.Node
	}
}

func (n *Node) vouch(c *Call, request *v1.VouchRequest) {
	member := n.dir.Named(request.Node)
	if member == nil {
		c.fail(connect.CodeNotFound, "node: the cluster has no member named %q", request.Node)
		return
	}
	if member.Id != n.id {
		n.forward(c, n.peer(member.Id))
		return
	}
	response := &v1.VouchResponse{}
	for _, r := range n.replicas {
		if r.InGoodStanding() {
			continue
		}
		response.Risks = append(response.Risks, n.risk(r))
		if request.AcceptDataLoss {
			n.Log.Warn("an operator vouched for this replica", "group", r.Group())
			r.Vouch()
		}
	}
	c.finish(&wire.Reply{Vouch: response})
}

func (n *Node) risk(r *replica.Replica) string {
	return fmt.Sprintf("%s waits for %s. If this disk is old or empty, acknowledged writes that no running replica holds "+
		"are lost for good, and their effects can be made a second time",
		directory.GroupName(r.Group()), r.WaitsFor(n.dir.Name))
}
