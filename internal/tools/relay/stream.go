package relay

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/common/duplex"
	"intentledger/internal/server/frontend"
)

// These are a node's limits and promises; see docs/api.md.
const (
	maxMessageBytes = 12 << 20
	// A worker may have maxHeldBytes of operations and unread results. Each operation counts opBytes more, for its goroutine.
	maxHeldBytes, opBytes = 256 << 20, 8 << 10
	readWithin            = 10 * time.Second
	keepAliveEvery        = 70 * time.Millisecond
	// A stream that is owed only slow results is told to expect silence for so long.
	quietFor = time.Second
	// maxIdleBytes bounds the buffers that a stream keeps between messages.
	maxIdleBytes = 64 << 10
)

var (
	errStopping = connect.NewError(connect.CodeUnavailable, "the relay is stopping; a write may or may not have landed")
	errOtherEra = connect.NewError(connect.CodeUnavailable, "the ledger has been recovered or has moved, so fetch the routes again; a write may or may not have landed")
	errNoRoom   = &v1.Error{Code: uint32(connect.CodeResourceExhausted), Message: "the relay holds too much for this worker", Refusal: &v1.Refusal{RetryAfterMs: 100}}
	errIDInUse  = &v1.Error{Code: uint32(connect.CodeInvalidArgument), Message: "id: an outstanding operation of this stream has it"}
)

// A stream is one worker's. Each of its operations has a goroutine, and gets exactly one result while the stream lasts.
type stream struct {
	uplink *client.Uplink
	era    client.Era // A worker learns of another only by dialling again, so the stream ends with it.
	conn   net.Conn
	end    context.CancelCauseFunc

	mu          sync.Mutex
	outstanding map[uint64]operation
	held        int
	allowsQuiet bool
	keepAlive   *time.Timer
	keepAliveAt time.Time // Zero while nothing is owed.
	beat        beat
	outbox      outbox
}

type operation struct {
	abandon context.CancelFunc
	bytes   int
	waits   bool // It may be parked.
}

func serveStream(w http.ResponseWriter, req *http.Request) {
	upgrade, ok := w.(*duplex.Response)
	if !ok || req.Header.Get("Content-Type") != duplex.ContentType {
		refuse(w, req, connect.NewError(connect.CodeUnimplemented, "a relay serves Exchange only in binary, on an upgraded connection"))
		return
	}
	conn, early := upgrade.Take()
	defer conn.Close()
	ctx, end := context.WithCancelCause(req.Context())
	uplink := callerOf(ctx).Uplink
	s := &stream{uplink: uplink, era: uplink.Era(), conn: conn, end: end, outstanding: map[uint64]operation{}, beat: beat{renewedAt: time.Now()}}
	s.keepAlive = time.AfterFunc(time.Hour, s.sendKeepAlive)
	context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Now()) })

	end(s.read(bufio.NewReader(io.MultiReader(bytes.NewReader(early), conn))))
	var last lastMessage
	_ = errorWriter.Write(&last, req, context.Cause(ctx))
	s.close(last.Bytes())
}

// A lastMessage takes the frame with which Connect ends a stream.
type lastMessage struct{ bytes.Buffer }

func (*lastMessage) Header() http.Header { return http.Header{} }
func (*lastMessage) WriteHeader(int)     {}

func (s *stream) read(in *bufio.Reader) error {
	var data []byte
	for header := make([]byte, duplex.HeaderBytes); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[1:]))
		switch {
		case header[0] != 0:
			return connect.NewError(connect.CodeInvalidArgument, "a message has flags; nothing may be compressed, and there is no half-close")
		case size > maxMessageBytes:
			return connect.Errorf(connect.CodeResourceExhausted, "the message is larger than the limit of %d bytes", maxMessageBytes)
		case size > cap(data) || cap(data) > maxIdleBytes:
			data = make([]byte, size)
		}
		if _, err := io.ReadFull(in, data[:size]); err != nil {
			return err
		}
		var message v1.ExchangeRequest
		err := frontend.CheckExchange(data[:size])
		if err == nil {
			err = message.UnmarshalVT(data[:size])
		}
		if err != nil {
			return connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", err)
		}
		if s.uplink.Era() != s.era || message.Generation > s.era.Generation {
			return errOtherEra
		}
		s.submit(&message)
	}
}

func (s *stream) submit(message *v1.ExchangeRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, op := range message.Ops {
		if refused := s.start(op); refused != nil {
			s.send(&v1.ExchangeResponse{Results: []*v1.Result{{Id: op.Id, Response: &v1.Result_Error{Error: refused}}}})
		}
	}
	for _, id := range message.Abandon {
		if o, ok := s.outstanding[id]; ok {
			o.abandon()
		}
	}
	s.allowsQuiet = s.allowsQuiet || message.AllowsQuiet
	if len(message.Ops) > 0 && (s.keepAliveAt.IsZero() || time.Until(s.keepAliveAt) > keepAliveEvery) {
		s.planKeepAlive(keepAliveEvery)
	}
}

// start needs s.mu.
func (s *stream) start(op *v1.Op) (refused *v1.Error) {
	id, size := op.Id, opBytes+op.SizeVT()
	if _, inUse := s.outstanding[id]; inUse {
		return errIDInUse
	}
	if limit := maxHeldBytes; s.held+s.outbox.unread() > limit && (op.GetRenew() == nil || s.held+s.outbox.unread() > 2*limit) {
		return errNoRoom
	}
	ctx, abandon := context.WithCancel(context.Background())
	s.outstanding[id], s.held = operation{abandon, size, op.WaitMs() > 0}, s.held+size
	delay := s.beat.delay(op, time.Now())
	go func() {
		defer abandon()
		time.Sleep(delay)
		op.Id = 0
		res := s.uplink.Pass(ctx, op)
		res.Id, res.ServedBy = id, 0
		s.answer(res)
	}()
	return nil
}

func (s *stream) answer(res *v1.Result) {
	if s.uplink.Era() != s.era {
		s.end(errOtherEra)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held -= s.outstanding[res.Id].bytes
	delete(s.outstanding, res.Id)
	s.send(&v1.ExchangeResponse{Results: []*v1.Result{res}, QuietMs: s.expectQuiet()})
}

func (s *stream) sendKeepAlive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.outstanding) > 0 {
		s.send(&v1.ExchangeResponse{QuietMs: s.expectQuiet()})
	}
}

// expectQuiet needs s.mu, and is for a message that is about to leave. It plans the next, and returns how much later than usual that may come.
func (s *stream) expectQuiet() (ms uint32) {
	switch {
	case len(s.outstanding) == 0:
		s.keepAliveAt = time.Time{}
	case s.allowsQuiet:
		s.planKeepAlive(keepAliveEvery + quietFor)
		return uint32(quietFor.Milliseconds())
	default:
		s.planKeepAlive(keepAliveEvery)
	}
	return 0
}

func (s *stream) planKeepAlive(after time.Duration) {
	s.keepAliveAt = time.Now().Add(after)
	s.keepAlive.Reset(after)
}

// close lets the operations that cannot be parked go on. A worker that dies just after it has sent a Mark or a Commit still wants that to land.
func (s *stream) close(last []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepAlive.Stop()
	for _, o := range s.outstanding {
		if o.waits {
			o.abandon()
		} else {
			time.AfterFunc(readWithin, o.abandon)
		}
	}
	if !s.outbox.closed {
		s.outbox.queued, s.outbox.closed = append(s.outbox.queued, last...), true
		s.flush()
	}
}
