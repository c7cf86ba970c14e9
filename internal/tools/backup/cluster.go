package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/bulk"
	"intentledger/internal/server/directory"
	"intentledger/internal/tools/apiclient"
)

const (
	// A node that is silent for this long is passed over. The next gets twice as long, so a
	// cluster that is only slow still answers.
	readPatience  = time.Second
	writePatience = 5 * time.Second
	mostPatience  = 30 * time.Second
	retryPause    = 50 * time.Millisecond
	// pagesAtOnce of a log, of 1 MiB each, keep a link of 1 Gbit/s busy up to a round trip of 60 ms.
	pagesAtOnce = 8
	// shunFor is how long requests stay away from a leader that could not be reached. Another node
	// forwards them meanwhile, as it must if only the given address is open to this machine.
	shunFor = 5 * time.Second
)

// Options are those of a backup or a restore.
type Options struct {
	Client *apiclient.Client // Of any node.
	// Timeout is how long one request may go on failing.
	Timeout  time.Duration
	Progress *Progress
}

// A cluster sends each request to the node that last led its Raft group, and tries the others
// when that one fails.
type cluster struct {
	Options
	id         string
	patience   time.Duration
	pages      pageLine
	endless    bool // No request is ever given up.
	forStandby bool

	mu      sync.Mutex
	nodes   []*node // The first is the given one.
	members map[uint64]*node
	leaders map[uint32]*node
}

type node struct {
	client   *apiclient.Client
	failedAt time.Time
}

func newCluster(o Options, id string) *cluster {
	return &cluster{
		Options: o, id: id, patience: readPatience, pages: make(pageLine, pagesAtOnce),
		nodes: []*node{{client: o.Client}}, leaders: map[uint32]*node{},
	}
}

// dial reads the catalog at the given node, and learns of the others.
func dial(ctx context.Context, o Options) (*cluster, *v1.ReadCatalogResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	var catalog *v1.ReadCatalogResponse
	err := apiclient.Retry(ctx, func() (err error) {
		catalog, err = o.Client.Backup.ReadCatalog(ctx, &v1.ReadCatalogRequest{})
		if err == nil && catalog.Level < release.LowestServed {
			return connect.Errorf(connect.CodeUnavailable, "%s, or use that cluster's own intentledger", release.TooEarly(catalog.Level))
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	c := newCluster(o, catalog.Routes.GetCluster())
	c.learn(catalog.Routes.GetMembers())
	for _, route := range catalog.Routes.GetRoutes() {
		c.leaders[route.Partition] = c.members[route.Replicas[0]]
	}
	return c, catalog, checkLevel(catalog.Level)
}

// learn replaces the list of members.
func (c *cluster) learn(members []*v1.Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes, c.members = c.nodes[:1], map[uint64]*node{}
	for _, m := range members {
		client, err := c.Client.At(m.Addr)
		if err != nil {
			continue // The other nodes forward to it.
		}
		c.members[m.Id] = &node{client: client}
		c.nodes = append(c.nodes, c.members[m.Id])
	}
}

func (c *cluster) nodeFor(group uint32) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	if leader := c.leaders[group]; leader != nil {
		return leader
	}
	return c.nodes[0]
}

// answered notes which member served a request that a node had to forward.
func (c *cluster) answered(group uint32, servedBy uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if leader := c.members[servedBy]; leader != nil && time.Since(leader.failedAt) > shunFor {
		c.leaders[group] = leader
	}
}

// failed sends a group's next request to the node whose last failure is longest ago. A member has
// two places in the list if it is also the given node, and the failure counts for both.
func (c *cluster) failed(group uint32, at *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		if n.client.Addr() == at.client.Addr() {
			n.failedAt = time.Now()
		}
	}
	c.leaders[group] = slices.MinFunc(c.nodes, func(a, b *node) int { return a.failedAt.Compare(b.failedAt) })
}

// A pageLine bounds the pages in flight. Requests whose answers are small join the nil one.
type pageLine chan struct{}

func (l pageLine) join(ctx context.Context) error {
	if l == nil {
		return nil
	}
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l pageLine) leave() {
	if l != nil {
		<-l
	}
}

// call repeats a request, which must be safe to repeat, until a node answers or refuses it.
func call[Response any](ctx context.Context, c *cluster, group uint32, send func(context.Context, *apiclient.Client) (Response, error)) (Response, error) {
	return callInLine(ctx, c, nil, group, send)
}

// callInLine leaves the line between tries, so that a partition that is down holds up no other.
func callInLine[Response any](ctx context.Context, c *cluster, line pageLine, group uint32, send func(context.Context, *apiclient.Client) (Response, error)) (Response, error) {
	var failedFor time.Duration // The time in line does not count.
	patience := c.patience
	for {
		if err := line.join(ctx); err != nil {
			return *new(Response), err
		}
		at, sent := c.nodeFor(group), time.Now()
		try, cancel := bulk.Watch(ctx, patience)
		response, err := send(try, at.client)
		silent := try.Err() != nil
		cancel()
		line.leave()
		switch {
		case err == nil:
			if forwarded, ok := any(response).(interface{ GetServedBy() uint64 }); ok {
				c.answered(group, forwarded.GetServedBy())
			}
			return response, nil
		case ctx.Err() != nil:
			return response, ctx.Err()
		case silent || connect.CodeOf(err) == connect.CodeDeadlineExceeded:
			err, patience = fmt.Errorf("the node was silent for %s", patience), min(2*patience, mostPatience)
		case refused(err):
			return response, err
		}
		err = fmt.Errorf("%s, at %s: %w", directory.GroupName(group), at.client.Addr(), err)
		if failedFor += time.Since(sent) + retryPause; !c.endless && failedFor > c.Timeout {
			return response, fmt.Errorf("gave up after %s: %w", c.Timeout, err)
		}
		c.Progress.Trouble.Store(&err)
		c.failed(group, at)
		if err := sleep(ctx, retryPause); err != nil {
			return response, err
		}
	}
}

// refused reports an answer that no other node would change. A connection that breaks in the middle
// of a response can show as nearly any code, so only a node's own word counts.
func refused(err error) bool {
	answer, ok := errors.AsType[*connect.Error](err)
	passing := []connect.Code{connect.CodeUnavailable, connect.CodeResourceExhausted, connect.CodeCanceled}
	return ok && answer.IsRemote() && !slices.Contains(passing, answer.Code())
}
