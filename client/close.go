package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// Closing says how to end a task. The zero value keeps its effects and its history.
type Closing struct {
	// Cancel has the effects cancelled, newest first. It needs an operator's key and a Note.
	Cancel bool
	Note   string
	// Retention shrinks the task to a tombstone once it has been settled for this long. 0
	// means never. Less than a week needs an operator's key.
	Retention time.Duration
}

// CloseTask ends a task for good: its live attempts are fenced, and a later Begin or Run is
// ErrTaskClosed. It does not wait for the task to settle. Calling it again with the same Cancel
// and Retention returns the progress; with others it is ErrConflict.
func (c *Client) CloseTask(ctx context.Context, task string, how Closing) (*v1.Closure, error) {
	if how.Retention < 0 || how.Retention > 0 && how.Retention < time.Millisecond {
		return nil, invalidf("Closing.Retention %v is out of range", how.Retention)
	}
	req := &v1.CloseTaskRequest{Task: task, Cancel: how.Cancel, Note: how.Note, RetentionMs: uint64(how.Retention.Milliseconds())}
	var avoid *node
	var last error
	for sends := 0; ; sends++ {
		_, l, err := c.cluster.await(ctx, task, avoid)
		if denied(err) {
			return nil, err
		} else if err != nil {
			last = err
		}
		if cause := c.obstacle(ctx, nil); cause != nil {
			return nil, giveUp(ctx, cause, last, sends > 0)
		}
		closure, e := l.closeTask(ctx, req)
		if e == nil {
			return closure, nil
		}
		if e.Code != connect.CodeUnavailable && e.RetryAfter == 0 {
			return nil, e
		}
		last, avoid = e, l.node
		_ = c.sleep(ctx, max(backoff(sends), e.RetryAfter))
	}
}

// closeWithin is past the time in which a node that is alive gives some answer.
const closeWithin = 3 * time.Second

// closeTask sends the request once. Whatever another node might not say is unavailable.
func (l *link) closeTask(ctx context.Context, req *v1.CloseTaskRequest) (*v1.Closure, *Error) {
	ctx, cancel := context.WithTimeout(ctx, closeWithin)
	defer cancel()
	res, err := ledgerv1connect.NewReviewClient(l.rpc).CloseTask(ctx, req)
	if err == nil {
		return res.Closure, nil
	}
	if unsendable(err) {
		return nil, errorf(connect.CodeInvalidArgument, "%v", err)
	}
	e, ok := errors.AsType[*connect.Error](err)
	if !ok || e.Unwrap() != nil || e.Code() == connect.CodeCanceled || e.Code() == connect.CodeDeadlineExceeded {
		return nil, errorf(connect.CodeUnavailable, "%s: %v", l.node.addr, err)
	}
	return nil, errorOf(answered(e).GetError())
}
