package backup

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

// A gate stands before an empty node, and stops a restore at a chosen request.
type gate struct {
	addr string
	node http.Handler

	mu      sync.Mutex
	closeAt func(*v1.RestoreTasksRequest) bool
	closed  chan struct{}
	opened  chan struct{} // Nil while the gate is open.
}

func newGatedSite(t *testing.T) (*site, *gate) {
	g := &gate{}
	server := httptest.NewUnstartedServer(g)
	g.addr = server.Listener.Addr().String()
	s := newSite(t, localcluster.Options{
		Nodes: 1, Empty: true, ExtraArgs: []string{"--advertise", g.addr},
		PeerAddr: func(_ int, real string) string { return real },
	})
	g.node = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.Nodes[0].Addr})
	server.Start()
	t.Cleanup(server.Close)
	return s, g
}

// openUntil lets requests pass until one matches. That one waits, and so do all after it. The channel says when.
func (g *gate) openUntil(match func(*v1.RestoreTasksRequest) bool) <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened != nil {
		close(g.opened)
	}
	g.closeAt, g.closed, g.opened = match, make(chan struct{}), nil
	return g.closed
}

func (g *gate) open() { g.openUntil(func(*v1.RestoreTasksRequest) bool { return false }) }

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	request := &v1.RestoreTasksRequest{}
	isLoad := strings.HasSuffix(r.URL.Path, "/RestoreTasks") && request.UnmarshalVT(body) == nil

	g.mu.Lock()
	if g.opened == nil && isLoad && g.closeAt(request) {
		g.opened = make(chan struct{})
		close(g.closed)
	}
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-r.Context().Done():
			return
		}
	}
	g.node.ServeHTTP(w, r)
}

// restoreThrough starts a restore that the gate stops at its first load.
func (s *site) restoreThrough(g *gate, dir string) *run {
	loading := g.openUntil(func(r *v1.RestoreTasksRequest) bool { return len(r.Entry) > 0 })
	restoring := s.start("restore", "--addr", g.addr, "--from", dir, "--partitions", "2", "--replicas", "1", "--timeout", "10m")
	s.await("the restore loads tasks", loading)
	return restoring
}

func (s *site) await(what string, signal <-chan struct{}) {
	s.t.Helper()
	until(s.t, what, func() bool {
		select {
		case <-signal:
			return true
		default:
			return false
		}
	})
}
