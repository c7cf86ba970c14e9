package frontend

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/apikey"
	"intentledger/internal/common/duplex"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/wire"
)

func nextMessage(t *testing.T, s *duplex.Stream) *v1.ExchangeResponse {
	t.Helper()
	message := &v1.ExchangeResponse{}
	data, err := s.Receive()
	if err == nil {
		err = message.UnmarshalVT(data)
	}
	if err != nil {
		t.Fatal(err)
	}
	return message
}

// echoReceipt answers a commit with its receipt.
func echoReceipt(c *wire.Command) *wire.Reply {
	return &wire.Reply{Result: &v1.Result{Response: &v1.Result_Begin{Begin: &v1.BeginResponse{Result: c.GetOp().GetCommit().GetReceipt()}}}}
}

func TestUpgradedStreamCarriesMessagesOfEverySizeIntact(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secure), func(t *testing.T) {
			f := start(t, setup{answer: echoReceipt, secure: secure})
			s, _ := f.upgradeWith(f.firstKey)
			sizes := []int{0, 1, 100, kib, 15 * kib, 17 * kib, 33 * kib, 70 * kib, mib}
			ops := series(0, 200, func(id uint64) *v1.Op {
				op := commit(id, sizes[int(id)%len(sizes)])
				must(rand.NewChaCha8([32]byte{byte(id)}).Read(op.GetCommit().Receipt))
				return op
			})
			for _, op := range ops { // Nothing is read meanwhile, so the node finds its socket full.
				if err := s.Send(frameOf(op)); err != nil {
					t.Fatal(err)
				}
			}
			for left := len(ops); left > 0; {
				for _, r := range nextMessage(t, s).Results {
					if ops[r.Id] == nil || r.GetBegin() == nil || !bytes.Equal(r.GetBegin().Result, ops[r.Id].GetCommit().Receipt) {
						t.Fatalf("result %d is repeated, or differs: %v", r.Id, r.GetError())
					}
					ops[r.Id] = nil
					left--
				}
			}
		})
	}
}

func TestUpgradedStreamReadsFramesHoweverTheyAreCut(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	frames := slices.Concat(duplex.Seal(frameOf(read(1))), duplex.Seal(frameOf()), duplex.Seal(frameOf(read(2), read(3))))
	for cut := range len(frames) {
		conn := must(net.Dial("tcp", f.addr))
		// The first part comes with the request, so net/http has read it.
		must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Type: %s\r\n\r\n%s",
			ledgerv1connect.StreamExchangeProcedure, duplex.Protocol, duplex.ContentType, frames[:cut]))
		must(conn.Read(make([]byte, 1)))
		must(conn.Write(frames[cut:]))
		f.awaitHeld(3)
		conn.Close()
		f.awaitHeld(0)
	}
}

func TestUpgradedStreamEndsAtEachLimit(t *testing.T) {
	header := func(flags byte, size int) []byte {
		return []byte{flags, byte(size >> 24), byte(size >> 16), byte(size >> 8), byte(size)}
	}
	for name, c := range map[string]struct {
		lower  func(*limits)
		input  []byte
		code   connect.Code
		naming string
	}{
		"size":       {nil, header(0, maxMessageBytes+1), connect.CodeResourceExhausted, "larger than"},
		"flags":      {nil, header(1, 0), connect.CodeInvalidArgument, "compressed"},
		"operations": {nil, duplex.Seal(frameOf(series(1, maxBatchOps+1, read)...)), connect.CodeInvalidArgument, "in one message"},
		"parts":      {nil, duplex.Seal(frameOf(series(0, maxMessageParts+1, func(uint64) *v1.Op { return &v1.Op{} })...)), connect.CodeInvalidArgument, "nested"},
		"arriving":   {func(l *limits) { l.arrivingBytes = 0 }, append(header(0, mib), make([]byte, 17*kib)...), connect.CodeResourceExhausted, "arriving"},
		"refusals":   {func(l *limits) { l.stream[budget.Plain] = 0 }, duplex.Seal(frameOf(&v1.Op{})), connect.CodeResourceExhausted, "refusals"},
		"streams":    {func(l *limits) { l.streams = 0 }, nil, connect.CodeResourceExhausted, "streams"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, setup{answer: answerAll, limits: c.lower})
			s, conn := f.upgrade()
			_, _ = conn.Write(c.input) // The stream may have ended already.
			if err := endOf(s); connect.CodeOf(err) != c.code || !strings.Contains(err.Error(), c.naming) || f.fake.submits.Load() != 0 {
				t.Errorf("ended with %v after %d submits", err, f.fake.submits.Load())
			}
		})
	}
}

func TestAPanicOverOneMessageEndsOnlyItsStream(t *testing.T) {
	f := start(t, setup{answer: answerAll, secure: true})
	doomed, _ := f.upgradeWith(f.firstKey)
	f.eventually("it is served", func() bool { return len(f.supervisor.shuffled()) == 1 })
	x := f.supervisor.shuffled()[0]
	x.mu.Lock()
	x.outstanding = nil               // Storing the first operation panics.
	x.room = x.streamRoom.Within(nil) // It takes no room that would then leak.
	x.mu.Unlock()
	_ = doomed.Send(frameOf(read(1)))
	if err := endOf(doomed); connect.CodeOf(err) != connect.CodeInternal {
		t.Errorf("ended with %v", err)
	}
	f.idleStreams(1)
}

