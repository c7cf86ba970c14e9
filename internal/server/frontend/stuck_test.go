package frontend

import (
	"net/http"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"intentledger/api/intentledger/v1/ledgerv1connect"
)

func TestOnlyClientsThatWaitForAStuckShardAreSentAway(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	waiting, idle := f.open(""), f.open("")
	waiting.send(read(1))
	unary := make(chan int)
	go func() {
		code, _ := f.post(t.Context(), ledgerv1connect.LedgerGetTaskProcedure, "", `{"task": "trip"}`)
		unary <- code
	}()
	f.awaitHeld(2)

	f.fake.stuck.Store(true)
	if err := waiting.end(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
	if code := <-unary; code != http.StatusServiceUnavailable {
		t.Errorf("the unary call got %d", code)
	}

	f.fake.stuck.Store(false)
	f.awaitHeld(0)
	idle.send(read(1))
	f.awaitHeld(1)
	f.fake.release()
	idle.results(1)
}

func TestASickNodeEndsItsStreamsAndServesThoseThatComeBack(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	stream := f.open("")
	stream.send(read(1))
	f.awaitHeld(1)
	f.fake.dismissals.Add(1)
	if err := stream.end(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}

	f.awaitHeld(0)
	again := f.open("")
	again.send(read(1))
	f.awaitHeld(1)
	f.fake.release()
	again.results(1)
}
