package shard

import (
	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

func (h partitionHost) Feeds() []*v1.StoredFeed { return h.s.dir.Feeds }

func (s *Shard) readFeed(c *Call, query *wire.FeedQuery) {
	if standby.Follows(s.dir.Origin) { // The front door may have heard of the opening before this shard.
		c.Fail(connect.CodeUnavailable, standby.Switching)
		return
	}
	round, parts := s.newFeedRound(query, c.Command.Namespace)
	pages := make([]*wire.FeedPage, len(parts))
	all := NewGather(func() {
		for i, page := range pages {
			round.Add(uint32(i+1), page)
		}
		if page := round.Page(); page != nil {
			c.Finish(&wire.Reply{Review: &wire.ReviewReply{Feed: page}})
		} else {
			c.Fail(connect.CodeUnavailable, "to skip the replay, every partition must answer and have started the feed")
		}
	})
	for i, part := range parts {
		share := round.Query(uint32(i + 1))
		share.Archive = part.Archive
		command := wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Feed{Feed: share}})
		s.AskGroup(part.Holder, command, listWithin, all.Part(func(reply *wire.Reply) { pages[i] = reply.Review.GetFeed() }))
	}
	all.End()
}

// newFeedRound also returns where the batches are for each of the cursor's places.
func (s *Shard) newFeedRound(query *wire.FeedQuery, namespace string) (*feed.Round, []feed.Part) {
	eras := feed.Eras(s.dir, namespace)
	present := eras[len(eras)-1]
	for i, era := range eras[:len(eras)-1] {
		if query.Cursor.GetCluster() == era.Cluster && len(query.Cursor.GetPlaces()) == len(era.Parts) {
			return feed.NewArchiveRound(query, eras[i+1], present), era.Parts
		}
	}
	return feed.NewRound(query, present.Cluster, namespace, len(present.Parts)), present.Parts
}
