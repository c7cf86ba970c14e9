package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A tripwire stands between the gateways and the mocks, so that a gateway can be killed while a call of its own is out.
// Gateway i uses the URL below /i.
type tripwire struct {
	url   string
	mocks http.Handler
	armed atomic.Pointer[trap]
}

type trap struct {
	path string
	acts bool // The call reaches the mock before its gateway dies. Otherwise it never does.

	gateway      int
	order        string
	sprung, done chan struct{}
}

func newTripwire(t *testing.T, mocks string) *tripwire {
	target, err := url.Parse(mocks)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) } // Its gateway has died.
	wire := &tripwire{mocks: proxy}
	server := httptest.NewServer(wire)
	t.Cleanup(server.Close)
	wire.url = server.URL
	return wire
}

func (wire *tripwire) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	gateway, path, _ := strings.Cut(r.URL.Path[1:], "/")
	body, _ := io.ReadAll(r.Body)
	r.URL.Path, r.Body = "/"+path, io.NopCloser(bytes.NewReader(body))
	t := wire.armed.Load()
	if t == nil || r.Method != http.MethodPost || r.URL.Path != t.path || !wire.armed.CompareAndSwap(t, nil) {
		wire.mocks.ServeHTTP(w, r)
		return
	}
	if t.acts {
		wire.mocks.ServeHTTP(httptest.NewRecorder(), r)
	}
	var call entry
	_ = json.Unmarshal(body, &call) // With no order, the test fails.
	t.gateway, _ = strconv.Atoi(gateway)
	t.order = call.Order
	close(t.sprung)
	<-t.done
	w.WriteHeader(http.StatusBadGateway)
}

// during holds the next call of a path while kill runs, and returns that call's order.
func (wire *tripwire) during(t *testing.T, path string, acts bool, kill func(gateway int)) string {
	set := &trap{path: path, acts: acts, sprung: make(chan struct{}), done: make(chan struct{})}
	defer close(set.done)
	wire.armed.Store(set)
	select {
	case <-set.sprung:
		kill(set.gateway)
	case <-time.After(time.Minute):
		t.Errorf("no call of %s came for a minute", path)
	}
	return set.order
}
