package node

import (
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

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
	case *wire.Command_ReleaseHold:
		n.releaseHold(c, kind.ReleaseHold)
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
		"are lost for good, and their effects can be made a second time. So a partition is then held, until intentledger release-hold",
		directory.GroupName(r.Group()), r.WaitsFor(n.dir.Name))
}
