package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/common/duplex"
)

func (f *fixture) upgrade() (*duplex.Stream, net.Conn) { return f.upgradeWith("") }

func (f *fixture) upgradeWith(key string) (*duplex.Stream, net.Conn) {
	conn := must(net.Dial("tcp", f.addr))
	f.t.Cleanup(func() { conn.Close() })
	transport := &http.Transport{TLSClientConfig: f.trust, DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	url := "http://" + f.addr
	if f.trust != nil {
		url = "https://" + f.addr
	}
	do := func(r *http.Request) (*http.Response, error) {
		r.Header.Set("Authorization", "Bearer "+key)
		return transport.RoundTrip(r)
	}
	return must(duplex.Open(f.t.Context(), do, url+ledgerv1connect.StreamExchangeProcedure)), conn
}

func frameOf(ops ...*v1.Op) []byte {
	return append(make([]byte, duplex.HeaderBytes), must((&v1.ExchangeRequest{Ops: ops}).MarshalVT())...)
}

func endOf(s *duplex.Stream) error {
	for {
		if _, err := s.Receive(); err != nil {
			return err
		}
	}
}

func TestUpgradedStreamThatHangsUpAbandonsItsCalls(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s, conn := f.upgrade()
	if err := s.Send(frameOf(series(1, 100, read)...)); err != nil {
		t.Fatal(err)
	}
	f.awaitHeld(100)
	_ = conn.(*net.TCPConn).CloseWrite()
	f.awaitHeld(0)
}

func TestUpgradedStreamLearnsWhyItEnds(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s, _ := f.upgrade()
	_ = s.Send(append(frameOf(), 0xff))
	if err := endOf(s); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a malformed message ended it with %v", err)
	}

	s, _ = f.upgrade()
	_ = s.Send(frameOf(read(1)))
	f.awaitHeld(1)
	f.Close()
	if err := endOf(s); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a stopping node ended it with %v", err)
	}
}

func TestUpgradedStreamNeedsAKey(t *testing.T) {
	f := start(t, setup{answer: answerAll, secure: true})
	s, _ := f.upgrade()
	if err := endOf(s); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("ended with %v", err)
	}
}

func shortTransfers(l *limits) { l.transfer = 300 * time.Millisecond }

func TestAskingForAnUpgradeBuysAUnaryCallNoTime(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: shortTransfers})
	conn := must(net.Dial("tcp", f.addr))
	defer conn.Close()
	must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: 100\r\n\r\n{", getTask, f.addr, duplex.Protocol))
	if got := readToClose(t, conn); strings.Contains(got, "200 OK") {
		t.Fatalf("got %q", got)
	}
}

func TestUpgradedStreamThatTricklesIsCutOff(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: shortTransfers})
	s, conn := f.upgrade()
	must(conn.Write([]byte{0, 0, 0, 0, 100, 1}))
	if err := endOf(s); !strings.Contains(err.Error(), "took longer") {
		t.Errorf("ended with %v", err)
	}
}

func TestUpgradedStreamThatStopsReadingIsEnded(t *testing.T) {
	f := start(t, setup{answer: bigResult(mib), limits: shortTransfers})
	s, _ := f.upgrade()
	if err := s.Send(frameOf(series(1, 40, read)...)); err != nil {
		t.Fatal(err)
	}
	f.awaitConnections(0, 0)
}

func TestUpgradedStreamRunsNothingOnceItsKeyIsRevoked(t *testing.T) {
	f := start(t, setup{secure: true, answer: answerAll})
	secret := apikey.New()
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Role: v1.Role_ROLE_READER}))
	s, _ := f.upgradeWith(secret)
	_ = s.Send(frameOf(read(1)))
	f.eventually("it is served", func() bool { return f.fake.submits.Load() == 1 })
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Role: v1.Role_ROLE_READER, Revoked: true}))
	_ = s.Send(frameOf(read(2))) // The stream may have ended already.
	if err := endOf(s); connect.CodeOf(err) != connect.CodeUnauthenticated || f.fake.submits.Load() != 1 {
		t.Errorf("ended with %v after %d submits", err, f.fake.submits.Load())
	}
}

// askForUpgrade sends the request and a message with flags, which ends the stream. It returns all that comes back.
func (f *fixture) askForUpgrade(conn net.Conn, version string) string {
	must(fmt.Fprintf(conn, "POST %s HTTP/%s\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Type: %s\r\n\r\n\x01\x00\x00\x00\x00",
		ledgerv1connect.StreamExchangeProcedure, version, f.firstKey, duplex.Protocol, duplex.ContentType))
	return string(must(io.ReadAll(conn)))
}

func TestAnUpgradeIsIgnoredInHTTP10(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	conn := must(net.Dial("tcp", f.addr))
	defer conn.Close()
	if answer := f.askForUpgrade(conn, "1.0"); !strings.HasPrefix(answer, "HTTP/1.0 ") || strings.Contains(answer, " 101 ") {
		t.Errorf("answered %q", answer)
	}
}

// cutConn makes an error of the end of TCP, which Go's TLS would otherwise take for a close_notify.
type cutConn struct{ net.Conn }

func (c cutConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		err = errors.New("the connection ended without close_notify")
	}
	return n, err
}

func TestAnUpgradedStreamEndsWithCloseNotify(t *testing.T) {
	f := start(t, setup{answer: answerAll, secure: true})
	trust := f.trust.Clone()
	trust.ServerName, trust.NextProtos = "127.0.0.1", nil
	conn := tls.Client(cutConn{must(net.Dial("tcp", f.addr))}, trust)
	defer conn.Close()
	if answer := f.askForUpgrade(conn, "1.1"); !strings.Contains(answer, "a message has flags") {
		t.Errorf("answered %q", answer)
	}
}
