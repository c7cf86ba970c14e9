package rules

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A server that is overrun drops requests, or answers 500. If such calls are assumed, a burst loses them with no sign.
// So those go only so many at a time. See journal/one-calls-trouble.md.

const (
	// usualCapacity lets two gateways share an nginx with its default of 512 connections, of which a request takes two.
	usualCapacity = 100
	// longestHold is how long a call keeps its place while the ledger holds it up, as when its task has a call in doubt.
	longestHold = time.Second
)

// ErrCrowded is the error of a call that waited in vain for its place.
var ErrCrowded = errors.New("too many calls to its provider are in progress")

// A Line bounds the calls that are under way at one provider. A nil one does not.
type Line struct{ places *semaphore.Weighted }

// NewLine takes the provider's capacity, or 0 if the file states none.
func NewLine(capacity uint32) *Line {
	return &Line{semaphore.NewWeighted(int64(cmp.Or(capacity, usualCapacity)))}
}

// A place is one call's. Its zero value is that of a call with no line.
type place struct {
	line  *Line
	held  atomic.Bool
	lapse *time.Timer
}

// await comes before the call's start is on record, since a death after that would lose the call.
func (p *place) await(ctx context.Context, line *Line) error {
	if line == nil {
		return nil
	}
	if line.places.Acquire(ctx, 1) != nil {
		return ErrCrowded
	}
	p.held.Store(true)
	p.line, p.lapse = line, time.AfterFunc(longestHold, p.leave)
	return nil
}

// keep makes the place last until leave. If it has lapsed, the call waits again.
func (p *place) keep(ctx context.Context) error {
	if p.line == nil || p.lapse.Stop() {
		return nil
	}
	if p.leave(); p.line.places.Acquire(ctx, 1) != nil {
		return ErrCrowded
	}
	p.held.Store(true)
	return nil
}

func (p *place) leave() {
	if p.held.Swap(false) {
		p.line.places.Release(1)
	}
}
