package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// uplinkWait is how long a request waits for some node to be up. Its worker is then told why none is.
const uplinkWait = time.Second

// Uplink is a relay's connections to a cluster, for all its workers that have one key. Workers use a [Client].
//
// It sends each operation once, to its leader. Whether to send it again is for the worker to decide, as after a node's failure.
type Uplink struct{ client *Client }

// CheckUplink returns what NewUplink would refuse, and dials nothing.
func CheckUplink(o Options) error {
	_, _, err := newDialer(o)
	return err
}

// NewUplink starts connecting in the background.
func NewUplink(o Options) (*Uplink, error) {
	o.gathers = true
	c, err := New(o)
	if err != nil {
		return nil, err
	}
	return &Uplink{c}, nil
}

// Close ends the connections.
func (u *Uplink) Close() { u.client.Close() }

// Reach returns nil once some node has accepted the key. The other methods need that to have happened once.
func (u *Uplink) Reach(ctx context.Context) *Error {
	_, _, failure := u.await(ctx)
	return failure
}

// Era names the history that the uplink follows. It changes with a recovery, and with a move to a standby.
type Era struct {
	Cluster    string
	Generation uint64
}

// Era returns the present one.
func (u *Uplink) Era() Era {
	c := u.client.cluster
	return Era{c.table.Load().source.Cluster, c.generation.Load()}
}

// Predecessors are the clusters that had the ledger before.
func (u *Uplink) Predecessors() []string { return u.client.cluster.table.Load().source.Predecessors }

// Crowded reports whether a node has said that it has many clients.
func (u *Uplink) Crowded() bool { return u.client.cluster.crowded.Load() }

// Heed takes a worker's word of a recovery, if some node bears it out. From then on, the nodes that missed it turn the
// uplink away. Until then only that worker is refused: its number may be wrong, and all the key's workers would be turned away for good.
func (u *Uplink) Heed(ctx context.Context, seen Era) error {
	c := u.client.cluster
	if era := u.Era(); seen.Cluster != era.Cluster || seen.Generation <= era.Generation {
		return nil
	}
	r, l, failure := u.await(ctx)
	if failure != nil {
		return connect.NewError(failure.Code, failure.Message)
	}
	_, err := ledgerv1connect.NewStreamClient(l.rpc).GetRoutes(ctx, &v1.GetRoutesRequest{KnownCluster: seen.Cluster, Generation: seen.Generation})
	if err != nil {
		r.doubt(l.node) // The worker's next try goes to another.
		return connect.Errorf(connect.CodeUnavailable, "%s: %v", l.node.addr, err)
	}
	c.sawGeneration(&v1.GetRoutesResponse{Cluster: seen.Cluster, Generation: seen.Generation})
	return nil
}

// Outlived reports that a restore of the uplink's cluster answers, and that cluster no longer does. Its silence alone
// shows nothing: any other cluster at its addresses would grant its slots again.
func (u *Uplink) Outlived() bool {
	c := u.client.cluster
	return c.restored.Load() && len(c.linksInUse()) == 0
}

// Addrs are those at which the uplink would start again. They change when the ledger moves, which it has done so many times.
func (u *Uplink) Addrs() (addrs []string, moves int) {
	c := u.client.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	scheme := "http://"
	if c.dialer.tls != nil {
		scheme = "https://"
	}
	for _, n := range c.seeds {
		addrs = append(addrs, scheme+n.addr)
	}
	if t := c.table.Load(); t != nil {
		moves = len(t.source.Predecessors)
	}
	return addrs, moves
}

// Pass sends op, and returns at once. It calls answer exactly once, with an error if no node gave a result. That must not block.
func (u *Uplink) Pass(op *v1.Op, answer func(*v1.Result)) (abandon func()) {
	r, l, _ := u.client.cluster.await(ended, routeName(op), nil)
	switch {
	case l == nil:
		go func() {
			answer(failed(cmp.Or(u.Reach(u.client.open), errorf(connect.CodeUnavailable, "the relay has only now reached a node"))))
		}()
	case op.GetRenew() != nil:
		renewAtLeaders(r.table, l, op.GetRenew().Attempts, answer)
	default:
		return l.pass(op, func(res *v1.Result) {
			switch e := res.GetError(); {
			case e == nil || e.Refusal.GetReason() != v1.Reason_REASON_UNSPECIFIED:
				r.learn(l, res)
			case connect.Code(e.Code) == connect.CodeUnavailable && l.inUse():
				r.doubt(l.node)
			}
			answer(res)
		})
	}
	return func() {}
}

// ended is a context under which await does not wait.
var ended = func() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}()

// RoundTrip passes a request that is not part of a stream to a node that is up. As with Pass, the next goes
// elsewhere if that node is silent, or cannot serve.
func (u *Uplink) RoundTrip(req *http.Request) (*http.Response, error) {
	r, l, failure := u.await(req.Context())
	if failure != nil {
		return nil, failure
	}
	node, err := url.Parse(l.base)
	if err != nil {
		return nil, err
	}
	req = req.Clone(req.Context())
	req.URL.Scheme, req.URL.Host = node.Scheme, node.Host
	l.passedCalls.Add(1)
	defer l.passedCalls.Add(-1)
	l.ask()
	defer l.owed.Add(-1)
	res, err := l.http.RoundTrip(req)
	if err == nil {
		l.heard(0)
	}
	if req.Context().Err() == nil && (err != nil || res.StatusCode == http.StatusServiceUnavailable) {
		r.doubt(l.node)
	}
	return res, err
}

func (u *Uplink) await(ctx context.Context) (*route, *link, *Error) {
	ctx, cancel := context.WithTimeout(ctx, uplinkWait)
	defer cancel()
	r, l, err := u.client.cluster.await(ctx, "", nil)
	if l != nil {
		return r, l, nil
	}
	failure, _ := errors.AsType[*Error](err)
	return nil, nil, cmp.Or(failure, errorf(connect.CodeUnavailable, "no node has answered the relay"))
}

// pass is exchange for a caller that does not wait. A small operation on a stream takes no goroutine,
// since a relay that is short of CPU would have tens of thousands, and its renewals would wait behind them.
func (l *link) pass(op *v1.Op, answer func(*v1.Result)) (abandon func()) {
	s, isStream := l.carrier.(*stream)
	if size := op.SizeVT(); !isStream || size > largeBytes {
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			defer cancel()
			res, _ := l.exchange(ctx, op, 0)
			if res == nil && ctx.Err() != nil {
				res = abandoned()
			}
			answer(l.orLost(res))
		}()
		return cancel
	}
	l.ask()
	sent, isCommit := time.Now(), op.GetCommit() != nil
	c := &call{then: func(res *v1.Result) {
		if l.owed.Add(-1); isCommit {
			s.gatherer.noteCommit(sent)
		}
		answer(l.orLost(res))
	}}
	body, _ := op.MarshalVT() // It fails only for lack of room.
	id, full := s.enqueue(c, body)
	if full {
		c.then(s.refuseAsFull())
	}
	return func() {
		if s.abandon(id) {
			c.then(abandoned())
		}
	}
}

func abandoned() *v1.Result {
	return failed(errorf(connect.CodeCanceled, "the caller stopped waiting"))
}

func (l *link) orLost(res *v1.Result) *v1.Result {
	if res == nil {
		return failed(errorf(connect.CodeUnavailable, "%v; a write may or may not have landed", l.lost()))
	}
	return res
}
