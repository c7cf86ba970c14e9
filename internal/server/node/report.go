package node

import (
	"connectrpc.com/connect/v2"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// reportByToken takes a report that names no task to the partition that its token leads to. A
// route is a narrow range of hashes, which now and then has a boundary of partitions in it.
func (n *Node) reportByToken(c *Call, token string) {
	route, _ := ledger.RouteOfToken(token)
	first, last := n.dir.PartitionAt(route.FirstHash()), n.dir.PartitionAt(route.LastHash())
	if first == last {
		c.group = &n.groups[first]
		n.dispatch(c)
		return
	}
	ask := func(partition uint32, done func(*wire.Reply)) {
		part := n.newCall(c.Command, done)
		part.group = &n.groups[partition]
		n.dispatch(part)
	}
	ask(first, func(reply *wire.Reply) {
		if connect.Code(reply.Result.GetError().GetCode()) != connect.CodeNotFound {
			c.finish(reply)
			return
		}
		ask(last, c.finish)
	})
}
