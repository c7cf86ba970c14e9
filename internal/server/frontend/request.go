package frontend

import (
	"context"
	"io"
	"mime"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/duplex"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/rights"
)

// A request is an HTTP request that got past the door: one unary call, or one stream.
type request struct {
	who         *identity
	share       *share
	body        meteredBody
	control     *http.ResponseController
	grpc, json  bool
	traceparent string
	unread      budget.Cost // Of a unary call's result.
	// place counts the open request. It is given back when the handler returns, unless the request outlives that.
	place           *budget.Budget
	outlivesHandler bool
}

type requestKey struct{}

func requestOf(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }

// door refuses what it can from the headers alone, so that a stranger's body is never read.
func (s *Server) door(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := s.keys.authenticate(r)
		if err == nil {
			err = connectError(rights.CheckCaller(who.key))
		}
		if err == nil {
			err = checkEnvelope(r)
		}
		if err != nil {
			s.refuseAtDoor(w, r, err)
			return
		}
		share := s.shareOf(who.ledgerNamespace())
		place, full := s.takePlace(r, share)
		if full != nil {
			s.refuseAtDoor(w, r, connectError(full))
			return
		}
		req := &request{who: who, share: share, place: place, control: http.NewResponseController(w), traceparent: r.Header.Get("Traceparent")}
		req.body.ReadCloser, req.body.quota = r.Body, share.arriving
		req.grpc = strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
		req.json = strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json")
		defer func() {
			req.body.arrived()
			share.room.ReturnAll(req.unread)
			if !req.outlivesHandler {
				place.Return(budget.Plain, 1)
			}
		}()
		r = r.WithContext(context.WithValue(r.Context(), requestKey{}, req))
		r.Body = &req.body
		next.ServeHTTP(w, r)
	})
}

// takePlace counts an open request, and returns the quota that is owed.
func (s *Server) takePlace(r *http.Request, share *share) (*budget.Budget, *v1.Error) {
	if r.URL.Path == ledgerv1connect.AdminStatusProcedure {
		return s.monitors, s.takeMonitorsPlace(r)
	}
	p := requestPriority(r.URL.Path)
	if share.requests.Light(budget.Plain) {
		p = budget.Urgent
	}
	if full := s.connections.keep(r, p); full != nil {
		return nil, full
	}
	return share.requests, share.requests.Take(budget.Plain, 1, p)
}

// takeMonitorsPlace counts a request for status or metrics. Those may have half of the places that
// other requests leave. The rest are for health checks, which count as idle.
func (s *Server) takeMonitorsPlace(r *http.Request) *v1.Error {
	if full := s.connections.keepWithin(r, s.connections.limit-s.connections.limit/32); full != nil {
		return full
	}
	return s.monitors.Take(budget.Plain, 1, budget.Urgent)
}

func (s *Server) refuseAtDoor(w http.ResponseWriter, r *http.Request, err error) {
	s.metrics.Refused(connect.CodeOf(err))
	discardSmallBody(w, r)
	refuse(w, r, err)
}

// checkEnvelope explains the mistakes that would otherwise get a bare HTTP status.
func checkEnvelope(r *http.Request) error {
	stream := r.URL.Path == ledgerv1connect.StreamExchangeProcedure
	if stream && r.ProtoMajor < 2 {
		return connect.NewError(connect.CodeUnimplemented, "Exchange needs HTTP/2, or the header Upgrade: "+duplex.Protocol)
	}
	if !stream && r.ContentLength > maxMessageBytes+envelopeBytes {
		return errTooLarge
	}
	switch kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind {
	case "", "text/plain", "application/x-www-form-urlencoded", "multipart/form-data":
		return connect.NewError(connect.CodeInvalidArgument,
			"a call is a POST to /intentledger.v1.SERVICE/METHOD with the header Content-Type: application/json, or gRPC")
	}
	return nil
}

var errorWriter = connecthttp.NewErrorWriter()

func refuse(w http.ResponseWriter, r *http.Request, err error) {
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	_ = errorWriter.Write(w, r, err) // It fails only if the client has gone.
}

// failure is connectError for the result of a command, whose refusal may list many claims.
func (r *request) failure(e *v1.Error) error {
	e = rights.Withheld(r.who.key, e)
	if r.grpc {
		e = fitTrailer(e)
	}
	return connectError(e)
}

// connectError returns nil for nil.
func connectError(e *v1.Error) error {
	if e == nil {
		return nil
	}
	err := connect.NewError(connect.Code(e.Code), e.Message)
	if e.Refusal == nil {
		return err
	}
	dropLargeResult(e.Refusal)
	detail, marshalErr := connectproto.NewErrorDetail(e.Refusal)
	if marshalErr != nil {
		panic(marshalErr)
	}
	return err.WithDetail(detail)
}

// envelopeBytes precede each message in gRPC and in streams.
const envelopeBytes = 5

var errTooLarge = connect.Errorf(connect.CodeResourceExhausted, "the message is larger than the limit of %d bytes", maxMessageBytes)

// A meteredBody accounts for what Connect reads. It relies on Connect reading no further than the
// end of the message that it was asked for.
type meteredBody struct {
	io.ReadCloser
	arrival
	refusal error // Why reading stopped, for good.
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	n, err := b.ReadCloser.Read(p)
	if b.refusal = b.add(n); b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}
