package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
)

// fakeNode is ready until its first call. A nil answer is "unavailable".
func fakeNode(t *testing.T, answer func(calls int64) proto.Message) string {
	var calls atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page proto.Message
		if r.URL.Path != "/readyz" {
			page = answer(calls.Add(1))
		} else if calls.Load() == 0 {
			return
		}
		if page == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		body, _ := proto.Marshal(page)
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(body)
	}))
	t.Cleanup(node.Close)
	return strings.TrimPrefix(node.URL, "http://")
}

func TestSpendingGoesOnAtAnotherNode(t *testing.T) {
	dying := fakeNode(t, func(calls int64) proto.Message {
		if calls > 1 {
			return nil
		}
		return &v1.ListSpendingResponse{NextCursor: "more"}
	})
	well := fakeNode(t, func(int64) proto.Message { return &v1.ListSpendingResponse{} })
	if err := runSpending(t.Context(), []string{"--addr", dying + "," + well, "--from", "1h", "--timeout", "20s"}); err != nil {
		t.Error(err)
	}
}

func TestWatchLeavesANodeThatReachesOnlySomePartitions(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	cutOff := func(int64) proto.Message {
		time.Sleep(10 * time.Millisecond)
		return &v1.ReadFeedResponse{Cursor: "c", Unreached: []uint32{2}}
	}
	if err := runWatch(ctx, []string{"--addr", fakeNode(t, cutOff), "--timeout", "1s", "--once"}); err == nil || ctx.Err() != nil {
		t.Fatalf("--once ends with %v", err)
	}
	var moved atomic.Bool
	well := fakeNode(t, func(int64) proto.Message {
		moved.Store(true)
		stop()
		return &v1.ReadFeedResponse{Cursor: "c"}
	})
	if err := runWatch(ctx, []string{"--addr", fakeNode(t, cutOff) + "," + well, "--timeout", "1s"}); err != nil || !moved.Load() {
		t.Errorf("it ends with %v, and has moved: %v", err, moved.Load())
	}
}
