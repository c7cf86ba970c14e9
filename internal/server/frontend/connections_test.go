package frontend

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"intentledger/api/intentledger/v1/ledgerv1connect"
)

func TestStrangersWhoWithholdTheirBodiesShutNobodyOut(t *testing.T) {
	const limit = 8
	for _, path := range []string{ledgerv1connect.LedgerGetTaskProcedure, "/grpc.health.v1.Health/Check"} {
		t.Run(path, func(t *testing.T) {
			f := start(t, setup{secure: true, answer: answerAll, limits: func(l *limits) { l.connections = limit }})
			for i := range int64(limit) {
				stranger := must(tls.Dial("tcp", f.addr, f.trust))
				defer stranger.Close()
				must(fmt.Fprintf(stranger, "POST %s HTTP/1.1\r\nHost: ledger\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n", path))
				f.eventually("the node waits for the stranger's body", func() bool { return goroutinesThatCall("net/http.(*body).readLocked(") > int(i) })
			}
			if code, text := f.post(t.Context(), ledgerv1connect.LedgerGetTaskProcedure, f.firstKey, `{"task":"t"}`); code != http.StatusOK {
				t.Errorf("a client with a key got %d %s", code, text)
			}
		})
	}
}

// renewOverHTTP2 has a connection of its own, which stays open until the test ends.
func (f *fixture) renewOverHTTP2() func() (status int) {
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &h2c}
	f.t.Cleanup(transport.CloseIdleConnections)
	return func() int {
		url := "http://" + f.addr + ledgerv1connect.LedgerRenewProcedure
		req := must(http.NewRequestWithContext(f.t.Context(), http.MethodPost, url, strings.NewReader(`{}`)))
		req.Header.Set("Content-Type", "application/json")
		res, err := transport.RoundTrip(req)
		if err != nil {
			return 0
		}
		defer res.Body.Close()
		_, _ = io.Copy(io.Discard, res.Body)
		return res.StatusCode
	}
}

func TestCallsOverHTTP2LeaveAConnectionForHealthChecks(t *testing.T) {
	const limit = 16
	f := start(t, setup{answer: holdAll, limits: func(l *limits) { l.connections = limit }})
	var renew func() int
	for i := range limit - 1 {
		renew = f.renewOverHTTP2()
		go renew()
		f.awaitHeld(i + 1)
	}
	go renew() // A connection that is busy already may carry more.
	f.awaitHeld(limit)

	var status atomic.Int64
	go func() { status.Store(int64(f.renewOverHTTP2()())) }()
	f.eventually("a call on the last connection is refused", func() bool { return status.Load() == http.StatusTooManyRequests })
	f.awaitBusy(limit - 1)
	if code := f.get("/healthz"); code != http.StatusOK {
		t.Errorf("the health check got %d", code)
	}
}
