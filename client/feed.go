package client

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// FeedFromNow is a cursor that skips the replay of what is on record.
const FeedFromNow = "now"

const feedWaitMs = 1000

// Feed returns the next page of the namespace's entries, effects and loose ends. It waits up to a second for an event.
// Begin with the empty cursor, and save each page's cursor together with what you make of its events. See docs/feed.md.
func (c *Client) Feed(ctx context.Context, cursor string) (page *v1.ReadFeedResponse, err error) {
	err = c.review(ctx, "", func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
		page, err = review.ReadFeed(ctx, &v1.ReadFeedRequest{Cursor: cursor, WaitMs: feedWaitMs})
		return err
	})
	return page, err
}
