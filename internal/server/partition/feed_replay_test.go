package partition

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/wire"
)

type briefFeedHost struct{ partitionHost }

func (briefFeedHost) Feeds() []*v1.StoredFeed {
	return []*v1.StoredFeed{{Namespace: namespace, KeepMs: 8000, Version: 1}}
}

type feedReader struct{ page *wire.FeedPage }

func (r *feedReader) Answered(reply *wire.Reply) { r.page = reply.GetReview().GetFeed().CloneVT() }
func (r *feedReader) Bounced()                   {}

func TestAReplayThatOutlastsTheKeptBatchesKeepsItsPlace(t *testing.T) {
	const trips = 20
	g := newGroup(t)
	g.leader().partition.host = briefFeedHost{partitionHost{member: g.leader()}}
	g.run(3 * time.Second)
	place, seen := &wire.FeedPlace{}, map[string]bool{}
	read := func() { // With no bytes, as while other partitions have their turns.
		reader := &feedReader{}
		q := call.For(wire.ForReview(namespace, &wire.Review{Kind: &wire.Review_Feed{Feed: &wire.FeedQuery{Place: place}}}))
		q.Owner = reader
		g.leader().replica.Serve(q)
		g.until("the page has come", func() bool { return reader.page != nil })
		if place = reader.page.Place; reader.page.Lost != 0 || place.Replay == nil {
			t.Fatalf("the place is %v: %v", place, reader.page.Lost)
		}
		var batch wire.FeedBatch
		must(t, batch.UnmarshalVT(reader.page.Batch))
		for _, e := range batch.Events {
			seen[e.Task] = true
		}
	}
	for i := range trips {
		read()
		g.leaveInDoubt(fmt.Sprint("trip ", i))
		g.run(time.Second)
	}
	g.run(2 * time.Second)
	if read(); len(seen) != trips {
		t.Errorf("the reader has heard of %d trips", len(seen))
	}
}
