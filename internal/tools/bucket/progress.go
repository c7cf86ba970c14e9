package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// A request is given up when it stands still, and not when it takes long: on a link of 5 Mbit/s, 16 parts of 8 MiB need 215 s.

type movedKey struct{}

// untilStalled returns a context that ends once its requests have sent and received nothing for a time.
func untilStalled(ctx context.Context, limit time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(fmt.Errorf("nothing has moved for %v: %w", limit, context.DeadlineExceeded)) })
	return context.WithValue(ctx, movedKey{}, func() { timer.Reset(limit) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// A watchedTransport tells untilStalled of each piece of a body.
type watchedTransport struct{ http.RoundTripper }

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	moved, isWatched := request.Context().Value(movedKey{}).(func())
	if !isWatched {
		return t.RoundTripper.RoundTrip(request)
	}
	if request.Body != nil && request.Body != http.NoBody {
		request = request.WithContext(request.Context())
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

func (b watchedBody) Read(p []byte) (int, error) {
	defer b.moved()
	return b.ReadCloser.Read(p)
}
