package sendonce_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"intentledger/client/sendonce"
)

// lossyServer acts on the first request for /charge and loses its reply. It throttles any later one.
func lossyServer(t *testing.T, http2 bool) (*httptest.Server, *atomic.Int32) {
	sends := new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch {
		case r.URL.Path == "/moved":
			http.Redirect(w, r, "/charge", http.StatusTemporaryRedirect)
		case r.URL.Path != "/charge":
		case sends.Add(1) == 1:
			panic(http.ErrAbortHandler)
		default:
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	server.EnableHTTP2 = http2
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, sends
}

func send(t *testing.T, transport http.RoundTripper, method, url, body string) error {
	req, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	req.Header.Set("Idempotency-Key", "token")
	res, err := (&http.Client{Transport: transport}).Do(req)
	if err != nil {
		return err
	}
	return res.Body.Close()
}

func settingsOf(server *httptest.Server) *http.Transport {
	return server.Client().Transport.(*http.Transport)
}

func TestALostReplyIsNotSentAgain(t *testing.T) {
	for _, c := range []struct {
		name, method, body string
		http2, plain       bool
		sends              int32
	}{
		{"net/http itself, to show that the server provokes a resend", "POST", "cents=5", false, true, 2},
		{"a keyed POST", "POST", "cents=5", false, false, 1},
		{"a keyed POST with no body", "POST", "", false, false, 1},
		{"a GET", "GET", "", false, false, 1},
		{"a POST, at a server that offers HTTP/2", "POST", "cents=5", true, false, 1},
		{"no body, at a server that offers HTTP/2", "POST", "", true, false, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			server, sends := lossyServer(t, c.http2)
			var transport http.RoundTripper = sendonce.NewTransport(settingsOf(server))
			if c.plain {
				transport = settingsOf(server)
			}
			if err := send(t, transport, c.method, server.URL+"/warm", c.body); err != nil {
				t.Fatal(err)
			}
			err := send(t, transport, c.method, server.URL+"/charge", c.body)
			if sends.Load() != c.sends || (err == nil) != c.plain || errors.Is(err, sendonce.ErrNotSent) {
				t.Errorf("%d sends and the error %v; want %d, and an error that leaves a doubt", sends.Load(), err, c.sends)
			}
		})
	}
}

func TestNoConnectionIsSharedAtAServerThatOffersHTTP2(t *testing.T) {
	server, _ := lossyServer(t, true)
	res, err := (&http.Client{Transport: sendonce.NewTransport(settingsOf(server))}).Post(server.URL, "text/plain", strings.NewReader("mail"))
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	if res.ProtoMajor != 1 {
		t.Errorf("the request went over %s", res.Proto)
	}
}

func TestARedirectIsNotFollowed(t *testing.T) {
	server, sends := lossyServer(t, false)
	err := send(t, sendonce.NewTransport(settingsOf(server)), "POST", server.URL+"/moved", "cents=5")
	if !errors.Is(err, sendonce.ErrRedirected) || errors.Is(err, sendonce.ErrNotSent) || sends.Load() != 0 {
		t.Errorf("got %v, and %d sends to the new address", err, sends.Load())
	}
}

func TestARefusedConnectionIsNotSent(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	for _, body := range []string{"", "cents=5"} {
		if err := send(t, sendonce.NewTransport(nil), "POST", server.URL, body); !errors.Is(err, sendonce.ErrNotSent) {
			t.Errorf("with the body %q: got %v", body, err)
		}
	}
}
