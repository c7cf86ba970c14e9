package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/apiclient"
)

// The first listing is slow, so it cannot tell on which side of the command's start the hold began.
func TestOnlyAHoldThatIsOlderThanTheCommandMayBeReleased(t *testing.T) {
	for heldAfter, want := range map[time.Duration]bool{-200 * time.Millisecond: true, time.Millisecond: false} {
		began, delay := time.Now().Add(-time.Second), 300*time.Millisecond
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			ageMs := uint64(time.Since(began.Add(heldAfter)).Milliseconds())
			time.Sleep(delay)
			delay = 0
			w.Header().Set("Content-Type", "application/proto")
			_, _ = w.Write(wire.Encode(&v1.ReleaseHoldResponse{Partitions: []uint32{1}, YoungestHoldMs: &ageMs}))
		}))
		defer node.Close()
		client, err := apiclient.New(node.URL, apiclient.Credentials{})
		if err != nil {
			t.Fatal(err)
		}
		if _, allOlder, err := (holdLister{client: client, began: began}).list(t.Context()); err != nil || allOlder != want {
			t.Errorf("a hold from %v after the command's start counts as older: %v, %v", heldAfter, allOlder, err)
		}
	}
}
