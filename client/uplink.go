package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

const (
	// uplinkWait is how long an operation waits for some node to be up. Its worker is then told why none is.
	uplinkWait = time.Second
	// Once one leader has answered its part of a renewal, the others have stragglerWait. So a lost one delays few leases.
	stragglerWait = 250 * time.Millisecond
)

// Uplink is a relay's connections to a cluster, for all its workers that have one key. Workers use a [Client].
//
// It sends each operation once, to its leader. Whether to send it again is for the worker to decide, as after a node's failure.
type Uplink struct{ client *Client }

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
	_, _, failure := u.await(ctx, "")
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

// Heed takes a worker's word of a recovery. From then on, the nodes that missed it turn the uplink away.
func (u *Uplink) Heed(seen Era) {
	u.client.cluster.sawGeneration(&v1.GetRoutesResponse{Cluster: seen.Cluster, Generation: seen.Generation})
}

// Pass returns the result of op, which is an error if no node gave one.
func (u *Uplink) Pass(ctx context.Context, op *v1.Op) *v1.Result {
	if renewal := op.GetRenew(); renewal != nil {
		return u.renew(ctx, renewal.Attempts)
	}
	r, l, failure := u.await(ctx, routeName(op))
	if failure != nil {
		return failed(failure)
	}
	res := sendOnce(ctx, l, op)
	switch e := res.GetError(); {
	case e == nil || e.Refusal.GetReason() != v1.Reason_REASON_UNSPECIFIED:
		r.learn(l, res)
	case connect.Code(e.Code) == connect.CodeUnavailable && l.inUse():
		r.doubt(l.node)
	}
	return res
}

// RoundTrip passes a request that is not part of a stream to a node that is up.
func (u *Uplink) RoundTrip(req *http.Request) (*http.Response, error) {
	_, l, failure := u.await(req.Context(), "")
	if failure != nil {
		return nil, failure
	}
	node, err := url.Parse(l.base)
	if err != nil {
		return nil, err
	}
	req = req.Clone(req.Context())
	req.URL.Scheme, req.URL.Host = node.Scheme, node.Host
	return l.http.RoundTrip(req)
}

func (u *Uplink) await(ctx context.Context, name string) (*route, *link, *Error) {
	c := u.client.cluster
	if !slices.ContainsFunc(c.links(), (*link).inUse) { // Most operations need no timer.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, uplinkWait)
		defer cancel()
	}
	r, l, err := c.await(ctx, name, nil)
	if l != nil {
		return r, l, nil
	}
	failure, _ := errors.AsType[*Error](err)
	return nil, nil, cmp.Or(failure, errorf(connect.CodeUnavailable, "no node has answered the relay"))
}

func sendOnce(ctx context.Context, l *link, op *v1.Op) *v1.Result {
	res, err := l.exchange(ctx, op, 0)
	switch {
	case err == nil:
		return res
	case ctx.Err() != nil:
		return failed(errorf(connect.CodeCanceled, "the caller stopped waiting"))
	}
	return failed(errorf(connect.CodeUnavailable, "%v; a write may or may not have landed", err))
}

// renew sends each leader its part. The parts of different workers share packets but not requests, since one bad attempt fails its whole request.
func (u *Uplink) renew(ctx context.Context, attempts []*v1.Attempt) *v1.Result {
	_, home, failure := u.await(ctx, "")
	if failure != nil {
		return failed(failure)
	}
	routes, parts := u.client.cluster.table.Load(), map[*link][]*v1.Attempt{}
	for _, a := range attempts {
		l := cmp.Or(routes.find(a.GetTask()).pick(nil), home)
		parts[l] = append(parts[l], a)
	}
	type answer struct {
		from *link
		*v1.Result
	}
	answers := make(chan answer, len(parts))
	for l, part := range parts {
		go func() {
			// A straggler still renews its leases, though nobody hears of it.
			ctx, cancel := context.WithTimeout(u.client.open, renewTimeout)
			defer cancel()
			answers <- answer{l, sendOnce(ctx, l, &v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{Attempts: part}}})}
		}()
	}
	whole := &v1.RenewResponse{}
	var timeUp <-chan time.Time
	for len(parts) > 0 {
		select {
		case a := <-answers:
			if e := a.GetError(); e != nil && !mayPass(connect.Code(e.Code)) {
				return a.Result
			} else if e != nil {
				whole.Unreached = append(whole.Unreached, parts[a.from]...)
			}
			for _, missed := range a.GetRenew().GetUnreached() {
				routes.find(missed.Task).doubt(a.from.node)
			}
			whole.Fenced = append(whole.Fenced, a.GetRenew().GetFenced()...)
			whole.Unreached = append(whole.Unreached, a.GetRenew().GetUnreached()...)
			if delete(parts, a.from); timeUp == nil && len(parts) > 0 {
				timeUp = time.After(stragglerWait)
			}
		case <-timeUp:
			for _, part := range parts {
				whole.Unreached = append(whole.Unreached, part...)
			}
			clear(parts)
		}
	}
	return &v1.Result{Response: &v1.Result_Renew{Renew: whole}}
}

func mayPass(code connect.Code) bool {
	return code == connect.CodeUnavailable || code == connect.CodeCanceled || code == connect.CodeDeadlineExceeded || code == connect.CodeResourceExhausted
}
