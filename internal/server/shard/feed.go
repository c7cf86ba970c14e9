package shard

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/wire"
)

func (h partitionHost) Feeds() []*v1.StoredFeed { return h.s.dir.Feeds }

func (s *Shard) readFeed(c *Call, query *wire.FeedQuery) {
	routes := s.dir.Routes
	round := feed.NewRound(query, s.dir.Cluster, c.Command.Namespace, len(routes))
	commandFor := func(route *v1.Route) *wire.Command {
		return wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Feed{Feed: round.Query(route.Partition)}})
	}
	s.askEveryPartition(commandFor, func(replies map[uint32]*wire.ReviewReply, _ []uint32) {
		for _, route := range routes {
			round.Add(route.Partition, replies[route.Partition].GetFeed())
		}
		if page := round.Page(); page != nil {
			c.Finish(&wire.Reply{Review: &wire.ReviewReply{Feed: page}})
		} else {
			c.Fail(connect.CodeUnavailable, "to skip the replay, every partition must answer and have started the feed")
		}
	})
}
