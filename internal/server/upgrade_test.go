package server

import (
	"context"
	"net"
	"net/http"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/duplex"
)

func (f *fixture) upgrade() (*duplex.Stream, net.Conn) {
	conn := must(net.Dial("tcp", f.addr))
	f.t.Cleanup(func() { conn.Close() })
	transport := &http.Transport{TLSClientConfig: f.trust, DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	url := "http://" + f.addr
	if f.trust != nil {
		url = "https://" + f.addr
	}
	return must(duplex.Open(f.t.Context(), transport.RoundTrip, url+ledgerv1connect.StreamExchangeProcedure, func() {})), conn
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
