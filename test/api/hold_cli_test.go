package api

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

// serveInFront returns the address of a server that speaks what a node does.
func serveInFront(t *testing.T, handle http.HandlerFunc) net.Addr {
	front := httptest.NewUnstartedServer(handle)
	front.Config.Protocols = new(http.Protocols)
	front.Config.Protocols.SetHTTP1(true)
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	t.Cleanup(front.Close)
	return front.Listener.Addr()
}

func TestReleaseHoldOutlastsAChangeOfLeader(t *testing.T) {
	s := newShell(t)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: clustertest.Start(t, 1).Addrs()[0]})
	var refused atomic.Bool
	front := serveInFront(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/ReleaseHold") && !refused.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		node.ServeHTTP(w, r)
	})
	s.want(0, "No partition is held", "release-hold --addr %s", front)
}

// isRelease tells a release from a listing, whose request is empty.
func isRelease(r *http.Request) bool {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return len(body) > 0
}

func TestReleaseHoldLeavesAHoldThatBeganWhileItRetried(t *testing.T) {
	s := newShell(t)
	c := clustertest.Start(t, 1)
	n := c.Nodes[0]
	n.Argv = append(n.Argv, "--restored")
	holdAgain := func() {
		if err := errors.Join(n.Kill(), n.Start(), c.WaitServing(t.Context())); err != nil {
			t.Error(err)
		}
	}
	holdAgain()
	s.want(1, "are held", "release-hold --addr %s", n.Addr)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.Addr})
	var calls atomic.Int32
	front := serveInFront(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/ReleaseHold") && isRelease(r) && calls.Add(1) == 1 {
			holdAgain()
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		node.ServeHTTP(w, r)
	})
	s.want(1, "held again meanwhile", "release-hold --addr %s --accept-data-loss --timeout 2m", front)
	s.want(0, "Released the hold", "release-hold --addr %s --accept-data-loss", n.Addr)
}

func TestReleaseHoldLeavesAHoldThatBeganWhileItListed(t *testing.T) {
	s := newShell(t)
	c := clustertest.Start(t, 1)
	n := c.Nodes[0]
	n.Argv = append(n.Argv, "--restored")
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.Addr})
	var calls atomic.Int32
	front := serveInFront(t, func(w http.ResponseWriter, r *http.Request) {
		if isRelease(r) {
			time.Sleep(10 * time.Second) // The hold is then older than the command was when it sent this.
		}
		if strings.HasSuffix(r.URL.Path, "/ReleaseHold") && calls.Add(1) == 1 {
			if err := errors.Join(n.Kill(), n.Start(), c.WaitServing(t.Context())); err != nil {
				t.Error(err)
			}
		}
		node.ServeHTTP(w, r)
	})
	s.want(1, "while the release waited", "release-hold --addr %s --accept-data-loss --timeout 2m", front)
	s.want(0, "Released the hold", "release-hold --addr %s --accept-data-loss", n.Addr)
}
