package shard

import (
	"connectrpc.com/connect/v2"

	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// dispatchByToken takes a call that names no task to the partition that its token leads to. A
// route is a narrow range of hashes, which now and then has a boundary of partitions in it.
func (s *Shard) dispatchByToken(c *Call, token string) {
	route, _ := taskstore.RouteOfToken(token)
	first, last := s.dir.PartitionAt(route.FirstHash()), s.dir.PartitionAt(route.LastHash())
	if first == last {
		s.dispatchTo(first, c)
		return
	}
	s.AskGroup(first, c.Command, Patiently, func(reply *wire.Reply) {
		if !lacksToken(reply) {
			c.Finish(reply)
			return
		}
		s.AskGroup(last, c.Command, Patiently, c.Finish)
	})
}

// lacksToken reports whether a partition has answered a report or a search by saying that it has no such claim.
func lacksToken(reply *wire.Reply) bool {
	foundNothing := reply.Review != nil && reply.Review.Found == nil
	return foundNothing || connect.Code(reply.Result.GetError().GetCode()) == connect.CodeNotFound
}
