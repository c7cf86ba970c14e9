// Package relay carries all the workers of one machine on one connection to each node.
//
// To a worker it is a cluster of one node. It keeps nothing and has no key: each key's workers share
// an uplink that shows that key, so the nodes judge every request as if it had come straight to them.
package relay

import (
	"context"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/client"
	"intentledger/internal/common/duplex"
)

// A Relay is an http.Handler for HTTP/1.1.
type Relay struct {
	given   []string // The addresses that it was started with.
	calls   http.Handler
	open    context.Context
	close   context.CancelCauseFunc
	workers atomic.Int32 // Open streams, of all keys.

	mu      sync.Mutex
	uplinks map[string]*uplink // By key.
	cluster client.Options     // For the next uplink.
	moves   int                // How often the ledger had moved when it was at those addresses.
}

// New returns a relay to the cluster that the options name. Their Key must be empty, and so must $INTENTLEDGER_KEY.
func New(cluster client.Options) (*Relay, error) {
	if err := client.CheckUplink(cluster); err != nil {
		return nil, err
	}

	services, rpc := connect.NewServer(), http.NewServeMux()
	ledgerv1connect.RegisterStreamHandler(services, routes{})
	connecthttp.Mount(rpc, services, connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(maxMessageBytes))
	calls := http.NewServeMux()
	calls.Handle(ledgerv1connect.StreamGetRoutesProcedure, rpc)
	calls.Handle(ledgerv1connect.StreamExchangeProcedure, duplex.Serve(http.HandlerFunc(serveStream)))
	calls.HandleFunc("/", passToNode)
	r := &Relay{cluster: cluster, given: cluster.Addrs, calls: calls, uplinks: map[string]*uplink{}}
	r.open, r.close = context.WithCancelCause(context.Background())
	return r, nil
}

// Close ends the streams and the uplinks.
func (r *Relay) Close() {
	r.close(errStopping)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.uplinks {
		u.Close()
	}
}

// A caller is a request whose key some node has accepted.
type caller struct {
	*uplink
	addr string // At which it reached the relay.
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

func (r *Relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	_, key, _ := strings.Cut(req.Header.Get("Authorization"), " ")
	u, err := r.reach(req.Context(), key)
	if err != nil {
		refuse(w, req, err)
		return
	}
	defer r.leave(u, false)
	ctx, cancel := context.WithCancelCause(context.WithValue(req.Context(), callerKey{}, caller{u, req.Host}))
	defer cancel(nil)
	defer context.AfterFunc(u.open, func() { cancel(context.Cause(u.open)) })()
	r.calls.ServeHTTP(w, req.WithContext(ctx))
}

// routes shows a worker one node that leads everything.
type routes struct {
	ledgerv1connect.UnimplementedStreamHandler
}

func (routes) GetRoutes(ctx context.Context, req *v1.GetRoutesRequest) (*v1.GetRoutesResponse, error) {
	const id = 1
	c := callerOf(ctx)
	if err := c.Heed(ctx, client.Era{Cluster: req.KnownCluster, Generation: req.Generation}); err != nil {
		return nil, err
	}
	era := c.Era()
	return &v1.GetRoutesResponse{
		Members: []*v1.Member{{Id: id, Name: "relay", Addr: c.addr}},
		Routes:  []*v1.Route{{Replicas: []uint64{id}, Leader: id}},
		Cluster: era.Cluster, Generation: era.Generation, Predecessors: c.Predecessors(),
		Crowded: c.inCrowd(),
	}, nil
}

// passToNode keeps the Host header, so a keyless node still refuses a web page that has pointed its name at loopback.
func passToNode(w http.ResponseWriter, req *http.Request) {
	proxy := httputil.ReverseProxy{
		Rewrite:   func(*httputil.ProxyRequest) {},
		Transport: callerOf(req.Context()).Uplink,
		ErrorHandler: func(w http.ResponseWriter, req *http.Request, err error) {
			refuse(w, req, connect.Errorf(connect.CodeUnavailable, "%v; a write may or may not have landed", err))
		},
	}
	proxy.ServeHTTP(w, req)
}

var errorWriter = connecthttp.NewErrorWriter()

func refuse(w http.ResponseWriter, req *http.Request, err error) {
	if req.Header.Get("Upgrade") != "" && req.ProtoMajor == 1 { // A stream has its errors in its last message.
		duplex.Serve(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) { _ = errorWriter.Write(w, req, err) })).ServeHTTP(w, req)
		return
	}
	_ = errorWriter.Write(w, req, err) // It fails only if the worker has gone.
}
