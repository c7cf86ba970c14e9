// Package requests checks and normalizes what clients ask, before it enters a log, and says what a request means by itself.
// It sees no task. A Checker has one method for each kind of request, and the table in ledger/operations.go picks it.
package requests

import (
	"fmt"
	"unicode/utf8"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// A Checker keeps the first problem that it meets. A request may be nil until a check of
// one of its fields has passed, so fields are read with getters and set only after ok.
type Checker struct{ problem string }

func (c *Checker) Err() *v1.Error {
	if c.problem == "" {
		return nil
	}
	return &v1.Error{Code: uint32(connect.CodeInvalidArgument), Message: c.problem}
}

// each checks a list. check names its fields relative to the element.
func each[T any](c *Checker, field string, list []T, limit int, check func(T)) {
	c.count(field, len(list), limit)
	for i := 0; i < len(list) && c.ok(); i++ {
		check(list[i])
		if !c.ok() {
			c.problem = fmt.Sprintf("%s[%d]%s", field, i, c.problem)
		}
	}
}

func (c *Checker) name(field, s string) {
	if s == "" {
		c.fail(field, "is empty; it must be 1 to %d bytes", limits.MaxNameBytes)
	}
	c.text(field, s, limits.MaxNameBytes)
}

func (c *Checker) text(field, s string, limit int) {
	c.size(field, len(s), limit)
	if c.ok() && !utf8.ValidString(s) {
		c.fail(field, "is not valid UTF-8")
	}
}

func (c *Checker) payload(field string, b []byte) { c.size(field, len(b), limits.MaxPayloadBytes) }

func (c *Checker) size(field string, n, limit int) {
	if n > limit {
		c.fail(field, "is %d bytes; the limit is %d", n, limit)
	}
}

func (c *Checker) count(field string, n, limit int) {
	if n > limit {
		c.fail(field, "has %d entries; the limit is %d", n, limit)
	}
}

func (c *Checker) atMost(field string, n, limit uint32) {
	if n > limit {
		c.fail(field, "is %d; the limit is %d", n, limit)
	}
}

// amount has no upper limit, because budgets add amounts in 128 bits.
func (c *Checker) amount(field string, n int64) {
	if n < 0 {
		c.fail(field, "is %d; it must not be negative", n)
	}
}

// enum refuses the unspecified value as well as an unknown one.
func (c *Checker) enum(field string, value int32, names map[int32]string) {
	if value == 0 {
		c.fail(field, "is missing")
	} else if names[value] == "" {
		c.fail(field, "has the unknown value %d", value)
	}
}

func (c *Checker) ok() bool { return c.problem == "" }

func (c *Checker) fail(field, format string, args ...any) {
	if c.ok() {
		c.problem = field + " " + fmt.Sprintf(format, args...)
	}
}

// Whole checks what any operation has, once its request has been checked.
func (c *Checker) Whole(op *v1.Op) {
	c.atMost("wait_ms", op.WaitMs(), limits.MaxWaitMs)
	if size := op.SizeVT(); size > limits.MaxRequestBytes {
		c.fail("the request", "is %d bytes; the limit is %d", size, limits.MaxRequestBytes)
	}
}

// NoRequest refuses an operation that is empty, or of a later release.
func (c *Checker) NoRequest(any) { c.fail("request", "is missing") }

func howMany(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if holds {
			n++
		}
	}
	return n
}
