package shard

import (
	"math"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// listNames ends its page where the first of the partitions' own has ended. The others search the rest again.
func (s *Shard) listNames(c *Call, query *wire.NameQuery) {
	commandFor := func(route *v1.Route) *wire.Command {
		share := query.CloneVT()
		share.Limit, share.FirstHash = s.shareOfPage(query.Limit), route.FirstHash
		return wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Names{Names: share}})
	}
	s.askEveryPartition(commandFor, func(replies map[uint32]*wire.ReviewReply, unreached []uint32) {
		merged := &wire.NamePage{Unreached: unreached, SearchedPercent: 100}
		for _, reply := range replies {
			merged.Tasks = append(merged.Tasks, reply.Names.GetTasks()...)
			if next := reply.Names.GetNext(); next != nil {
				merged.EndBy(next)
			}
		}
		merged.Trim(int(query.Limit))
		if merged.Next != nil {
			hashesPerPercent := math.MaxUint64 / uint64(len(s.dir.Routes)) / 100
			merged.SearchedPercent = uint32(min(merged.Next.Offset/hashesPerPercent, 99))
		}
		c.Finish(&wire.Reply{Review: &wire.ReviewReply{Names: merged}})
	})
}
