package apiclient

import (
	"context"
	"net/http"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/standby"
)

// probeTimeout is how long a node has to show that it runs, when there are others to try.
const probeTimeout = time.Second

// statusTimeout leaves a node time to wait for members that are down.
const statusTimeout = 5 * time.Second

// A condition is what a node's /readyz shows.
type condition int

const (
	silent condition = iota
	unready
	serving
	standingBy
	unreadyStandby
	moved
)

// A Chooser returns a client of one of some nodes.
type Chooser func(ctx context.Context, addrs []string, creds Credentials) (*Client, error)

// NewOfAny returns a client of the first of some nodes that is ready, in the cluster that has the ledger.
// Otherwise it takes the likeliest to have it soon, or to say where it is.
//
// A cluster without the ledger is taken only if no other is named. It would answer an operator for itself: that all
// is well, or that nothing is held.
func NewOfAny(ctx context.Context, addrs []string, creds Credentials) (*Client, error) {
	best, found, err := newOfBest(ctx, addrs, creds, serving, standingBy, unready, unreadyStandby, moved, silent)
	if err != nil || found.best == serving || found.best == unready || found.best == silent {
		return best, err
	}
	if addr := best.outsider(ctx, found); addr != "" {
		best.Close()
		return New(addr, creds)
	}
	return best, nil
}

// outsider returns the address of a node that is out of service, and is not of this client's cluster.
func (c *Client) outsider(ctx context.Context, found findings) string {
	others := slices.Concat(found.addrs[unready], found.addrs[silent])
	if len(others) == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := c.Admin.Status(ctx, &v1.StatusRequest{})
	if connect.CodeOf(err) == connect.CodePermissionDenied { // Such a key's requests are refused there, with the reason.
		others = found.addrs[unready]
	}
	for _, addr := range others {
		if !slices.ContainsFunc(status.GetNodes(), func(n *v1.NodeStatus) bool { return n.Member.Addr == path.Base(addr) }) {
			return addr
		}
	}
	return ""
}

// NewOfStandby is NewOfAny for a caller who wants the standby.
func NewOfStandby(ctx context.Context, addrs []string, creds Credentials) (*Client, error) {
	best, _, err := newOfBest(ctx, addrs, creds, standingBy, serving, unreadyStandby, moved, unready, silent)
	return best, err
}

// NewOfFirst is NewOfAny for the nodes of the cluster that a standby follows, or has followed.
func NewOfFirst(ctx context.Context, addrs []string, creds Credentials) (*Client, error) {
	best, _, err := newOfBest(ctx, addrs, creds, serving, unready, moved, standingBy, unreadyStandby, silent)
	return best, err
}

// findings has the nodes that were tried, by their conditions.
type findings struct {
	addrs map[condition][]string
	best  condition
}

// newOfBest takes the last node if none answers.
func newOfBest(ctx context.Context, addrs []string, creds Credentials, order ...condition) (*Client, findings, error) {
	best, found := addrs[len(addrs)-1], findings{addrs: map[condition][]string{}}
	for i := 0; len(addrs) > 1 && i < len(addrs) && found.best != order[0]; i++ {
		client, err := New(addrs[i], creds)
		if err != nil {
			return nil, found, err
		}
		is := client.condition(ctx)
		client.Close()
		found.addrs[is] = append(found.addrs[is], addrs[i])
		if slices.Index(order, is) < slices.Index(order, found.best) {
			best, found.best = addrs[i], is
		}
	}
	client, err := New(best, creds)
	return client, found, err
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
	case response.StatusCode != http.StatusOK && idle == standby.IdleAsStandby:
		return unreadyStandby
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
