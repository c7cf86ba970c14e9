package transport

import (
	"crypto/tls"
	"time"
)

// recheckEvery is how long a connection can outlast the revocation of its peer's certificate.
const recheckEvery = time.Second

// A recheck says whether a peer whose handshake has passed would still pass. It is nil if that cannot change.
type recheck func() error

func recheckOf(config *tls.Config, conn *tls.Conn) recheck {
	if config.VerifyConnection == nil {
		return nil
	}
	state := conn.ConnectionState()
	return func() error { return config.VerifyConnection(state) }
}

// keepChecking cuts a connection once its peer would not pass. It returns when the connection has ended.
func (t *Transport) keepChecking(check recheck, addr string, ended <-chan struct{}, cut func()) {
	for check != nil {
		select {
		case <-ended:
			return
		case <-time.After(recheckEvery):
		}
		if err := check(); err != nil {
			t.warn("cut a peer's connection", addr, err)
			cut()
			return
		}
	}
}
