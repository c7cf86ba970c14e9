package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"intentledger/client"
)

func TestConnectWaitsForANode(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, whoAmI, "r0")
	nodes[0].silent.Store(true)
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	if err := c.Connect(within(t, 100*time.Millisecond)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a frozen node: %v", err)
	}
	nodes[0].silent.Store(false)
	must(t, c.Connect(t.Context()))
	equal(t, "links", client.Links(c), 1)

	mistaken := connectTo(t, client.Options{Addrs: []string{"https://" + nodes[0].addr}})
	if err := mistaken.Connect(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("with TLS to a plain node: %v", err)
	}
}
