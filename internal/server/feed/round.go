package feed

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	// pageBytes are shared among the partitions, though each may send at least one batch.
	pageBytes = 1 << 20
	// replaysAtOnce bounds what one reader's replay asks of the cluster.
	replaysAtOnce = 8
)

// A Round asks every partition once for a reader, and makes one page of their answers.
type Round struct {
	page       *wire.FeedPage
	skipReplay bool
	replays    int
	lost       v1.ReplayReason
	next       *wire.FeedCursor // Nil unless it reads archives.
	present    Era              // Where a replay would then begin.
}

// NewRound keeps no part of the query.
func NewRound(query *wire.FeedQuery, cluster, namespace string, partitions int) *Round {
	r := &Round{page: &wire.FeedPage{Cursor: query.Cursor.CloneVT()}}
	if query.Cursor.GetCluster() != cluster || len(query.Cursor.Places) != partitions {
		r.page.Cursor = &wire.FeedCursor{Cluster: cluster, Namespace: namespace, Places: make([]*wire.FeedPlace, partitions)}
		switch {
		case query.Cursor != nil:
			r.startReplay(v1.ReplayReason_REPLAY_REASON_RESTORED)
		case query.SkipReplay:
			r.skipReplay = true
		default:
			r.startReplay(v1.ReplayReason_REPLAY_REASON_NEW)
		}
	}
	r.page.Cursor.CaughtUp = true
	return r
}

// startReplay begins again in every partition, so that a reader has one rule for what was rewound.
func (r *Round) startReplay(why v1.ReplayReason) {
	cursor := r.page.Cursor
	for i := range cursor.Places {
		cursor.Places[i] = &wire.FeedPlace{}
	}
	cursor.Replaying, cursor.CaughtUp = true, false
	r.page.Batch = wire.AppendFeedEvent(nil, &v1.FeedEvent{Kind: v1.FeedKind_FEED_KIND_REPLAYING, Reason: why})
}

// BytesOfEach is one partition's share of a page.
func BytesOfEach(partitions int) int { return pageBytes/max(partitions, 1) + 1 }

// Query is for one partition. They are numbered from 1.
func (r *Round) Query(partition uint32) *wire.FeedQuery {
	places := r.page.Cursor.Places
	query := &wire.FeedQuery{Place: places[partition-1], SkipReplay: r.skipReplay, Bytes: uint32(BytesOfEach(len(places)))}
	if r.next == nil && query.Place.GetReplay() != nil {
		if r.replays++; r.replays > replaysAtOnce {
			query.Bytes = 0
		}
	}
	return query
}

// Add takes a partition's answer, or nil if it gave none.
func (r *Round) Add(partition uint32, answer *wire.FeedPage) {
	page := r.page
	if answer == nil {
		page.Unreached, page.Cursor.CaughtUp = append(page.Unreached, partition), false
		return
	}
	r.lost = max(r.lost, answer.Lost)
	page.Batch, page.Cursor.Places[partition-1] = append(page.Batch, answer.Batch...), answer.Place
	page.Cursor.CaughtUp = page.Cursor.CaughtUp && !answer.More
}

// Page is nil if the reader skips the replay, and some partition has not said where it stands.
func (r *Round) Page() *wire.FeedPage {
	if r.next != nil {
		return r.archivePage()
	}
	cursor := r.page.Cursor
	unfinished := func(p *wire.FeedPlace) bool { return p.GetRun() == 0 || p.Replay != nil }
	switch {
	case r.skipReplay && len(r.page.Unreached) > 0:
		return nil
	case r.lost != v1.ReplayReason_REPLAY_REASON_UNSPECIFIED:
		r.startReplay(r.lost)
	case cursor.Replaying && !slices.ContainsFunc(cursor.Places, unfinished):
		cursor.Replaying = false
		r.page.Batch = wire.AppendFeedEvent(r.page.Batch, &v1.FeedEvent{Kind: v1.FeedKind_FEED_KIND_REPLAYED})
	}
	return r.page
}
