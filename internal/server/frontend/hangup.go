package frontend

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"
)

var errHungUp = connect.NewError(connect.CodeUnavailable, "the caller closed its side of the connection before the answer; a write may have landed")

// whyEnded is the answer to a request whose context has ended. net/http cancels that as soon as the caller, or a
// proxy, stops sending. The caller may still be reading, and must not take its write for undone.
func whyEnded(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return errHungUp
}
