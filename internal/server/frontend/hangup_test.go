package frontend

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// A proxy passes on the end of one direction like this. So does a TLS client that closes, until its socket is closed too.
func TestACallerThatStopsSendingIsNeverAnsweredCanceled(t *testing.T) {
	const body = `{"task":"t","step":"s","attemptId":"a","leaseMs":1000}`
	for name, s := range map[string]setup{"waiting": {answer: holdAll}, "answered at once": {answer: answerAll}} {
		t.Run(name, func(t *testing.T) {
			f := start(t, s)
			for range 300 {
				conn := must(net.Dial("tcp", f.addr)).(*net.TCPConn)
				must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
					ledgerv1connect.LedgerBeginProcedure, f.addr, len(body), body))
				must(0, conn.CloseWrite())
				res, err := http.ReadResponse(bufio.NewReader(conn), nil)
				must(0, err)
				text := must(io.ReadAll(res.Body))
				res.Body.Close()
				conn.Close()
				if res.StatusCode != http.StatusOK && res.StatusCode != http.StatusServiceUnavailable {
					t.Fatalf("%d %s", res.StatusCode, text)
				}
			}
		})
	}
}
