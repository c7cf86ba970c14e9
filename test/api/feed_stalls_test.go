package api

import (
	"errors"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestANodeThatReachesNoPartitionSendsTheFeedsReadersAway(t *testing.T) {
	c, ctx := clustertest.Start(t, 3), t.Context()
	node := must(apiclient.New(c.Addrs()[0], c.Credentials))
	defer node.Close()
	var page *v1.ReadFeedResponse
	err := apiclient.Retry(ctx, func() (err error) {
		if _, err = node.Review.SetFeed(ctx, &v1.SetFeedRequest{KeepMs: 3_600_000}); err == nil {
			page, err = node.Review.ReadFeed(ctx, &v1.ReadFeedRequest{Cursor: "now"})
		}
		return err
	})
	if err := errors.Join(err, c.Nodes[1].Kill(), c.Nodes[2].Kill()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the reader is sent away", func() bool {
		_, err := node.Review.ReadFeed(ctx, &v1.ReadFeedRequest{Cursor: page.Cursor})
		return connect.CodeOf(err) == connect.CodeUnavailable
	})
}
