package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"intentledger/internal/common/duplex"
)

const (
	probeTimeout = 3 * time.Second
	// maxIdleConns bounds the HTTP/1.1 connections kept for a node. A unary operation
	// needs one to itself.
	maxIdleConns = 4096
)

// dialer makes links.
type dialer struct {
	key       string
	tls       *tls.Config // nil for plain HTTP.
	transport Transport
	silence   time.Duration
	dial      dialFunc // The user's, or nil.
	gathers   bool
}

type dialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// lookupHost is a variable for tests.
var lookupHost = net.DefaultResolver.LookupHost

// resolve returns a dial that starts at another of a name's addresses with each turn. One name may stand for
// all the nodes, and a frozen node still accepts connections, so to dial the name again would reach it again.
// The lookup has no part in the probe's time limit: past a silent name server, it takes 5 s or more.
func resolve(ctx context.Context, name string, turn int) dialFunc {
	host, port, _ := net.SplitHostPort(name)
	ips, lookupErr := lookupHost(ctx, host)
	return func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		if addr != name { // It is a proxy's.
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
		err = lookupErr
		for i := 0; i < len(ips) && conn == nil; i++ {
			conn, err = new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(ips[(turn+i)%len(ips)], port))
		}
		return conn, err
	}
}

// open returns a link that has not connected yet. Its connections are its own and close
// with it, so that a new link never inherits one to a dead node.
func (d *dialer) open(n *node, turn int) (*link, error) {
	if d.key != "" && d.tls == nil && !isLoopback(n.addr) {
		return nil, errorf(connect.CodeUnauthenticated,
			"not sending the API key to %s without TLS: set INTENTLEDGER_CA or use an https:// address", n.addr)
	}
	l := &link{node: n, reach: d.dial}
	if l.reach == nil {
		l.reach = resolve(n.cluster.open, n.addr, turn)
	}
	l.ctx, l.fail = context.WithCancelCause(n.cluster.open)
	l.http = &http.Transport{
		DialContext:         l.dial,
		TLSClientConfig:     d.tls.Clone(),
		TLSHandshakeTimeout: n.cluster.allow(probeTimeout),
		DisableCompression:  true,
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     time.Minute,
		Protocols:           new(http.Protocols),
	}
	l.http.Protocols.SetHTTP1(true)
	l.base = "http://" + n.addr
	if d.tls != nil {
		l.base = "https://" + n.addr
		l.http.TLSClientConfig.ClientSessionCache = n.sessions
		if c := n.cluster; c.unhurried.Load() && c.table.Load() == nil {
			l.http.TLSClientConfig.NextProtos = []string{"http/1.1", duplex.Unhurried}
		}
	}
	// An answer has no useful bound: Begin returns every decision and claim of its step.
	options := []connecthttp.Option{connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(0)}
	if d.transport == UnaryJSON {
		options = append(options, connecthttp.WithProtoJSON())
	}
	l.rpc = connect.NewClient(connecthttp.NewTransport(l, l.base, options...))
	if d.transport != Stream {
		l.http.Proxy = http.ProxyFromEnvironment
	}
	if d.transport == Stream && !n.refusedUpgrade.Swap(false) {
		l.carrier, l.namesLeader = newStream(l), true
	} else {
		l.carrier = &unary{l}
	}
	return l, nil
}

func isLoopback(addr string) bool {
	ip, err := netip.ParseAddrPort(addr)
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || err == nil && ip.Addr().IsLoopback()
}

// classify sorts the failure of a link into ErrDenied, which fails operations at once,
// and ErrUnavailable.
func classify(addr string, err error) error {
	if _, ok := errors.AsType[*Error](err); ok {
		return err
	}
	if e, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return errorf(connect.CodeUnauthenticated, "node %s: %v; check INTENTLEDGER_CA and the address", addr, e)
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return errorf(connect.CodeUnauthenticated, "node %s does not speak TLS, but a CA or an https:// address asks for it", addr)
	}
	if e, ok := errors.AsType[*net.OpError](err); ok && e.Op == "remote error" { // A TLS alert.
		return errorf(connect.CodeUnauthenticated, "node %s refused the TLS handshake: %v", addr, e.Err)
	}
	e, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return unreachable(addr, err)
	}
	if e.Code() == connect.CodeUnauthenticated || e.Code() == connect.CodePermissionDenied {
		return errorf(e.Code(), "node %s: %s", addr, e.Message())
	}
	return unreachable(addr, e.Message())
}

// explain classifies a failed probe. A TLS server hangs up on a plain client with no word
// of why, which would look like an outage for ever, so a handshake settles whether it is one.
func (d *dialer) explain(l *link, err error) error {
	addr := l.node.addr
	rpc, ok := errors.AsType[*connect.Error](err)
	answered := !ok || rpc.Code() == connect.CodeUnavailable && rpc.Unwrap() == nil
	op, ok := errors.AsType[*net.OpError](err)
	_, unknownHost := errors.AsType[*net.DNSError](err)
	absent := ok && op.Op == "dial" || unknownHost || errors.Is(err, context.DeadlineExceeded)
	if err = classify(addr, err); d.tls != nil || answered || absent || denied(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, d.silence)
	defer cancel()
	conn, dialErr := l.reach(ctx, "tcp", addr)
	if dialErr != nil {
		return err
	}
	defer conn.Close()
	host, _, _ := net.SplitHostPort(addr)
	shake := tls.Client(conn, &tls.Config{ServerName: host}).HandshakeContext(ctx)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](shake); untrusted || shake == nil {
		return errorf(connect.CodeUnauthenticated, "node %s speaks TLS: set INTENTLEDGER_CA or use an https:// address", addr)
	}
	return err
}
