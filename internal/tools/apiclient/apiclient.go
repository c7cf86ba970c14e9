// Package apiclient makes plain unary calls to one node, for commands and tests. Agents
// use the SDK instead.
package apiclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/common/certs"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/bulk"
)

// Credentials are both empty for a keyless cluster.
type Credentials struct {
	Key    string
	CAFile string
}

// A Client calls one node.
type Client struct {
	Admin   ledgerv1connect.AdminClient
	Backup  ledgerv1connect.BackupClient
	Ledger  ledgerv1connect.LedgerClient
	Review  ledgerv1connect.ReviewClient
	Standby ledgerv1connect.StandbyClient
	Stream  ledgerv1connect.StreamClient

	addr, key string
	url       string
	secure    bool
	http      *http.Transport
}

// maxConnections to one node are open at once, and further calls wait for one.
const maxConnections = 64

// New returns a client of the node at HOST:PORT. A CA, or https:// before the address,
// means TLS.
func New(addr string, creds Credentials) (*Client, error) {
	addr, secure := strings.CutPrefix(strings.TrimSuffix(addr, "/"), "https://")
	addr = strings.TrimPrefix(addr, "http://")
	transport := &http.Transport{TLSClientConfig: &tls.Config{}, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections}
	if creds.CAFile != "" {
		pool, err := certs.LoadPool(creds.CAFile)
		if err = errors.Join(err, certs.RefuseRevoked(transport.TLSClientConfig, creds.CAFile)); err != nil {
			return nil, err
		}
		transport.TLSClientConfig.RootCAs, secure = pool, true
	}
	if creds.Key != "" && !apikey.WellFormed(creds.Key) {
		return nil, errors.New("the API key is malformed: a key is ilk_ and 64 hexadecimal digits")
	}
	return (&Client{key: creds.Key, secure: secure, http: transport}).At(addr)
}

// At returns a client of another node at HOST:PORT. The two share credentials and connections.
func (c *Client) At(addr string) (*Client, error) {
	if _, _, err := netaddr.Split(addr); err != nil {
		return nil, err
	}
	url := "https://" + addr
	if !c.secure {
		if !netaddr.Loopback(addr) {
			return nil, fmt.Errorf("%s is not on loopback, so it needs TLS: give the cluster's CA, or an https:// address", addr)
		}
		url = "http://" + addr
	}
	client := connect.NewClient(
		connecthttp.NewTransport(&http.Client{Transport: bulk.Transport{RoundTripper: c.http}}, url, connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(0)),
		bearer(c.key))
	return &Client{
		Admin:   ledgerv1connect.NewAdminClient(client),
		Backup:  ledgerv1connect.NewBackupClient(client),
		Ledger:  ledgerv1connect.NewLedgerClient(client),
		Review:  ledgerv1connect.NewReviewClient(client),
		Standby: ledgerv1connect.NewStandbyClient(client),
		Stream:  ledgerv1connect.NewStreamClient(client),
		addr:    addr,
		url:     url,
		key:     c.key,
		secure:  c.secure,
		http:    c.http,
	}, nil
}

// In returns a client whose key works in a namespace. Only an operator of * may choose another than its own.
func (c *Client) In(namespace string) (*Client, error) {
	if c.key == "" {
		return nil, errors.New("a namespace can be chosen only with an API key")
	}
	key, _, _ := strings.Cut(c.key, "@")
	return (&Client{key: key + "@" + namespace, secure: c.secure, http: c.http}).At(c.addr)
}

// Addr is the node's HOST:PORT.
func (c *Client) Addr() string { return c.addr }

// Key is the API key, or empty.
func (c *Client) Key() string { return c.key }

func bearer(key string) connect.ClientInterceptor {
	return func(next connect.ClientFunc) connect.ClientFunc {
		return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
			if info, ok := connect.CallInfoForClientContext(ctx); ok && key != "" {
				info.RequestHeader().Set("Authorization", "Bearer "+key)
			}
			return next(ctx, spec)
		}
	}
}

// Close drops the client's connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// latecomers is how long Init takes "too few nodes" for a passing state: a node without
// --join cannot know that others are about to join it.
const latecomers = 3 * time.Second

// Init creates the cluster. Until ctx ends it waits for the node to listen and to meet the
// others.
func (c *Client) Init(ctx context.Context, req *v1.InitRequest) (res *v1.InitResponse, err error) {
	began := time.Now()
	err = Retry(ctx, func() (err error) {
		res, err = c.Admin.Init(ctx, req)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition && time.Since(began) < latecomers {
			return connect.NewError(connect.CodeUnavailable, err.Error())
		}
		return err
	})
	return res, err
}

// ErrRemoved says that the node which was asked has been removed from its cluster.
var ErrRemoved = errors.New("the node at this address has been removed from the cluster, so ask another")

// MemberStatus is Admin.Status, but fails with ErrRemoved at a node that will never have more to say.
func (c *Client) MemberStatus(ctx context.Context) (*v1.StatusResponse, error) {
	status, err := c.Admin.Status(ctx, &v1.StatusRequest{})
	if err == nil && status.Cluster == "" && len(status.Nodes) > 0 && status.Nodes[0].Member.GetRemoved() {
		return status, ErrRemoved
	}
	return status, err
}

// WaitServing returns once the node says that every partition can serve.
func (c *Client) WaitServing(ctx context.Context) error {
	return Retry(ctx, func() error {
		status, err := c.MemberStatus(ctx)
		if err == nil && !status.Serving {
			return connect.NewError(connect.CodeUnavailable, "not every partition can serve")
		}
		return err
	})
}

// Remove ends the membership of a node that has been drained. Until ctx ends it waits for an answer.
func (c *Client) Remove(ctx context.Context, node string) error {
	return Retry(ctx, func() error {
		_, err := c.Admin.Remove(ctx, &v1.RemoveRequest{Node: node})
		if connect.CodeOf(err) != connect.CodeUnavailable {
			return err
		}
		switch status, why := c.MemberStatus(ctx); {
		case !errors.Is(why, ErrRemoved):
			return err
		case status.Nodes[0].Member.Name == node:
			return nil
		}
		return ErrRemoved
	})
}

// Retry repeats try while the node is unavailable. If ctx ends first it returns the last
// such error, which says more than the deadline does.
func Retry(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		timedOut := ctx.Err() != nil || connect.CodeOf(err) == connect.CodeDeadlineExceeded // The node may see the deadline first.
		if err != nil && timedOut && last != nil {
			return last
		}
		var untrusted *tls.CertificateVerificationError
		if connect.CodeOf(err) != connect.CodeUnavailable || errors.As(err, &untrusted) {
			return err
		}
		last = err
		select {
		case <-ctx.Done():
			return last
		case <-time.After(50 * time.Millisecond):
		}
	}
}
