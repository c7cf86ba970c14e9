package frontend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/duplex"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/wire"
)

type streamService struct{ s *Server }

func (svc streamService) GetRoutes(ctx context.Context, r *v1.GetRoutesRequest) (*v1.GetRoutesResponse, error) {
	if r.KnownCluster == svc.s.host.Directory().GetCluster() {
		if err := svc.s.checkGeneration(r.Generation); err != nil {
			return nil, err
		}
	}
	reply, err := svc.s.command(ctx, &wire.Command{Kind: &wire.Command_Routes{Routes: r}})
	if err != nil {
		return nil, err
	}
	reply.Routes.Crowded = svc.s.crowdOf(svc.s.supervisor.count()) > fewWaitingStreams
	return reply.Routes, nil
}

// Exchange serves a stream through Connect. The handler's goroutine is its reader.
func (svc streamService) Exchange(ctx context.Context, stream ledgerv1connect.StreamExchangeServerStream) error {
	req := requestOf(ctx)
	if full := req.share.streams.Take(budget.Plain, 1, budget.Urgent); full != nil {
		return connectError(full)
	}
	defer req.share.streams.Return(budget.Plain, 1)
	if err := errors.Join(req.control.SetReadDeadline(time.Time{}), stream.SendHeaders(), req.control.SetWriteDeadline(time.Time{})); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	x := new(svc.s.newExchange(req, &req.body.arrival, connectStream{stream, end, req.json}))
	svc.s.supervisor.add(x)
	unblocked := make(chan struct{})
	context.AfterFunc(ctx, func() {
		_ = req.control.SetReadDeadline(time.Now())
		_ = req.control.SetWriteDeadline(time.Now().Add(lastMessageWithin))
		close(unblocked)
	})
	if err := x.read(ctx, stream, &req.body); err != nil {
		x.end(err)
	}
	<-unblocked
	x.close()
	if err := context.Cause(ctx); !errors.Is(err, errDrained) {
		return err
	}
	return nil
}

// A connectStream is the carrier of a stream over HTTP/2.
type connectStream struct {
	stream ledgerv1connect.StreamExchangeServerStream
	cancel context.CancelCauseFunc
	json   bool
}

func (c connectStream) send(frame []byte) error {
	return c.stream.Send(responseOf(frame[duplex.HeaderBytes:], c.json))
}

func (c connectStream) end(why error) { c.cancel(why) }

// read returns nil when the client has no more to send.
func (x *exchange) read(ctx context.Context, stream ledgerv1connect.StreamExchangeServerStream, body *meteredBody) error {
	for ctx.Err() == nil {
		message, err := stream.Receive()
		body.began.stop()
		if errors.Is(err, io.EOF) {
			x.mu.Lock()
			x.halfClosed = true
			x.mu.Unlock()
			x.endIfDrained()
			return nil
		}
		if err = cmp.Or(body.refusal, err); err != nil {
			return err
		}
		if err := x.submit(message); err != nil {
			return err
		}
		body.arrived()
	}
	return nil
}

// responseOf gives Connect a message that is encoded already. The binary codec copies a message's
// unknown fields as they are.
func responseOf(encoded []byte, json bool) *v1.ExchangeResponse {
	response := &v1.ExchangeResponse{}
	if !json {
		response.ProtoReflect().SetUnknown(encoded)
	} else if err := response.UnmarshalVTUnsafe(encoded); err != nil {
		panic(err)
	}
	return response
}
