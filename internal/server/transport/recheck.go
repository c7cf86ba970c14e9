package transport

import (
	"crypto/tls"
	"time"
)

// recheckEvery is how long a connection can outlast the revocation of its peer's certificate.
const recheckEvery = time.Second

// keepChecking cuts a connection once its peer would no longer pass the handshake. Call end when the connection is over.
func (t *Transport) keepChecking(config *tls.Config, conn *tls.Conn, addr string, cut func()) (end func()) {
	if verify, state := config.VerifyConnection, conn.ConnectionState(); verify != nil {
		t.rechecks.Store(conn, func() {
			if err := verify(state); err != nil {
				t.warn("cut a peer's connection", addr, err)
				cut()
			}
		})
	}
	return func() { t.rechecks.Delete(conn) }
}

// recheck has one goroutine for all connections, of which a node among 300 may have 1,200.
func (t *Transport) recheck() {
	for {
		select {
		case <-t.closed.Done():
			return
		case <-time.After(recheckEvery):
		}
		for _, check := range t.rechecks.Range {
			check.(func())()
		}
	}
}
