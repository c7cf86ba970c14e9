package frontend

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/wire"
)

func TestBadOperationFailsAloneAndAMessageIsOneSubmit(t *testing.T) {
	f := start(t, setup{answer: answerAll})
	s := f.open("")
	s.send(read(1), &v1.Op{Id: 2}, &v1.Op{Id: 3, Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{}}}, read(4))
	got := s.results(4)
	for id, want := range map[uint64]connect.Code{1: 0, 2: connect.CodeInvalidArgument, 3: connect.CodeInvalidArgument, 4: 0} {
		if codeOf(got[id]) != want {
			t.Errorf("id %d: %v, want code %d", id, got[id], want)
		}
	}
	if n := f.fake.submits.Load(); n != 1 {
		t.Errorf("%d submits for one message", n)
	}
}

func TestIDIsBusyOnlyUntilItsResult(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s := f.open("")
	for range 2 {
		s.send(read(7), read(7))
		if r := s.results(1)[7]; codeOf(r) != connect.CodeInvalidArgument || !strings.HasPrefix(r.GetError().Message, "id") {
			t.Fatalf("the second use of an id got %v", r)
		}
		f.awaitHeld(1)
		f.fake.release()
		if r := s.results(1)[7]; r.GetGetTask() == nil {
			t.Fatalf("the first use of the id got %v", r)
		}
	}
}

func TestStreamShowsLifeWhileOperationsAreOutstanding(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s := f.open("")
	for id := range uint64(2) { // The second round begins with the tick stopped.
		s.send(read(id))
		for range 3 {
			var message v1.ExchangeResponse
			if err := s.RecvMsg(&message); err != nil || len(message.Results) > 0 {
				t.Fatalf("got %v, %v; want an empty message", &message, err)
			}
		}
		f.awaitHeld(1)
		f.fake.release()
		s.results(1)
		time.Sleep(3 * keepAliveEvery)
	}
}

func TestOnlyACrowdedNodeGoesQuietAndOnlyIfItIsAllowed(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	old, current := f.open(""), f.open("")
	old.send(read(1))
	if err := current.SendMsg(&v1.ExchangeRequest{Ops: []*v1.Op{read(1)}, AllowsQuiet: true}); err != nil {
		t.Fatal(err)
	}
	nextQuiet := func(s interface{ RecvMsg(any) error }) time.Duration {
		var message v1.ExchangeResponse
		if err := s.RecvMsg(&message); err != nil {
			t.Fatal(err)
		}
		return time.Duration(message.QuietMs) * time.Millisecond
	}
	for range 3 {
		if quiet := nextQuiet(current) + nextQuiet(old); quiet > 0 {
			t.Fatalf("a node with two waiting streams goes quiet for %v", quiet)
		}
	}
	const crowd = 10_000
	f.waitingStreams.Add(crowd)
	f.eventually("the node goes quiet", func() bool {
		if nextQuiet(old) > 0 {
			t.Fatal("it went quiet on a client that did not allow it")
		}
		return nextQuiet(current) == longestQuiet
	})
	f.fake.release()
	f.eventually("the streams no longer count as waiting", func() bool { return f.waitingStreams.Load() == crowd })
}

func TestAFewStreamsAtEachOfManyNodesAreACrowd(t *testing.T) {
	for _, c := range []struct {
		nodes, streams int
		crowd          bool
	}{{1, 200, false}, {3, 200, false}, {3, 201, true}, {30, 5, false}, {30, 60, true}, {300, 1, false}, {300, 7, true}} {
		host := &fakeHost{}
		host.directory.Store(&wire.Directory{Members: make([]*v1.Member, c.nodes)})
		if crowd := (&Server{host: host}).crowdOf(c.streams) > fewWaitingStreams; crowd != c.crowd {
			t.Errorf("%d streams at one of %d nodes: a crowd is %v", c.streams, c.nodes, crowd)
		}
	}
}

