package client_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/common/duplex"
)

func TestOnlyConnectSaysThatItsHandshakeCanWait(t *testing.T) {
	t.Parallel()
	for _, connects := range []bool{true, false} {
		unhurried := make(chan bool, 1000)
		door := httptest.NewUnstartedServer(nil)
		door.Config.ErrorLog = log.New(io.Discard, "", 0)
		door.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			unhurried <- slices.Contains(hello.SupportedProtos, duplex.Unhurried)
			return nil, errors.Join(errors.New("dial again"), hello.Conn.Close())
		}}
		door.StartTLS()
		t.Cleanup(door.Close)
		began := time.Now()
		c := connectTo(t, client.Options{Addrs: []string{door.Listener.Addr().String()}, TLS: door.Client().Transport.(*http.Transport).TLSClientConfig})
		time.Sleep(time.Millisecond) // A dial that began with the client would be under way by now.
		inTime := time.Since(began) < 50*time.Millisecond
		if connects {
			go func() { _ = c.Connect(t.Context()) }()
		} else {
			go func() { _, _ = c.GetTask(t.Context(), "trip") }()
		}
		said := <-unhurried
		for i := 0; i < 4 && (!inTime || time.Since(began) >= 100*time.Millisecond); i++ { // On a busy machine the first dials may precede the call.
			said = <-unhurried || said
		}
		c.Close()
		equal(t, "a hello that can wait", said, connects)
	}
}