func TestAnIdleUpgradedStreamEndsWhenItsKeyIsRevoked(t *testing.T) {
	f := start(t, setup{secure: true, answer: holdAll})
	secret := apikey.New()
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Role: v1.Role_ROLE_READER}))
	s, _ := f.upgradeWith(secret)
	_ = s.Send(frameOf(read(1)))
	f.awaitHeld(1)
	f.fake.directory.Store(directoryWith(secret, &v1.Key{Role: v1.Role_ROLE_READER, Revoked: true}))
	if err := endOf(s); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("ended with %v", err)
	}
	f.awaitHeld(0)
}

func TestUpgradedStreamShowsLifeAndHearsOfASilentMember(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s, _ := f.upgrade()
	_ = s.Send(frameOf(read(1)))
	for range 3 {
		if message := nextMessage(t, s); message.SizeVT() > 0 {
			t.Fatalf("got %v; want an empty message", message)
		}
	}
	f.fake.replaced <- "n2:7400"
	for !slices.Contains(nextMessage(t, s).Silent, "n2:7400") {
	}
}

func TestAnAnswerAnnouncesQuietOnlyIfJustPollsAreLeft(t *testing.T) {
	poll := &v1.Op{Id: 1, Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "p", WaitMs: 1000}}}
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		if c.GetOp().WaitMs() > 0 {
			return nil
		}
		return emptyTask()
	}})
	f.waitingStreams.Add(10_000)
	for _, c := range []struct {
		left  *v1.Op
		quiet time.Duration
	}{{poll, longestQuiet}, {claim(1, 1000), 0}} {
		s, _ := f.upgrade()
		sentAt := time.Now()
		_ = s.Send(append(frameOf(), wire.Encode(&v1.ExchangeRequest{Ops: []*v1.Op{c.left, read(2)}, AllowsQuiet: true})...))
		message := nextMessage(t, s)
		for len(message.Results) == 0 {
			message = nextMessage(t, s)
		}
		late := time.Since(sentAt) >= keepAliveEvery // Then any operation counts as a long wait.
		if quiet := time.Duration(message.QuietMs) * time.Millisecond; quiet != c.quiet && (!late || quiet == 0) {
			t.Errorf("with %v left, it went quiet for %v", c.left, quiet)
		}
	}
}

func TestAnswersAnnounceQuietBesideAnOperationThatHasLongWaited(t *testing.T) {
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		if c.GetOp().WaitMs() > 0 {
			return nil
		}
		return emptyTask()
	}})
	f.waitingStreams.Add(10_000)
	s, _ := f.upgrade()
	_ = s.Send(append(frameOf(), wire.Encode(&v1.ExchangeRequest{Ops: []*v1.Op{claim(1, 1000)}, AllowsQuiet: true})...))
	for nextMessage(t, s).QuietMs == 0 {
	}
	_ = s.Send(frameOf(read(2)))
	message := nextMessage(t, s)
	for len(message.Results) == 0 {
		message = nextMessage(t, s)
	}
	if message.QuietMs == 0 {
		t.Error("the answer will be followed by a keep-alive")
	}
}

// The fixture checks that the quotas and connections end at zero, wherever the streams were cut.
func TestUpgradedStreamsCutAtRandomLeakNothing(t *testing.T) {
	big := bigResult(8 * kib)
	f := start(t, setup{secure: true, answer: func(c *wire.Command) *wire.Reply {
		if c.GetOp().WaitMs() > 0 {
			return nil
		}
		return big(c)
	}})
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for range 10 {
				s, conn := f.upgradeWith(f.firstKey)
				for round := range rand.Uint64N(20) {
					_ = s.Send(frameOf(series(1000*round, 1+rand.Uint64N(500), func(id uint64) *v1.Op { return claim(id, rand.Uint32N(2)) })...))
					if rand.IntN(2) == 0 {
						_, _ = s.Receive()
					}
				}
				conn.Close()
			}
		})
	}
	clients.Wait()
	f.eventually("every stream has ended", func() bool { return f.streams.Used(budget.Plain) == 0 })
	f.awaitHeld(0)
}

// muted sends a TLS client's hello, and then nothing more.
type muted struct {
	net.Conn
	answered chan struct{}
}

func (m muted) Read(b []byte) (int, error) {
	_, _ = m.Conn.Read(b[:1])
	close(m.answered)
	return 0, net.ErrClosed
}

func TestClientsThatStopHalfwayThroughAHandshakeHoldNoTurn(t *testing.T) {
	f := start(t, setup{secure: true, answer: answerAll})
	config := f.trust.Clone()
	config.ServerName = "127.0.0.1"
	var stalled []net.Conn
	for range 5 {
		half := must(net.Dial("tcp", f.addr))
		must(half.Write([]byte{22, 3, 1, 1, 0, 1}))
		m := muted{must(net.Dial("tcp", f.addr)), make(chan struct{})}
		_ = tls.Client(m, config).Handshake()
		<-m.answered
		stalled = append(stalled, half, m.Conn)
	}
	f.awaitConnections(10, 0) // None has timed out, so none waited for that.
	f.idleStreams(1)
	f.awaitConnections(11, 1)
	for _, conn := range stalled {
		conn.Close()
	}
}

func TestAHandshakeWaitsForItsTurn(t *testing.T) {
	f := start(t, setup{secure: true, answer: answerAll})
	f.connections.handshakes.take()
	shaken := make(chan *tls.Conn)
	go func() { shaken <- must(tls.Dial("tcp", f.addr, f.trust)) }()
	select {
	case <-shaken:
		t.Fatal("it went ahead during another's turn")
	case <-time.After(100 * time.Millisecond):
	}
	f.connections.handshakes.pass(time.Now())
	conn := <-shaken
	defer conn.Close()
	if exchange := conn.ConnectionState().CurveID; exchange != tls.X25519MLKEM768 {
		t.Errorf("the key exchange is %v", exchange)
	}
}
