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
}

func newQuota(owner string, limit int64, unit string) *quota {
	return &quota{limit: limit, full: &v1.Error{
		Code:    uint32(connect.CodeResourceExhausted),
		Message: fmt.Sprintf("this %s is at or near its limit of %d %s", owner, limit, unit),
		Refusal: &v1.Refusal{RetryAfterMs: retryAfterMs},
	}}
}

func (q *quota) take(n int64, p priority) *v1.Error {
	if n == 0 || q.used.Add(n)-n < q.limit*int64(p)/int64(urgent) {
		return nil
	}
	q.used.Add(-n)
	return q.full
}

func (q *quota) give(n int64) {
	if n != 0 && q.used.Add(-n) < 0 {
		panic("server: more was given back than was taken: " + q.full.Message)
	}
}

// A cost is what something takes of each of an allowance's quotas.
type cost [5]int64

const (
	costOps = iota
	costWaiters
	costOpBytes
	costUnsentBytes // This and what follows is owed until the client has taken the result.
	costRefusals
)

// An allowance is the quotas of a node, or of a stream within its node's.
type allowance struct {
	quotas [len(cost{})]*quota
	parent *allowance
}

func newAllowance(owner string, l workLimits, parent *allowance) *allowance {
	return &allowance{parent: parent, quotas: [...]*quota{
		costOps:         newQuota(owner, l.ops, "outstanding operations"),
		costWaiters:     newQuota(owner, l.waiters, "operations that may wait"),
		costOpBytes:     newQuota(owner, l.opBytes, "bytes of outstanding operations"),
		costUnsentBytes: newQuota(owner, l.unsentBytes, "bytes of unread results"),
		costRefusals:    newQuota(owner, l.refusals, "unread refusals"),
	}}
}

// take takes all of c or none.
func (a *allowance) take(c cost, p priority) *v1.Error {
	if a == nil {
		return nil
	}
	for i, q := range a.quotas {
		if full := q.take(c[i], p); full != nil {
			a.giveOwn(c[:i])
			return full
		}
	}
	full := a.parent.take(c, p)
	if full != nil {
		a.giveOwn(c[:])
	}
	return full
}

func (a *allowance) give(c cost) {
	for ; a != nil; a = a.parent {
		a.giveOwn(c[:])
	}
}

func (a *allowance) giveOwn(amounts []int64) {
	for i, n := range amounts {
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
