package bulk

import (
	"context"
	"io"
	"net/http"
	"time"
)

type watchKey struct{}

// Watch returns a context that ends once its requests have neither sent nor received a byte of a body for some time.
// They must go through a Transport. Its cause is then context.DeadlineExceeded.
func Watch(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, watchKey{}, func() { timer.Reset(patience) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// Transport tells a request's Watch, if it has one, that bytes are moving.
type Transport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	moved, watched := request.Context().Value(watchKey{}).(func())
	if !watched {
		return t.RoundTripper.RoundTrip(request)
	}
	if request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = watchedBody{request.Body, moved}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = watchedBody{response.Body, moved}
	}
	return response, err
}

type watchedBody struct {
	io.ReadCloser
	moved func()
}

// mostAtOnce makes a read show progress. A chunked body does not return until it has filled the buffer, or ended a chunk.
const mostAtOnce = 16 << 10

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), mostAtOnce)])
	if n > 0 {
		b.moved()
	}
	return n, err
}
