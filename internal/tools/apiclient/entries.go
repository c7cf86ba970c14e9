package apiclient

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
)

// Entries returns a task's moves of money after the one with the given id, or all of them after 0.
func (c *Client) Entries(ctx context.Context, task string, after uint64) (all []*v1.Entry, _ error) {
	request := &v1.ListEntriesRequest{Task: task, Cursor: after}
	for more := true; more; more = request.Cursor != 0 {
		page, err := c.Ledger.ListEntries(ctx, request)
		if err != nil {
			return nil, err
		}
		all, request.Cursor = append(all, page.Entries...), page.NextCursor
	}
	return all, nil
}
