package frontend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

type streamService struct{ s *Server }

func (svc streamService) GetRoutes(ctx context.Context, r *v1.GetRoutesRequest) (*v1.GetRoutesResponse, error) {
	reply, err := svc.s.command(ctx, &wire.Command{Kind: &wire.Command_Routes{Routes: r}})
	return reply.GetRoutes(), err
}

// An exchange is one stream. The handler's goroutine reads and submits. A second writes
// results, and runs only while there are operations, so that an idle stream costs little.
//
// Every operation gets exactly one result while the stream lasts, abandoned or not. The
// reader never waits for the writer: a client that does not read runs out of room instead.
type exchange struct {
	*Server
	request *request
	stream  ledgerv1connect.StreamExchangeServerStream
	room    *allowance
	outbox  outbox
	sending stopwatch
	end     context.CancelCauseFunc
	writer  sync.WaitGroup
	// behind is set from a dropped result until the client has taken a message. Meanwhile
	// the node does not build more results that it would only drop.
	behind atomic.Bool

	// The host's loop never takes this lock.
	mu          sync.Mutex
	outstanding map[uint64]*pending // Submitted, and not yet taken by the writer.
	writing     bool
	halfClosed  bool
	allowsQuiet bool
	quiet       bool      // The writer has announced a longer silence.
	askedAt     time.Time // When an operation last came.
}

// A pending is an operation that the host has been given.
type pending struct {
	call      node.Call
	exchange  *exchange
	id        uint64
	cost      cost
	abandoned bool // Under exchange.mu.
}

var errDrained = errors.New("the client has finished, and has all its results")

func (svc streamService) Exchange(ctx context.Context, stream ledgerv1connect.StreamExchangeServerStream) error {
	s, req := svc.s, requestOf(ctx)
	if full := req.share.streams.take(1, urgent); full != nil {
		return connectError(full)
	}
	defer req.share.streams.give(1)
	if err := errors.Join(req.control.SetReadDeadline(time.Time{}), req.control.SetWriteDeadline(time.Time{})); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	x := &exchange{
		Server:      s,
		request:     req,
		stream:      stream,
		room:        s.streamRoom.within(req.share.room),
		outbox:      outbox{wake: make(chan struct{}, 1)},
		outstanding: make(map[uint64]*pending),
		end:         end,
	}
	s.supervisor.add(x)
	defer s.supervisor.remove(x)
	unblocked := make(chan struct{})
	context.AfterFunc(ctx, func() {
		// A client that does read is left the time to learn why the stream ends.
		_ = req.control.SetReadDeadline(time.Now())
		_ = req.control.SetWriteDeadline(time.Now().Add(time.Second))
		close(unblocked)
	})
	if err := x.read(ctx); err != nil {
		end(err)
	}
	<-unblocked
	x.writer.Wait()

	for _, left := range x.outbox.close() {
		x.room.give(left.cost)
	}
	for _, p := range x.outstanding {
		s.host.Abandon(&p.call)
	}
	if err := context.Cause(ctx); !errors.Is(err, errDrained) {
		return err
	}
	return nil
}

// read returns nil when the client has no more to send.
func (x *exchange) read(ctx context.Context) error {
	x.sending.start()
	if err := x.stream.SendHeaders(); err != nil {
		return err
	}
	x.sending.stop()
	for ctx.Err() == nil {
		message, err := x.stream.Receive()
		x.request.body.began.stop()
		if errors.Is(err, io.EOF) {
			x.mu.Lock()
			x.halfClosed = true
			x.outbox.signal()
			x.startWriter(ctx)
			x.mu.Unlock()
			return nil
		}
		if err = cmp.Or(x.request.body.refusal, err, x.keys.check(x.request.who)); err != nil {
			return err
		}
		if len(message.Ops) > maxBatchOps {
			return connect.Errorf(connect.CodeInvalidArgument, "ops: %d in one message, and the limit is %d", len(message.Ops), maxBatchOps)
		}
		if err := x.submit(ctx, message); err != nil {
			return err
		}
		x.request.body.arrived()
	}
	return nil
}

// submit hands the host every operation of a message that is admitted, and refuses the
// others one by one. It fails if there is no room even for the refusals.
func (x *exchange) submit(ctx context.Context, message *v1.ExchangeRequest) (err error) {
	calls := make([]*node.Call, 0, len(message.Ops))
	x.mu.Lock()
	for _, op := range message.Ops {
		id := op.Id
		op.Id = 0 // It means nothing beyond this stream, and would take room in the log.
		if call, refused := x.accept(id, op); refused == nil {
			calls = append(calls, call)
		} else if err = x.refuse(id, op, refused); err != nil {
			break
		}
	}
	var abandoned []*node.Call
	for _, id := range message.Abandon {
		if p := x.outstanding[id]; p != nil && !p.abandoned {
			p.abandoned = true
			abandoned = append(abandoned, &p.call)
		}
	}
	x.allowsQuiet = x.allowsQuiet || message.AllowsQuiet
	if len(message.Ops) > 0 {
		x.endQuiet()
		x.startWriter(ctx)
	}
	x.mu.Unlock()

	if len(calls) > 0 {
		x.host.Submit(calls...)
	}
	for _, call := range abandoned {
		x.host.Abandon(call)
	}
	return err
}

var errIDInUse = &v1.Error{Code: uint32(connect.CodeInvalidArgument), Message: "id: an outstanding operation of this stream has it"}

func (x *exchange) accept(id uint64, op *v1.Op) (*node.Call, *v1.Error) {
	if x.outstanding[id] != nil {
		return nil, errIDInUse
	}
	if x.behind.Load() && priorityOf(op) != urgent {
		return nil, x.room.quotas[costUnsentBytes].full
	}
	cmd, c, refused := admit(x.request.who, op, x.room)
	if refused != nil {
		return nil, refused
	}
	p := &pending{exchange: x, id: id, cost: c}
	p.call.Command, p.call.Done = cmd, p.done
	x.outstanding[id] = p
	return &p.call, nil
}

func (x *exchange) refuse(id uint64, op *v1.Op, refused *v1.Error) error {
	x.metrics.TurnedAway(op, refused)
	result := wire.Failed(refused)
	result.Id = id
	c := cost{costRefusals: 1}
	if full := x.room.take(c, urgent); full != nil {
		return connectError(full)
	}
	x.outbox.put(outgoing{result: result, size: result.SizeVT(), cost: c}) // It closes only after the reader has ended.
	return nil
}

// done runs on the host's loop.
func (p *pending) done(reply *wire.Reply) {
	x, size := p.exchange, reply.Result.SizeVT()
	result, held := x.room.hold(reply.Result, size)
	if result != reply.Result {
		size = result.SizeVT()
		x.behind.Store(true)
	}
	result.Id = p.id
	out := outgoing{result: result, size: size, cost: p.cost}
	out.cost[costUnsentBytes] = held[costUnsentBytes]
	if !x.outbox.put(out) {
		x.room.give(out.cost)
	}
}
