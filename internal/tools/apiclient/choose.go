package apiclient

import (
	"context"
	"net/http"
	"path"
	"slices"
	"time"

	"intentledger/internal/server/standby"
)

// probeTimeout is how long a node has to show that it runs, when there are others to try.
const probeTimeout = time.Second

// A condition is what a node's /readyz shows.
type condition int

const (
	silent condition = iota
	unready
	serving
	standingBy
	moved
)

// NewOfAny returns a client of the first of some nodes that is ready, in the cluster that has the ledger.
// Otherwise it takes the likeliest to have it soon, or to say where it is.
func NewOfAny(ctx context.Context, addrs []string, creds Credentials) (*Client, error) {
	return newOfBest(ctx, addrs, creds, serving, standingBy, unready, moved, silent)
}

// NewOfStandby is NewOfAny for a caller who wants the standby.
func NewOfStandby(ctx context.Context, addrs []string, creds Credentials) (*Client, error) {
	return newOfBest(ctx, addrs, creds, standingBy, serving, moved, unready, silent)
}

// newOfBest takes the last node if none answers.
func newOfBest(ctx context.Context, addrs []string, creds Credentials, order ...condition) (*Client, error) {
	best, bestRank := addrs[len(addrs)-1], slices.Index(order, silent)
	for i := 0; len(addrs) > 1 && i < len(addrs) && bestRank > 0; i++ {
		client, err := New(addrs[i], creds)
		if err != nil {
			return nil, err
		}
		if rank := slices.Index(order, client.condition(ctx)); rank < bestRank {
			best, bestRank = addrs[i], rank
		}
		client.Close()
	}
	return New(best, creds)
}

func (c *Client) condition(ctx context.Context) condition {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+"/readyz", nil)
	if err != nil {
		return silent
	}
	response, err := (&http.Client{Transport: c.http, Timeout: probeTimeout}).Do(request)
	if err != nil {
		return silent
	}
	_ = response.Body.Close()
	switch idle := response.Header.Get(standby.IdleHeader); {
	case idle == standby.IdleOnceMoved:
		return moved
	case response.StatusCode != http.StatusOK:
		return unready
	case idle == standby.IdleAsStandby:
		return standingBy
	}
	return serving
}

// HasMoved reports whether the node at an address says that its cluster has given the ledger to another.
func (c *Client) HasMoved(ctx context.Context, addr string) bool {
	other, err := c.At(path.Base(addr)) // Less any scheme.
	return err == nil && other.condition(ctx) == moved
}
