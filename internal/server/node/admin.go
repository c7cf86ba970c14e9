package node

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// serveOwn takes the calls that need no leader, and refuses all others until the node
// belongs to a cluster.
func (n *control) serveOwn(c *Call) (taken bool) {
	switch c.Command.Kind.(type) {
	case *wire.Command_Init:
		n.create(c)
		return true
	case *wire.Command_Status:
		n.status(c)
		return true
	}
	if n.dir == nil || n.removed() {
		c.Fail(connect.CodeUnavailable, "%s", n.whyOutside())
		return true
	}
	switch kind := c.Command.Kind.(type) {
	case *wire.Command_Routes:
		if standby.Follows(n.dir.Origin) {
			c.Fail(connect.CodeUnavailable, "%s", standby.WhyIdle(n.dir.Directory))
		} else {
			c.Finish(&wire.Reply{Routes: n.routes(kind.Routes)})
		}
	case *wire.Command_Depart:
		n.announceSwitch(c, c.Command)
	case *wire.Command_Arrive:
		n.takeOver(c, kind.Arrive.Number)
	case *wire.Command_Inspect:
		n.inspect(c)
	case *wire.Command_ReleaseHold:
		n.releaseHold(c, kind.ReleaseHold)
	case *wire.Command_Vouch:
		n.vouch(c, kind.Vouch)
	case *wire.Command_RevokeKey, *wire.Command_NarrowKey:
		n.revoke(c)
	case *wire.Command_StoreDirectory:
		n.awaitStore(c)
	case *wire.Command_FirstKey:
		kind.FirstKey.Member = n.id
		return false
	default:
		return false
	}
	return true
}

func (n *control) routes(request *v1.GetRoutesRequest) *v1.GetRoutesResponse {
	response := &v1.GetRoutesResponse{Cluster: n.dir.Cluster, Version: n.dir.Version, Generation: n.dir.Generation}
	response.Predecessors, response.RestoredFrom = n.dir.Origin.GetPredecessors(), n.dir.BackupsCluster()
	if n.dir.Departure.GetState() == standby.Moved {
		response.Version, response.MovedTo = 0, n.dir.Departure.To
		return response
	}
	if request.GetKnownCluster() == n.dir.Cluster && request.GetKnownVersion() == n.dir.Version {
		return response
	}
	response.Members = n.dir.Present()
	for _, route := range n.dir.Routes {
		route = route.CloneVT()
		if leader := n.Leader(route.Partition); !n.Silent(leader) {
			route.Leader = leader
		}
		response.Routes = append(response.Routes, route)
	}
	return response
}

func (n *control) vouch(c *Call, request *v1.VouchRequest) {
	member := n.dir.Named(request.Node)
	if member == nil {
		c.Fail(connect.CodeNotFound, "node: the cluster has no member named %q", request.Node)
		return
	}
	if member.Id != n.id {
		within := shard.Patiently
		if c.Command.KeyId != 0 {
			within += recoverWithin + storeWithin
		}
		n.AskNode(member.Id, c.Command, within, c.Finish)
		return
	}
	accept, keyID := request.AcceptDataLoss, c.Command.KeyId
	vouchFor := func(accepts func(group uint32) bool, then func(risks [][]string)) {
		askShards(n, unlimited, func(s *shard.Shard, answer func([]string)) { answer(s.Vouch(accepts, keyID)) }, then)
	}
	// With keys the directory goes first, so that its recovery has suspended them before a partition serves.
	vouchFor(func(group uint32) bool { return accept && (keyID == 0 || group == directory.Group) }, func(risks [][]string) {
		finish := func([][]string) { c.Finish(&wire.Reply{Vouch: &v1.VouchResponse{Risks: slices.Concat(risks...)}}) }
		if !accept || keyID == 0 || len(slices.Concat(risks...)) == 0 {
			finish(nil)
			return
		}
		n.awaitSuspensions(func() { vouchFor(func(group uint32) bool { return group != directory.Group }, finish) })
	})
}

// recoverWithin is how long a vouch waits for the directory, which may need another vouch, or never come back.
const recoverWithin = 3 * time.Second

func (n *control) awaitSuspensions(then func()) {
	read := &wire.Command{Kind: &wire.Command_ReadDirectory{ReadDirectory: &wire.ReadDirectory{Hurries: true}}}
	n.AskGroup(directory.Group, read, recoverWithin, func(reply *wire.Reply) {
		if reply.Directory == nil {
			then()
			return
		}
		n.storeEverywhere(reply.Directory.Version, func([]string) { then() })
	})
}
