package api

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestReleaseHoldOutlastsAChangeOfLeader(t *testing.T) {
	s := newShell(t)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: clustertest.Start(t, 1).Addrs()[0]})
	var refused atomic.Bool
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/ReleaseHold") && !refused.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		node.ServeHTTP(w, r)
	}))
	front.Config.Protocols = new(http.Protocols)
	front.Config.Protocols.SetHTTP1(true)
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	defer front.Close()
	s.want(0, "No partition is held", "release-hold --addr %s", front.Listener.Addr())
}
