package apiclient

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAReadyNodeIsPreferredToOneThatOnlyAnswers(t *testing.T) {
	node := func(ready int) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				w.WriteHeader(ready)
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer silent.Close()
	stuck, ready := node(http.StatusServiceUnavailable), node(http.StatusOK)
	for want, nodes := range map[*httptest.Server][]*httptest.Server{ready: {silent, stuck, ready}, stuck: {silent, stuck, silent}} {
		var addrs []string
		for _, n := range nodes {
			addrs = append(addrs, n.Listener.Addr().String())
		}
		client, err := NewOfAny(t.Context(), addrs, Credentials{})
		if err != nil {
			t.Fatal(err)
		}
		if client.Close(); client.url != want.URL {
			t.Errorf("of %v it chose %s, not %s", addrs, client.url, want.URL)
		}
	}
}
