package client

import (
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A ledger can move to another cluster (docs/standby.md). The old one then ends its streams, and answers
// each dial with its successor's addresses. The successor names the old one among its predecessors.

var errMoved = errors.New("the ledger has moved to another cluster")

// saysMoved is for calls outside a stream. Their link must be failed, so that its node is dialled again.
func saysMoved(err error) bool {
	e, ok := errors.AsType[*connect.Error](err)
	return ok && e.Code() == connect.CodeUnavailable && strings.HasPrefix(e.Message(), "MOVED:")
}

// seekSuccessor keeps the old seeds, since one may be a load balancer that is the only way in. It needs c.mu.
func (c *cluster) seekSuccessor(to *v1.Successor) {
	for _, addr := range to.Addrs {
		c.addSeed(addr)
	}
	c.failAllLinks()
}

// leavePredecessor keeps the old addresses only for when no node answers, since some third cluster may take them.
// It needs c.mu.
func (c *cluster) leavePredecessor(through *node, successor *v1.GetRoutesResponse) {
	for addr, n := range c.nodes {
		isMember := slices.ContainsFunc(successor.Members, func(m *v1.Member) bool { return m.Addr == addr })
		n.wasNamed, n.named = n.wasNamed || n.named, (n.wasNamed || n.named) && (n == through || isMember)
		if n.named {
			c.addSeed(addr)
		}
	}
	c.seeds = slices.DeleteFunc(c.seeds, func(n *node) bool { return !n.named })
	c.generation.Store(0)
	c.failAllLinks()
}

func (c *cluster) failAllLinks() {
	for _, l := range c.links() {
		l.fail(unreachable(l.node.addr, errMoved))
	}
}
