package host_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

func TestAStuckLoopTurnsOperationsAwayUntilItMovesAgain(t *testing.T) {
	c := newCluster(t, 3)
	c.begin(0, "trip")
	h, read := c.hosts[0], func() *wire.Command {
		return wire.ForOp("", &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: "trip"}}})
	}
	// Done runs on the loop, so this holds it as a read of a hung disk would.
	entered, hang := make(chan struct{}), make(chan struct{})
	free := sync.OnceFunc(func() { close(hang) })
	defer free()
	h.Submit(&node.Call{Command: read(), Done: func(*wire.Reply) { close(entered); <-hang }})
	<-entered
	waiting := &node.Call{Command: read(), Done: func(*wire.Reply) {}}
	h.Submit(waiting)

	c.until("the call is held up", func() bool { return h.Stuck() && h.HeldUp(waiting) })
	if got := c.call(0, read()).Result.GetError(); got.GetCode() != uint32(connect.CodeUnavailable) {
		t.Errorf("a new call got %v", got)
	}
	describe := &node.Call{Command: wire.ForReview("", &wire.Review{Kind: &wire.Review_Describe{Describe: &v1.DescribeTaskRequest{Task: "trip"}}})}
	var turnedAway atomic.Bool
	describe.Done = func(r *wire.Reply) {
		turnedAway.Store(r.Result.GetError().GetCode() == uint32(connect.CodeUnavailable))
	}
	h.Submit(describe)
	c.until("an operator's read is turned away", turnedAway.Load)
	free()
	c.until("it serves again", func() bool { return !h.Stuck() && c.call(0, read()).Result.GetError() == nil })
}
