package frontend

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

const (
	leastFeedKeep, mostFeedKeep = time.Second, 90 * 24 * time.Hour
	longestFeedWait             = time.Second // An SDK takes a node for dead after three.
	// A reader that has caught up, and offers to wait, asks the partitions this often. Its pages are then worth their cost.
	askForFeedEvery = 100 * time.Millisecond
	// maxCursorBytes has room for thousands of partitions in the middle of a replay.
	maxCursorBytes = 256 << 10
)

// SetFeed turns on what lets a reader follow every move of money with one cursor, and a period be added up without
// reading its tasks. A feed is off by default, since it stores about 100 bytes an event, and keeps an erased task's
// tokens and amounts. Turn it on to keep books or send webhooks. See journal/feed.md.
func (v reviewService) SetFeed(ctx context.Context, r *v1.SetFeedRequest) (*v1.SetFeedResponse, error) {
	who := requestOf(ctx).who
	return &v1.SetFeedResponse{}, v.s.setFeed(ctx, &v1.StoredFeed{Namespace: who.ledgerNamespace(), KeepMs: r.KeepMs}, who.key.Name)
}

// setFeed takes no actor from a restore.
func (s *Server) setFeed(ctx context.Context, setting *v1.StoredFeed, actor string) error {
	if ms := setting.KeepMs; ms != 0 && (ms < uint64(leastFeedKeep.Milliseconds()) || ms > uint64(mostFeedKeep.Milliseconds())) {
		return connect.NewError(connect.CodeInvalidArgument, "keep_ms: must be from a second to 90 days, or 0 to turn the feed off")
	}
	_, err := s.command(ctx, &wire.Command{Kind: &wire.Command_SetFeed{SetFeed: setting}, Actor: actor})
	return err
}

func (v reviewService) ReadFeed(ctx context.Context, r *v1.ReadFeedRequest) (*v1.ReadFeedResponse, error) {
	namespace, query := requestOf(ctx).who.ledgerNamespace(), &wire.FeedQuery{SkipReplay: r.Cursor == "now"}
	if r.Cursor != "" && !query.SkipReplay {
		if query.Cursor = parseFeedCursor(r.Cursor); query.Cursor.GetNamespace() != namespace {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "cursor: is damaged, or not from the feed of the namespace %q", namespace)
		}
	}
	if err := v.s.needFeed(ctx, namespace); err != nil {
		return nil, err
	}
	until := time.Now().Add(min(time.Duration(r.WaitMs)*time.Millisecond, longestFeedWait))
	for pauses := query.Cursor.GetCaughtUp(); ; {
		if pauses {
			time.Sleep(min(askForFeedEvery, time.Until(until)))
		}
		reply, err := v.s.command(ctx, wire.ForReview(namespace, &wire.Review{Kind: &wire.Review_Feed{Feed: query}}))
		if err = cmp.Or(err, v.s.keys.check(requestOf(ctx).who)); err != nil { // Its key may have been revoked while it waited.
			return nil, err
		}
		if isCutOff(reply.Review.Feed) {
			return nil, connect.NewError(connect.CodeUnavailable, "this node reaches no partition of the feed")
		}
		if page := reply.Review.Feed; len(page.Batch) > 0 || !time.Now().Before(until) || page.Cursor.CaughtUp && !query.Cursor.GetCaughtUp() {
			if err := requestOf(ctx).holdResult(2 * page.SizeVT()); err != nil {
				return nil, err
			}
			events, err := v.s.showEvents(page.Batch)
			events = slices.DeleteFunc(events, func(e *v1.FeedEvent) bool { return e.Kind == v1.FeedKind_FEED_KIND_PREVENTED })
			return &v1.ReadFeedResponse{Events: events, Cursor: cursorText(page.Cursor), CaughtUp: page.Cursor.CaughtUp, Unreached: page.Unreached}, err
		}
		pauses, query = reply.Review.Feed.Cursor.EqualVT(query.Cursor), &wire.FeedQuery{Cursor: reply.Review.Feed.Cursor}
	}
}

// isCutOff reports that a reader should try another node. No partition answers for a feed that has only just been turned on, either.
func isCutOff(page *wire.FeedPage) bool {
	begun := func(p *wire.FeedPlace) bool { return p.GetRun() != 0 }
	return len(page.Unreached) == len(page.Cursor.Places) && slices.ContainsFunc(page.Cursor.Places, begun)
}

// needFeed asks the directory before it says that a feed is off.
func (s *Server) needFeed(ctx context.Context, namespace string) error {
	if directory.FeedOf(s.host.Directory(), namespace).GetKeepMs() != 0 {
		return nil
	}
	reply, err := s.command(ctx, readDirectory())
	if err == nil && directory.FeedOf(reply.Directory, namespace).GetKeepMs() == 0 {
		return connect.Errorf(connect.CodeNotFound, "the namespace %q has no feed; an operator turns it on with intentledger feed --keep 3d", namespace)
	}
	return err
}

// showEvents puts back what a stored event leaves out.
func (s *Server) showEvents(encoded []byte) ([]*v1.FeedEvent, error) {
	var batch wire.FeedBatch
	if err := batch.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, err
	}
	for _, e := range batch.Events {
		if e.Paid != 0 || e.Held != 0 {
			e.Part, e.Sale = cmp.Or(e.Part, e.Token), cmp.Or(e.Sale, e.Token)
		}
		if e.KeyId != 0 {
			e.Actor = s.keys.nameOf(e.KeyId)
		}
	}
	return batch.Events, nil
}

// cursorText is empty for nil.
func cursorText(cursor *wire.FeedCursor) string {
	if cursor == nil {
		return ""
	}
	data := wire.Encode(cursor)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// parseFeedCursor is nil for any text that cursorText did not make. Without the checksum, a damaged cursor could skip events.
func parseFeedCursor(text string) *wire.FeedCursor {
	data, err := base64.RawURLEncoding.DecodeString(text)
	end, cursor := len(data)-crc32.Size, &wire.FeedCursor{}
	if err != nil || end < 0 || end > maxCursorBytes || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil
	}
	outsideTasks := func(p *wire.FeedPlace) bool {
		return len(p.Replay.GetKey()) > 0 && p.Replay.Key[0] != taskstore.TaskTag
	}
	if cursor.UnmarshalVT(data[:end]) != nil || slices.ContainsFunc(cursor.Places, outsideTasks) {
		return nil
	}
	return cursor
}
