package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// A message past these limits would make the node end the stream, and with it everybody's
// operations. The ledger's own limits on lists are lower.
const (
	maxOpBytes = 8<<20 - 1<<10
	maxOpParts = 1<<17 - 1<<10
)

// link is one life of the connection to a node. It never recovers: once it fails, all its
// operations fail, and the node gets a new link when it answers a probe.
type link struct {
	node        *node
	ctx         context.Context // Its cause is why the link failed.
	fail        context.CancelCauseFunc
	base        string // The node's URL.
	reach       dialFunc
	http        *http.Transport
	rpc         *connect.Client
	carrier     carrier
	clusterID   atomic.Pointer[string] // From its last probe.
	namesLeader bool                   // Results have served_by.
	connected   atomic.Bool            // Its first connection has been accepted.
	used        atomic.Bool            // Since the last sweep.
	requests    atomic.Int32           // Likewise, up to dialPaysInCrowd.
	swept       bool                   // It is older than that sweep. Under cluster.mu.

	// For the watchdog.
	owed         atomic.Int64 // Operations that wait for an answer.
	passedCalls  atomic.Int32 // Those of them that are a relay's unary calls, which have no heartbeat.
	asked        atomic.Bool  // One has been sent since bytes last arrived.
	silentFrom   atomic.Int64 // The uptime from which silence counts,
	excusedUntil atomic.Int64 // unless this is later, for the sake of an upload.
	coding       atomic.Int32 // Large messages that this client is encoding or decoding, which is no fault of the node's.
	probing      atomic.Bool
	reported     atomic.Bool   // Another node has said that this one is silent, and nothing has come from it since.
	aside        atomic.Bool   // It has gone silent, and gets no operations until it speaks.
	dismissed    atomic.Bool   // Its node has ended the stream, as one does that is sick or stopping.
	silent       time.Duration // The watchdog's own.
}

// carrier is the part of a link that differs between transports.
type carrier interface {
	start()
	// recall ends the wait of every operation and keeps the connection, or reports that it cannot.
	recall() bool
	// exchange returns an error only if ctx has ended, or the link has failed or been set aside.
	exchange(ctx context.Context, op *v1.Op, size int) (*v1.Result, error)
}

// exchange sends op once. bounces is the number of links that have already failed under it.
func (l *link) exchange(ctx context.Context, op *v1.Op, bounces int) (*v1.Result, error) {
	if parent := traceparent(ctx); parent != "" {
		op = &v1.Op{Request: op.Request, Traceparent: parent}
	}
	size := op.SizeVT()
	if size > maxOpBytes {
		return failed(errorf(connect.CodeInvalidArgument, "the request is %d bytes, and the limit is %d", size, maxOpBytes)), nil
	}
	if size > maxOpParts && parts(op.ProtoReflect()) > maxOpParts {
		return failed(errorf(connect.CodeInvalidArgument, "the request has a list that is far past its limit: over %d entries and parts of them", maxOpParts)), nil
	}
	if bounces > 1 {
		// Several nodes in a row are seldom dead. More likely the request takes longer to
		// upload than the silence limit, and would go round them for ever.
		l.excusedUntil.Store(uptime() + int64(l.node.cluster.dialer.silence)<<min(bounces-2, 6))
	}
	l.ask()
	defer l.owed.Add(-1)
	return l.carrier.exchange(ctx, op, size)
}

// parts counts a message's nested messages and list elements, as a node does.
func parts(m protoreflect.Message) (n int) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap(): // No request has a map of messages.
			n += value.Map().Len()
		case field.IsList():
			list := value.List()
			n += list.Len()
			for i := 0; field.Message() != nil && i < list.Len(); i++ {
				n += parts(list.Get(i).Message())
			}
		case field.Message() != nil:
			n += 1 + parts(value.Message())
		}
		return true
	})
	return n
}

