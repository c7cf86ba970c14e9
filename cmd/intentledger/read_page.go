package main

import (
	"context"
	"strings"

	"intentledger/internal/tools/apiclient"
)

// readPage asks again for a large page that a node has shed on its way from the leader. Any other failure is reported at once.
func readPage[Request, Page any](ctx context.Context, read func(context.Context, Request) (Page, error), r Request) (Page, error) {
	page, err := read(ctx, r)
	if err != nil && strings.Contains(err.Error(), "too many large results") {
		err = apiclient.Retry(ctx, func() (err error) {
			page, err = read(ctx, r)
			return err
		})
	}
	return page, err
}
