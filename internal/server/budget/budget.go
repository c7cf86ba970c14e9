// Package budget bounds the memory of the calls that a node has in hand, and of their answers.
//
// A node has one Budget of bytes. Each namespace has an account with it, and each stream one with its
// namespace's. Two rules decide what is refused first as it fills: the Priority of a request, and that
// no Use but Plain may take more than its part. All of it is safe on any goroutine.
package budget

import (
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A Use is what bytes are held for.
type Use uint8

// The uses. All but Plain can fill a budget with few requests, or hold it for long.
const (
	Plain   Use = iota
	Waiting     // An operation that may be parked.
	Large       // An operation of many bytes.
	Unread      // A result that its client has not taken.
	Polling     // A poll for chores that may be parked.
	uses
)

// Limits has the limit of the whole at Plain, and that of each other use's part.
type Limits [uses]int64

// A Cost is what has been taken, for each use.
type Cost [uses]int64

// Add adds another cost.
func (c *Cost) Add(more Cost) {
	for use, n := range more {
		c[use] += n
	}
}

// A Priority is how much of a limit may be in use, in sixteenths, before a request is refused.
type Priority int64

// The priorities.
const (
	NewWork Priority = 12 // Begin, reads, settings and administration.
	Ongoing Priority = 14 // Claim, Decide and Resolve.
	Urgent  Priority = 16 // What ends work, or keeps it from being orphaned.
	// Brief is for a refusal, or a modest result for a client that reads. They are owed even when all is full.
	Brief Priority = 18
	// lightUser is any request of a namespace that holds less than one AssuredPart of a limit.
	lightUser Priority = 20
)

// AssuredPart of a limit is to be had by each namespace, whatever one other holds.
const AssuredPart = 16

// Of returns how much of a limit may be in use.
func (p Priority) Of(limit int64) int64 { return limit * int64(p) / int64(Urgent) }

// A Budget grants a request of any size while there is room at all, so that nothing is too large to
// be served ever. So the last grant may overshoot.
type Budget struct {
	limits Limits
	full   *[uses]*v1.Error   // Shared by all refusals, so never changed.
	used   [uses]atomic.Int64 // At Plain, by all uses together.

	parent      *Budget // It is charged too.
	isNamespace bool
}

const (
	retryAfterMs = 100
	// RetryLargeAfterMs is longer, since a large message is read whole each time that it is refused.
	RetryLargeAfterMs = 1000
)

// New returns a budget of bytes. owner names its holder in refusals.
func New(owner string, l Limits) *Budget {
	full := &[uses]*v1.Error{
		Plain:   LimitError(owner, l[Plain], "bytes of outstanding operations and unread results"),
		Waiting: LimitError(owner, l[Waiting], "bytes of operations that may wait"),
		Large:   LimitError(owner, l[Large], "bytes of outstanding large operations"),
		Unread:  LimitError(owner, l[Unread], "bytes of unread results"),
		Polling: LimitError(owner, l[Polling], "bytes of polls that wait for chores"),
	}
	full[Large].Refusal.RetryAfterMs = RetryLargeAfterMs
	return &Budget{limits: l, full: full}
}

// NewCount returns a budget of something else that is scarce, which has only Plain uses.
func NewCount(owner string, limit int64, unit string) *Budget {
	return &Budget{limits: Limits{Plain: limit}, full: &[uses]*v1.Error{Plain: LimitError(owner, limit, unit)}}
}

// LimitError is the refusal for want of room.
func LimitError(owner string, limit int64, unit string) *v1.Error {
	return &v1.Error{
		Code:    uint32(connect.CodeResourceExhausted),
		Message: fmt.Sprintf("this %s is at or near its limit of %d %s", owner, limit, unit),
		Refusal: &v1.Refusal{RetryAfterMs: retryAfterMs},
	}
}

// ForNamespace returns an account with b. One namespace may fill b, but not keep another from its AssuredPart.
func (b *Budget) ForNamespace() *Budget {
	return &Budget{limits: b.limits, full: b.full, parent: b, isNamespace: true}
}

// Within returns an unused budget with b's limits, whose use counts towards parent too.
func (b *Budget) Within(parent *Budget) Budget {
	return Budget{limits: b.limits, full: b.full, parent: parent}
}

// Used is how much is held for a use. At Plain it is the whole.
func (b *Budget) Used(use Use) int64 { return b.used[use].Load() }

// Full is the refusal at a use's limit.
func (b *Budget) Full(use Use) *v1.Error { return b.full[use] }

// Light reports whether a namespace holds less than its AssuredPart of the whole, and of a use's part.
func (b *Budget) Light(use Use) bool {
	return b.isNamespace && b.Used(Plain) < b.limits[Plain]/AssuredPart && b.Used(use) < b.limits[use]/AssuredPart
}

// Take takes n for a use, or says which limit stands against that.
func (b *Budget) Take(use Use, n int64, p Priority) *v1.Error {
	if b == nil || n == 0 {
		return nil
	}
	if b.Light(use) {
		p = lightUser
	}
	full := b.takeOwn(use, n, p)
	if full == nil {
		full = b.parent.Take(use, n, p)
	}
	if full != nil {
		b.add(use, -n)
	}
	return full
}

// takeOwn takes n even if it refuses.
func (b *Budget) takeOwn(use Use, n int64, p Priority) *v1.Error {
	whole, part := b.add(use, n)
	wholeAt := p
	if use != Plain {
		wholeAt-- // Several uses together would otherwise leave no room for small commits and renewals.
	}
	switch {
	case part-n >= p.Of(b.limits[use]):
		return b.full[use]
	case whole-n >= wholeAt.Of(b.limits[Plain]):
		return b.full[Plain]
	}
	return nil
}

func (b *Budget) add(use Use, n int64) (whole, part int64) {
	whole = b.used[Plain].Add(n)
	if use == Plain {
		return whole, whole
	}
	return whole, b.used[use].Add(n)
}

// Return gives back what was taken for a use.
func (b *Budget) Return(use Use, n int64) {
	for ; b != nil && n != 0; b = b.parent {
		if whole, part := b.add(use, -n); whole < 0 || part < 0 {
			panic("more was given back than was taken: " + b.full[use].Message)
		}
	}
}

// ReturnAll gives back a cost.
func (b *Budget) ReturnAll(c Cost) {
	for use, n := range c {
		b.Return(Use(use), n)
	}
}
