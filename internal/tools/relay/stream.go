package relay

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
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
	// A worker may have maxHeldBytes of operations and unread results. Each operation counts opBytes more.
	maxHeldBytes, opBytes = 64 << 20, 1 << 10
	// A small request can have a large result. One of over smallResultBytes is dropped once the worker has maxUnreadBytes to read.
	maxUnreadBytes, smallResultBytes = maxHeldBytes / 2, opBytes
	readWithin                       = 10 * time.Second
	keepAliveEvery                   = 70 * time.Millisecond
	// In a crowd, a stream that is owed only slow results is told to expect silence for so long.
	quietFor = time.Second
	// maxIdleBytes bounds the buffers that a stream keeps between messages.
	maxIdleBytes = 64 << 10
)

var (
	errStopping = connect.NewError(connect.CodeUnavailable, "the relay is stopping; a write may or may not have landed")
	errOtherEra = connect.NewError(connect.CodeUnavailable, "the ledger has been recovered or has moved, so fetch the routes again; a write may or may not have landed")
	errNoRoom   = &v1.Error{Code: uint32(connect.CodeResourceExhausted), Message: "the relay holds too much for this worker", Refusal: &v1.Refusal{RetryAfterMs: 100}}
	errDropped  = &v1.Error{Code: uint32(connect.CodeUnavailable), Message: "the result was dropped, though a write may have landed: this worker has too much to read from the relay"}
	errIDInUse  = &v1.Error{Code: uint32(connect.CodeInvalidArgument), Message: "id: an outstanding operation of this stream has it"}
)

// A stream is one worker's. Each of its operations gets exactly one result while the stream lasts.
type stream struct {
	uplink *uplink
	era    client.Era // A worker learns of another only by dialling again, so the stream ends with it.
	conn   net.Conn
	end    context.CancelCauseFunc
	beat   *Beat // The reader's own.

	allowsQuiet atomic.Bool

	mu          sync.Mutex
	outstanding map[uint64]*operation
	held        int
	keepAlive   *time.Timer
	keepAliveAt time.Time // Zero while nothing is owed.
	outbox      outbox
}

type operation struct {
	Arrival
	id      uint64
	bytes   int
	abandon func() // The reader's own. It is nil for a renewal that waits for the beat.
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
	s := &stream{uplink: callerOf(ctx).uplink, conn: conn, end: end, beat: NewBeat(time.Now()), outstanding: map[uint64]*operation{}}
	s.era, s.outbox.filled = s.uplink.Era(), make(chan struct{}, 1)
	s.uplink.relay.workers.Add(1)
	defer s.uplink.relay.workers.Add(-1)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(s.write)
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
	if message.AllowsQuiet {
		s.allowsQuiet.Store(true)
	}
	now := time.Now()
	for _, op := range message.Ops {
		o := &operation{Arrival: ArrivalOf(op, now), id: op.Id, bytes: opBytes + op.SizeVT()}
		if !s.admit(o, s.uplink.door.Admit(o.Arrival)) {
			continue
		}
		op.Id = 0
		answer := func(res *v1.Result) { s.answer(o, res) }
		if delay := s.beat.Delay(op, now); delay > 0 {
			time.AfterFunc(delay, func() { s.uplink.Pass(op, answer) })
		} else {
			o.abandon = s.uplink.Pass(op, answer)
		}
	}
	for _, id := range message.Abandon {
		s.mu.Lock()
		o := s.outstanding[id]
		s.mu.Unlock()
		if o != nil && o.abandon != nil {
			o.abandon()
		}
	}
}

// admit makes an operation outstanding, or else sends its refusal.
func (s *stream) admit(o *operation, refusal *v1.Error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch held := s.held + s.outbox.unread(); {
	case s.outstanding[o.id] != nil:
		refusal = errIDInUse
	case held > 2*maxHeldBytes, held > maxHeldBytes && !o.renews:
		refusal = errNoRoom
	}
	if refusal != nil {
		s.outbox.put(&v1.ExchangeResponse{Results: []*v1.Result{{Id: o.id, Response: &v1.Result_Error{Error: refusal}}}, QuietMs: s.expectQuiet()})
		return false
	}
	s.outstanding[o.id], s.held = o, s.held+o.bytes
	if s.keepAliveAt.IsZero() || s.keepAliveAt.Sub(o.at) > keepAliveEvery {
		s.planKeepAlive(time.Until(o.at.Add(keepAliveEvery)))
	}
	return true
}

func (s *stream) answer(o *operation, res *v1.Result) {
	if s.uplink.Era() != s.era {
		s.end(errOtherEra)
		return
	}
	s.uplink.door.Answered(o.Arrival, res, time.Now())
	res.Id, res.ServedBy = o.id, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held -= o.bytes
	delete(s.outstanding, o.id)
	if s.outbox.unread() > maxUnreadBytes && !o.renews && res.SizeVT() > smallResultBytes {
		res = &v1.Result{Id: o.id, Response: &v1.Result_Error{Error: errDropped}}
	}
	s.outbox.put(&v1.ExchangeResponse{Results: []*v1.Result{res}, QuietMs: s.expectQuiet()})
}

func (s *stream) sendKeepAlive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.outstanding) > 0 && !s.outbox.closed {
		s.outbox.put(&v1.ExchangeResponse{QuietMs: s.expectQuiet()})
	}
}

// expectQuiet needs s.mu, and is for a message that is about to leave. It plans the next, and returns how much later than usual that may come.
func (s *stream) expectQuiet() (ms uint32) {
	switch {
	case len(s.outstanding) == 0:
		s.keepAliveAt = time.Time{}
	case s.allowsQuiet.Load() && s.uplink.inCrowd():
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

func (s *stream) close(last []byte) {
	s.mu.Lock()
	s.keepAlive.Stop()
	s.outbox.close(last)
	left := slices.Collect(maps.Values(s.outstanding))
	s.mu.Unlock()
	for _, o := range left {
		if o.EndsWithItsWorker() {
			o.abandon()
		}
	}
}