// failed is the result that a node would have sent for e.
func failed(e *Error) *v1.Result {
	wire := &v1.Error{Code: uint32(e.Code), Message: e.Message}
	if e.RetryAfter > 0 {
		wire.Refusal = &v1.Refusal{RetryAfterMs: millis(e.RetryAfter)}
	}
	return &v1.Result{Response: &v1.Result_Error{Error: wire}}
}

// lost is why an operation has no result: the link has failed, or was set aside.
func (l *link) lost() error {
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	return l.silence()
}

func (l *link) silence() error {
	return unreachable(l.node.addr, "no answer for "+l.node.cluster.dialer.silence.String())
}

// broke fails the link because of a transport error.
func (l *link) broke(err error) { l.fail(classify(l.node.addr, err)) }

// probe asks the node for its routes, and passes them on.
func (l *link) probe() error {
	c := l.node.cluster
	ctx, cancel := context.WithTimeout(l.ctx, c.allow(probeTimeout)+c.dialer.silence)
	defer cancel()
	req := &v1.GetRoutesRequest{}
	if t := c.table.Load(); t != nil {
		req.KnownCluster, req.Generation = t.source.Cluster, c.generation.Load()
		if l.namesLeader {
			req.KnownVersion = t.source.Version
		}
	}
	res, err := ledgerv1connect.NewStreamClient(l.rpc).GetRoutes(ctx, req)
	switch {
	case err != nil:
		return err
	case res.MovedTo != nil:
		c.install(l.node, res)
		return errMoved
	case len(res.Routes) == 0 && res.Version != 0 && res.Version == req.KnownVersion && res.Cluster == req.KnownCluster:
		// The routes have not changed, and the leaders that this client has learnt are kept.
	case len(res.Routes) == 0 || res.Routes[0].FirstHash != 0:
		return errors.New("it has no partitions; has the cluster been created with init?")
	case !c.install(l.node, res):
		return errors.New("it belongs to another cluster")
	}
	l.clusterID.Store(&res.Cluster)
	c.sawGeneration(res)
	return nil
}

// Do implements connecthttp.HTTPClient. It follows no redirects, so the key goes nowhere else.
func (l *link) Do(req *http.Request) (*http.Response, error) {
	if key := l.node.cluster.dialer.key; key != "" {
		req.Header.Set("Authorization", "Bearer "+key)
	}
	if parent := traceparent(req.Context()); parent != "" {
		req.Header.Set("Traceparent", parent)
	}
	res, err := l.http.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if res.StatusCode == http.StatusBadRequest && strings.HasPrefix(res.Header.Get("Content-Type"), "text/plain") {
		// net/http says so to a client that stalls in the middle of its headers. The ledger has seen nothing.
		return nil, errors.Join(errors.New("the request did not arrive whole"), res.Body.Close())
	}
	conn, upgraded := res.Body.(io.Writer)
	res.Body = &heardBody{res.Body, l}
	if upgraded {
		res.Body = upgradedBody{res.Body, conn}
	}
	return res, nil
}

// upgradedBody is both directions of a connection.
type upgradedBody struct {
	io.ReadCloser
	io.Writer
}

// heardBody counts bytes as signs of life, so that a large message in transit is not silence.
type heardBody struct {
	io.ReadCloser
	link *link
}

func (b *heardBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), frameBytes)]) // One read of megabytes can outlast the limit of silence.
	if n > 0 {
		b.link.heard(0)
	}
	return n, err
}

// dial makes a connection that closes with the link.
func (l *link) dial(_ context.Context, network, addr string) (net.Conn, error) {
	conn, err := l.reach(l.ctx, network, addr)
	if err != nil {
		return nil, err
	}
	if !l.connected.Swap(true) {
		select {
		case <-time.After(l.node.cluster.handshakeDelay(l.node)):
		case <-l.ctx.Done():
			return nil, errors.Join(context.Cause(l.ctx), conn.Close())
		}
	}
	return &linkConn{conn, context.AfterFunc(l.ctx, func() { _ = conn.Close() })}, nil
}

type linkConn struct {
	net.Conn
	detach func() bool
}

func (c *linkConn) Close() error {
	c.detach()
	return c.Conn.Close()
}
