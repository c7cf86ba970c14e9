package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// cluster is the client's view of the nodes: which exist, which are up, and what each leads.
type cluster struct {
	open   context.Context
	dialer *dialer
	seeds  []*node
	table  atomic.Pointer[table] // nil until a seed has answered.
	// mixed is set for good once the user's addresses have led to two clusters. Each would
	// grant the same slot, and other processes may have settled on the other.
	mixed atomic.Pointer[error]

	owing chan struct{} // Wakes the watchdog when a link starts to owe an answer.

	mu      sync.Mutex
	nodes   map[string]*node // By HOST:PORT.
	changed chan struct{}    // Closed and replaced when a dial ends, or a link breaks or is taken back.
}

func newCluster(open context.Context, d *dialer, seeds []string) *cluster {
	c := &cluster{open: open, dialer: d, nodes: map[string]*node{}, changed: make(chan struct{}), owing: make(chan struct{}, 1)}
	for _, addr := range seeds {
		n := c.nodeAt(addr)
		n.named = true
		c.seeds = append(c.seeds, n)
	}
	for _, n := range c.seeds {
		n.want()
	}
	return c
}

// nodeAt needs c.mu, or sole use of c.
func (c *cluster) nodeAt(addr string) *node {
	n := c.nodes[addr]
	if n == nil {
		n = &node{cluster: c, addr: addr, tried: make(chan struct{})}
		c.nodes[addr] = n
	}
	return n
}

// named returns the node at an address that the user gave.
func (c *cluster) named(addr string) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodeAt(addr)
	n.named = true
	n.want()
	return n
}

// await returns a link for the partition that holds name, waiting until there is one. It
// fails when ctx ends or the client closes, with the last failure to connect if there was
// one, and at once if the seeds turn the client away.
func (c *cluster) await(ctx context.Context, name string, avoid *node) (*route, *link, error) {
	var changed chan struct{}
	var failure error
	for {
		if err := c.mixed.Load(); err != nil {
			return nil, nil, *err
		}
		if t := c.table.Load(); t != nil {
			r := t.find(name)
			if l := r.pick(avoid); l != nil {
				return r, l, nil
			}
		}
		if changed != nil { // Taken before the look above, so no change is missed.
			if denied(failure) {
				return nil, nil, failure
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return nil, nil, failure
			case <-c.open.Done():
				return nil, nil, failure
			}
		}
		changed, failure = c.trouble()
	}
}

// trouble says why the seeds are down. It reports a denial only once all have been tried.
func (c *cluster) trouble() (changed chan struct{}, failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	allFailed := !slices.ContainsFunc(c.seeds, func(n *node) bool { return n.failure == nil })
	for _, n := range c.seeds {
		if denied(n.failure) && allFailed {
			return c.changed, n.failure
		}
		if n.failure != nil && !denied(n.failure) {
			failure = n.failure
		}
	}
	return c.changed, failure
}

// record publishes a node's new state: a link, or the reason why it has none.
func (c *cluster) record(n *node, l *link, failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.link.Store(l)
	n.failure = failure
	c.announce()
}

// announce needs c.mu.
func (c *cluster) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// takeBack uses a link again that was set aside.
func (c *cluster) takeBack(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.aside.Store(false)
	c.announce()
}

// install takes a node's answer to GetRoutes, and reports whether the node belongs to the
// cluster. A member's address, seen from here, may lead to some other cluster: loopback
// behind a tunnel does.
func (c *cluster) install(from *node, source *v1.GetRoutesResponse) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.table.Load()
	if t != nil && source.Cluster != t.source.Cluster {
		if from.named {
			c.mixed.CompareAndSwap(nil, new(error(errorf(connect.CodePermissionDenied,
				"%s belongs to another cluster than this client has been using; check its addresses, and start it again", from.addr))))
		}
		return false
	}
	if t == nil || !t.describes(source) {
		t = newTable(source, c.seeds, c.nodeAt)
	}
	t.takeHints(source)
	c.table.Store(t)
	return true
}

// retire forgets a node that has left the cluster, and reports whether it did.
func (c *cluster) retire(n *node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.named || slices.Contains(c.table.Load().members, n) {
		return false
	}
	if c.nodes[n.addr] == n {
		delete(c.nodes, n.addr)
	}
	return true
}

// links appends the links that are connected.
func (c *cluster) links(links []*link) []*link {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		if l := n.connected(); l != nil {
			links = append(links, l)
		}
	}
	return links
}

func (c *cluster) isSeed(n *node) bool { return slices.Contains(c.seeds, n) }
