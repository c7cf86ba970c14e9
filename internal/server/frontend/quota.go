package frontend

import (
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A quota counts the use of something scarce. It grants a request of any size while there
// is room at all, so that nothing is too large to be served ever, and so the last grant may
// overshoot.
type quota struct {
	limit int64
	full  *v1.Error // Shared by all refusals, so never changed.
	used  atomic.Int64
	// parent, if any, is charged too. While less than assured is in use here, it is asked as for a
	// light user.
	parent  *quota
	assured int64
}

func newQuota(owner string, limit int64, unit string) *quota {
	return &quota{limit: limit, full: limitError(owner, limit, unit)}
}

func limitError(owner string, limit int64, unit string) *v1.Error {
	return &v1.Error{
		Code:    uint32(connect.CodeResourceExhausted),
		Message: fmt.Sprintf("this %s is at or near its limit of %d %s", owner, limit, unit),
		Refusal: &v1.Refusal{RetryAfterMs: retryAfterMs},
	}
}

// forNamespace returns a namespace's account with a node's quota. One namespace may fill the quota,
// but not keep another from its assured part.
func (q *quota) forNamespace() *quota {
	return &quota{limit: q.limit, full: q.full, parent: q, assured: q.limit / assuredPart}
}

func (q *quota) light() bool { return q.used.Load() < q.assured }

func (q *quota) take(n int64, p priority) *v1.Error {
	if n == 0 || q == nil {
		return nil
	}
	before, full := q.used.Add(n)-n, q.full
	switch {
	case before < q.assured:
		full = q.parent.take(n, lightUser)
	case before < p.of(q.limit):
		full = q.parent.take(n, p)
	}
	if full != nil {
		q.used.Add(-n)
	}
	return full
}

func (q *quota) give(n int64) {
	for ; q != nil && n != 0; q = q.parent {
		if q.used.Add(-n) < 0 {
			panic("server: more was given back than was taken: " + q.full.Message)
		}
	}
}

// A cost is what something takes of each of an allowance's quotas.
type cost [6]int64

const (
	costOps = iota
	costWaiters
	costSmallOpBytes // Apart from the large, which would otherwise leave no room for them.
	costLargeOpBytes
	costUnsentBytes // This and what follows is owed until the client has taken the result.
	costRefusals
)

// An allowance is the quotas for the work in hand of a node, a namespace or a stream.
type allowance struct{ quotas [len(cost{})]*quota }

func newAllowance(owner string, l workLimits) *allowance {
	a := &allowance{quotas: [...]*quota{
		costOps:          newQuota(owner, l.ops, "outstanding operations"),
		costWaiters:      newQuota(owner, l.waiters, "operations that may wait"),
		costSmallOpBytes: newQuota(owner, l.opBytes, "bytes of outstanding small operations"),
		costLargeOpBytes: newQuota(owner, l.opBytes, "bytes of outstanding large operations"),
		costUnsentBytes:  newQuota(owner, l.unsentBytes, "bytes of unread results"),
		costRefusals:     newQuota(owner, l.refusals, "unread refusals"),
	}}
	a.quotas[costLargeOpBytes].full.Refusal.RetryAfterMs = retryLargeAfterMs
	return a
}

// within returns an unused allowance with a's limits, whose use counts towards parent too.
func (a *allowance) within(parent *allowance) *allowance {
	child := &allowance{}
	for i, q := range a.quotas {
		child.quotas[i] = &quota{limit: q.limit, full: q.full, parent: parent.quotas[i]}
	}
	return child
}

// take takes all of c or none.
func (a *allowance) take(c cost, p priority) *v1.Error {
	for i, q := range a.quotas {
		if full := q.take(c[i], p); full != nil {
			clear(c[i:])
			a.give(c)
			return full
		}
	}
	return nil
}

func (a *allowance) give(c cost) {
	for i, n := range c {
		a.quotas[i].give(n)
	}
}

// hold finds room for a result until the client has taken it. A small request can have a
// large result, so with no room the result is dropped. The client then knows as little as
// after a lost connection, and is told so with the same code.
func (a *allowance) hold(result *v1.Result, size int) (*v1.Result, cost) {
	if size <= smallResultBytes {
		return result, cost{}
	}
	c := cost{costUnsentBytes: int64(size)}
	if full := a.take(c, urgent); full != nil {
		return &v1.Result{Response: &v1.Result_Error{Error: &v1.Error{
			Code:    uint32(connect.CodeUnavailable),
			Message: "the result was dropped, though a write may have landed: " + full.Message,
		}}}, cost{}
	}
	return result, c
}

// A share is a namespace's accounts with its node's quotas.
type share struct {
	requests, streams, arriving *quota
	room                        *allowance
}

// shareOf keeps every share for good. There are no more namespaces than keys.
func (s *Server) shareOf(namespace string) *share {
	if known, ok := s.shares.Load(namespace); ok {
		return known.(*share)
	}
	made := &share{requests: s.requests.forNamespace(), streams: s.streams.forNamespace(), arriving: s.arriving.forNamespace(), room: &allowance{}}
	for i, q := range s.room.quotas {
		made.room.quotas[i] = q.forNamespace()
	}
	known, _ := s.shares.LoadOrStore(namespace, made)
	return known.(*share)
}
