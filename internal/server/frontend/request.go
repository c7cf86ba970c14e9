package frontend

import (
	"context"
	"io"
	"mime"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/common/duplex"
)

// A request is an HTTP request that got past the door: one unary call, or one stream.
type request struct {
	who     *identity
	share   *share
	body    meteredBody
	control *http.ResponseController
	grpc    bool
	unsent  cost // Of a unary call's result.
}

type requestKey struct{}

func requestOf(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }

// door refuses what it can from the headers alone, so that a stranger's body is never read.
func (s *Server) door(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := s.keys.authenticate(r)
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
		req := &request{who: who, share: share, body: meteredBody{ReadCloser: r.Body, quota: share.arriving}, control: http.NewResponseController(w)}
		req.grpc = strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
		defer func() {
			req.body.arrived()
			share.room.give(req.unsent)
			place.give(1)
		}()
		r = r.WithContext(context.WithValue(r.Context(), requestKey{}, req))
		r.Body = &req.body
		next.ServeHTTP(w, r)
	})
}

// takePlace counts an open request, and returns the quota that is owed.
func (s *Server) takePlace(r *http.Request, share *share) (*quota, *v1.Error) {
	if r.URL.Path == ledgerv1connect.AdminStatusProcedure {
		return s.monitors, s.monitors.take(1, urgent)
	}
	p := requestPriority(r.URL.Path)
	if share.requests.light() {
		p = urgent
	}
	if holdsConnection := r.ProtoMajor == 1 || r.URL.Path == ledgerv1connect.StreamExchangeProcedure; holdsConnection {
		if full := s.connections.mayStayBusy(p); full != nil {
			return nil, full
		}
	}
	return share.requests, share.requests.take(1, p)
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

// A meteredBody accounts for the message that is arriving. It relies on Connect reading no
// further than the end of the message that it was asked for.
type meteredBody struct {
	io.ReadCloser
	quota         *quota
	read, charged int64
	began         stopwatch
	refusal       error // Why reading stopped, for good.
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	n, err := b.ReadCloser.Read(p)
	if b.read == 0 && n > 0 {
		b.began.start()
	}
	b.read += int64(n)
	if b.read > maxMessageBytes+envelopeBytes {
		b.refusal = errTooLarge
	} else if due := b.read - smallMessageBytes - b.charged; due > 0 {
		// Messages that are under way go first, or a crowd of them would all be refused halfway.
		p := urgent
		if b.charged == 0 {
			p = newWork
		}
		b.refusal = connectError(b.quota.take(due, p))
		if b.refusal == nil {
			b.charged += due
		}
	}
	if b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}

// arrived ends the account of a message.
func (b *meteredBody) arrived() {
	b.quota.give(b.charged)
	b.read, b.charged = 0, 0
	b.began.stop()
}

// A stopwatch lets one goroutine see for how long another has been at something.
type stopwatch struct{ since atomic.Int64 }

var processStart = time.Now()

func (s *stopwatch) start() { s.since.Store(int64(time.Since(processStart)) | 1) }
func (s *stopwatch) stop()  { s.since.Store(0) }

func (s *stopwatch) elapsed() time.Duration {
	since := s.since.Load()
	if since == 0 {
		return 0
	}
	return time.Since(processStart) - time.Duration(since)
}
