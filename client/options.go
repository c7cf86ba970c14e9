package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"intentledger/internal/common/certs"
)

// Options configures a Client. Only Addrs is needed.
type Options struct {
	// Addrs are some nodes of the cluster, or proxies in front of them, as HOST:PORT or
	// as http:// or https:// URLs. The client learns of the other nodes, and uses those
	// that it can reach.
	Addrs []string
	// Key is the API key. Default: $INTENTLEDGER_KEY. Without TLS it is sent only to
	// loopback addresses.
	Key string
	// CAFile holds the PEM certificates to trust instead of the system's, and turns TLS
	// on. Default: $INTENTLEDGER_CA.
	CAFile string
	// TLS turns TLS on with this configuration. It overrides $INTENTLEDGER_CA.
	TLS       *tls.Config
	Transport Transport
	// Silence is how long a node may owe an answer and say nothing before its work goes
	// to another node. Default 300 ms; raise it if a round trip takes over 150 ms.
	Silence time.Duration
	// Dial replaces the default TCP dialer.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Trace is called once for each operation that the client sends, its own renewals
	// and polls included, with a context that has the caller's values. It runs on the
	// caller's goroutine, before the caller sees the result.
	Trace func(context.Context, TraceEvent)
	// Log receives the failures of providers' Check and Cancel functions, and settings that
	// were not applied. Default: slog.Default().
	Log *slog.Logger
	// ObserveOnly PROTECTS NOTHING. Every call goes out, whatever the ledger would say, and is then recorded.
	// Changes are refused, and nothing is checked. The calls that protection would have stopped are logged, and
	// counted in Client.Observed. Turn it on only to try your names on a running fleet, with no risk of a wrong refusal.
	// See docs/observe-only.md, and journal/observe-only.md for the reasons.
	ObserveOnly bool
	// WallClock replaces time.Now where a claim is stamped, or its age or a lease's is judged. It is for tests.
	WallClock func() time.Time
	// Hooks let a test stop an agent in the middle of a call. Package ledgertest is built on them.
	Hooks Hooks

	gathers bool // Set for an Uplink.
}

// Transport is how operations travel to a node.
type Transport int

const (
	// Stream batches all operations for a node on one connection. It is the default.
	Stream Transport = iota
	// UnaryProto sends one HTTP/1.1 request for each operation, in protobuf.
	UnaryProto
	// UnaryJSON is UnaryProto in JSON.
	UnaryJSON
)

const defaultSilence = 300 * time.Millisecond

// newDialer checks the options, and returns the seeds as HOST:PORT.
func newDialer(o Options) (*dialer, []string, error) {
	switch {
	case len(o.Addrs) == 0:
		return nil, nil, invalidf("Options.Addrs is empty: give the address of at least one node")
	case o.Transport < Stream || o.Transport > UnaryJSON:
		return nil, nil, invalidf("Options.Transport %d is not Stream, UnaryProto or UnaryJSON", o.Transport)
	case o.Silence != 0 && o.Silence < 2*heartbeat:
		return nil, nil, invalidf("Options.Silence %v is below %v, so healthy nodes would look dead", o.Silence, 2*heartbeat)
	}
	d := &dialer{
		key:       strings.TrimSpace(cmp.Or(o.Key, os.Getenv("INTENTLEDGER_KEY"))),
		transport: o.Transport,
		silence:   cmp.Or(o.Silence, defaultSilence),
		dial:      o.Dial,
		gathers:   o.gathers,
	}
	if strings.ContainsFunc(d.key, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, nil, invalidf("the API key has a space or a character that is not printable ASCII")
	}
	var err error
	if d.tls, err = tlsConfig(o); err != nil {
		return nil, nil, err
	}
	var seeds []string
	var plain string
	for _, addr := range o.Addrs {
		scheme, hostPort, err := splitAddr(addr)
		if err != nil {
			return nil, nil, err
		}
		if scheme == "https" && d.tls == nil {
			d.tls = new(tls.Config)
		}
		if scheme == "http" {
			plain = addr
		}
		seeds = append(seeds, hostPort)
	}
	if plain != "" && d.tls != nil {
		return nil, nil, invalidf("address %q says http://, but a CA or an https:// address asks for TLS", plain)
	}
	return d, seeds, nil
}

func tlsConfig(o Options) (*tls.Config, error) {
	config, file := o.TLS.Clone(), o.CAFile
	if config == nil && file == "" {
		file = os.Getenv("INTENTLEDGER_CA")
	}
	if file == "" {
		return config, nil
	}
	pem, err := os.ReadFile(file)
	if err != nil {
		return nil, invalidf("reading the CA file: %v", err)
	}
	if config == nil {
		config = new(tls.Config)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(bytes.TrimPrefix(pem, []byte("\uFEFF"))) {
		return nil, invalidf("the CA file %s holds no PEM certificate", file)
	}
	if err := certs.RefuseRevoked(config, file); err != nil {
		return nil, invalidf("reading the revoked certificates: %v", err)
	}
	return config, nil
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// splitAddr returns an empty scheme for a bare HOST:PORT.
func splitAddr(addr string) (scheme, hostPort string, err error) {
	text := strings.TrimSpace(addr)
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	if u, err := url.Parse(text); err == nil {
		port := cmp.Or(u.Port(), defaultPorts[u.Scheme])
		n, _ := strconv.Atoi(port)
		bare := u.User == nil && u.RawQuery == "" && (u.Path == "" || u.Path == "/")
		if bare && u.Hostname() != "" && n > 0 && n < 1<<16 && (u.Scheme == "" || defaultPorts[u.Scheme] != "") {
			return u.Scheme, net.JoinHostPort(u.Hostname(), port), nil
		}
	}
	return "", "", invalidf("address %q is not HOST:PORT, http://HOST:PORT or https://HOST:PORT", addr)
}