func TestANewOperationEndsTheQuietTime(t *testing.T) {
	x := &exchange{Server: &Server{host: &fakeHost{}}, allowsQuiet: true, outstanding: map[uint64]*pending{1: {}}, prompt: 1, askedAt: -time.Hour}
	x.waitingStreams.Store(10_000)
	if x.planKeepAlive() == 0 {
		t.Fatal("a crowded node did not go quiet")
	}
	before := time.Now()
	x.prompt++
	x.endQuiet()
	if time.Duration(x.keepAliveAt.Load()) > uptime()+keepAliveEvery {
		t.Fatal("the next keep-alive was left late")
	}
	if x.planKeepAlive() > 0 && time.Since(before) < keepAliveEvery {
		t.Fatal("it went quiet again at once")
	}
}

func TestAbandonEndsOnlyTheNamedOperation(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s := f.open("")
	if err := s.SendMsg(&v1.ExchangeRequest{Ops: series(1, 2, read), Abandon: []uint64{2, 2, 99}}); err != nil {
		t.Fatal(err)
	}
	if r := s.results(1)[2]; codeOf(r) != connect.CodeCanceled {
		t.Fatalf("got %v", r)
	}
	f.awaitHeld(1)
}

func TestHalfClosedStreamStillGetsItsResults(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s := f.open("")
	s.send(series(1, 5, read)...)
	if err := s.CloseSend(); err != nil {
		t.Fatal(err)
	}
	f.awaitHeld(5)
	f.fake.release()
	s.results(5)
	if err := s.end(); !errors.Is(err, io.EOF) {
		t.Fatalf("ended with %v", err)
	}
}

func TestStreamThatGoesAwayAbandonsItsCalls(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s := f.open("")
	s.send(series(1, 100, read)...)
	f.awaitHeld(100)
	s.cancel()
	f.awaitHeld(0)
}

func TestCloseEndsStreamsAsUnavailable(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s := f.open("")
	s.send(read(1))
	f.awaitHeld(1)
	f.Close()
	if err := s.end(); status.Code(err) != codes.Unavailable {
		t.Fatalf("ended with %v", err)
	}
}

func bigResult(bytes int) func(*wire.Command) *wire.Reply {
	payload := make([]byte, bytes)
	return func(*wire.Command) *wire.Reply {
		return &wire.Reply{Result: &v1.Result{Response: &v1.Result_Begin{Begin: &v1.BeginResponse{Result: payload}}}}
	}
}

// The client accepts at most 4 MiB in a message, as gRPC clients do by default.
func TestResultsAreSplitAcrossMessages(t *testing.T) {
	s := start(t, setup{answer: bigResult(300 * kib)}).open("")
	s.send(series(1, 60, read)...)
	for id, r := range s.results(60) {
		if len(r.GetBegin().GetResult()) != 300*kib {
			t.Fatalf("id %d: %v", id, r.GetError())
		}
	}
}

// The fixture checks that the quotas end at zero, wherever the streams were cut.
func TestStreamsCutAtRandomLeakNothing(t *testing.T) {
	big := bigResult(8 * kib)
	f := start(t, setup{
		limits: func(l *limits) { l.node[budget.Plain], l.node[budget.Unread] = roomFor(2000), mib },
		answer: func(c *wire.Command) *wire.Reply {
			if c.GetOp().WaitMs() > 0 {
				return nil
			}
			return big(c)
		},
	})
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for range 10 {
				s := f.open("")
				for round := range rand.Uint64N(20) {
					ops := series(100*round, 50, func(id uint64) *v1.Op { return claim(id, rand.Uint32N(2)) })
					if s.SendMsg(&v1.ExchangeRequest{Ops: ops, Abandon: []uint64{rand.Uint64N(2000)}}) != nil {
						break
					}
					if rand.IntN(2) == 0 && s.RecvMsg(new(v1.ExchangeResponse)) != nil {
						break
					}
				}
				s.cancel()
			}
		})
	}
	clients.Wait()
	f.eventually("every stream has ended", func() bool { return f.streams.Used(budget.Plain) == 0 })
	f.awaitHeld(0)
}
