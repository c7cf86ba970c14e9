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
	// ReleaseAccounts stops the task from counting against its accounts, and frees its exclusive slots. It needs an operator's key.
	ReleaseAccounts bool
}

// CloseTask ends a task for good: its live attempts are fenced, and a later Begin or Run is
// ErrTaskClosed. It does not wait for the task to settle. Calling it again with the same Cancel
// and Retention returns the progress; with others it is ErrConflict.
func (c *Client) CloseTask(ctx context.Context, task string, how Closing) (*v1.Closure, error) {
	if how.Retention < 0 || how.Retention > 0 && how.Retention < time.Millisecond {
		return nil, invalidf("Closing.Retention %v is out of range", how.Retention)
	}
	req := &v1.CloseTaskRequest{Task: task, Cancel: how.Cancel, Note: how.Note, RetentionMs: uint64(how.Retention.Milliseconds())}
	req.ReleaseAccounts = how.ReleaseAccounts
	var res *v1.CloseTaskResponse
	err := c.review(ctx, task, func(ctx context.Context, review ledgerv1connect.ReviewClient) (err error) {
		res, err = review.CloseTask(ctx, req)
		return err
	})
	return res.GetClosure(), err
}

// reviewCall sends one request of the Review service, which has no stream.
type reviewCall func(context.Context, ledgerv1connect.ReviewClient) error

// review makes a call about a task until it has a final answer.
func (c *Client) review(ctx context.Context, task string, call reviewCall) error {
	var avoid *node
	var last error
	for sends := 0; ; sends++ {
		_, l, err := c.cluster.await(ctx, task, avoid)
		if denied(err) {
			return err
		} else if err != nil {
			last = err
		}
		if cause := c.obstacle(ctx, nil); cause != nil {
			return giveUp(ctx, cause, last, sends > 0)
		}
		e := l.review(ctx, call)
		if e == nil {
			return nil
		}
		if e.Code != connect.CodeUnavailable && e.RetryAfter == 0 {
			return e
		}
		last, avoid = e, l.node
		_ = c.sleep(ctx, max(backoff(sends), e.RetryAfter))
	}
}

// reviewWithin is past the time in which a node that is alive gives some answer.
const reviewWithin = 3 * time.Second

// review makes the call once. Whatever another node might not say is unavailable.
func (l *link) review(ctx context.Context, call reviewCall) *Error {
	ctx, cancel := context.WithTimeout(ctx, reviewWithin)
	defer cancel()
	err := call(ctx, ledgerv1connect.NewReviewClient(l.rpc))
	if saysMoved(err) {
		l.broke(err)
	}
	if err == nil {
		return nil
	}
	if unsendable(err) {
		return errorf(connect.CodeInvalidArgument, "%v", err)
	}
	e, ok := errors.AsType[*connect.Error](err)
	if !ok || e.Unwrap() != nil || e.Code() == connect.CodeCanceled || e.Code() == connect.CodeDeadlineExceeded {
		return errorf(connect.CodeUnavailable, "%s: %v", l.node.addr, err)
	}
	return errorOf(answered(e).GetError())
}
