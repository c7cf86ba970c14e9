package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
)

// AppendFeedEvent adds an event to an encoded FeedBatch.
func AppendFeedEvent(batch []byte, e *v1.FeedEvent) []byte {
	size := e.SizeVT()
	return Append(protowire.AppendVarint(protowire.AppendTag(batch, 1, protowire.BytesType), uint64(size)), e, size)
}

func changesFeed(c *Command) bool { return c.GetSetFeed() != nil || c.GetTendFeed() != nil }
