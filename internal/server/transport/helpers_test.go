package transport

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

// patience is how long a test waits for what should take milliseconds.
const patience = 20 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receive[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

type delivery struct {
	from string
	*wire.Envelope
}

type node struct {
	*Transport
	got      chan delivery // Unbuffered, so that a test that does not read it blocks Receive.
	broken   chan bool     // Whether it was refused.
	arriving atomic.Int32
}

func start(t testing.TB, c Config, l limits) *node {
	n := &node{got: make(chan delivery), broken: make(chan bool, 10_000)}
	if c.Listen == "" {
		c.Listen = "127.0.0.1:0"
	}
	c.Receive = func(from string, e *wire.Envelope) {
		select {
		case n.got <- delivery{from, e}:
		case <-t.Context().Done():
		}
	}
	c.Arriving = func(string) { n.arriving.Add(1) }
	c.Broken = func(_ string, refused bool) {
		select {
		case n.broken <- refused:
		default:
		}
	}
	var err error
	n.Transport, err = listen(c, l)
	must(t, err)
	t.Cleanup(func() { must(t, n.Close()) })
	return n
}

func plain(t testing.TB) *node { return start(t, Config{}, defaultLimits) }

// envelope has a payload of that size, which depends on id.
func envelope(id uint64, size int) *wire.Envelope {
	data := make([]byte, size)
	for i := 0; i < size; i += 97 {
		data[i] = byte(id) + byte(i)
	}
	return &wire.Envelope{From: id, Messages: []*wire.GroupMessage{{Kind: &wire.GroupMessage_Page{Page: &wire.Page{Data: data}}}}}
}

func frameOf(e *wire.Envelope) []byte { return appendFrame(nil, e, e.SizeVT()) }

// readFrame decodes the first frame of input.
func readFrame(input *bytes.Reader) (first *wire.Envelope, err error) {
	r := frameReader{deliver: func(e *wire.Envelope) { first = cmp.Or(first, e) }}
	data, _ := io.ReadAll(input)
	if err = r.Receive(data); first == nil {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return first, nil
}

// sendUntilHeard repeats an envelope, as a node repeats its heartbeat.
func sendUntilHeard(t *testing.T, from, to *node) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		from.Send(to.Addr(), envelope(1, 0))
		select {
		case <-to.got:
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Fatal("it was never heard")
}

// connect opens a raw connection to n, and writes data.
func connect(t *testing.T, n *node, data string) net.Conn {
	conn, err := net.Dial("tcp", n.Addr())
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, data)
	return conn
}

func wantClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	_, err := io.Copy(io.Discard, conn)
	if timeout, ok := err.(net.Error); ok && timeout.Timeout() { //nolint:errorlint // io.Copy returns it as it is
		t.Fatal("the connection stayed open")
	}
}

// rawPeer accepts connections, and does nothing with them.
func rawPeer(t *testing.T) (addr string, conns <-chan net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	accepted := make(chan net.Conn, 1000)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			accepted <- conn
		}
	}()
	return listener.Addr().String(), accepted
}

// always returns a Config.TLS that never changes. Nil means no TLS.
func always(config *tls.Config) func() *tls.Config {
	if config == nil {
		return nil
	}
	return func() *tls.Config { return config }
}

// clusterTLS returns the configuration of a cluster with one self-signed certificate.
func clusterTLS(t testing.TB) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	must(t, err)
	cert, err := x509.ParseCertificate(der)
	must(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(cert)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, RootCAs: pool}
}
