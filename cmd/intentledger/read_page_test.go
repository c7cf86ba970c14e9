package main

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestAShedPageIsAskedForAgain(t *testing.T) {
	var asked atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) <= 3 {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = w.Write([]byte(`{"code": "unavailable", "message": "too many large results are on their way through this node"}`))
			return
		}
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(wire.Encode(&v1.GetHistoryResponse{Events: []*v1.Event{{Text: "begun"}}}))
	}))
	defer node.Close()
	if err := runTaskHistory(t.Context(), []string{"trip", "--addr", node.URL}); err != nil {
		t.Error(err)
	}
}
