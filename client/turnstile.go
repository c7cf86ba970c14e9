package client

import (
	"context"
	"runtime"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// After an outage a process may have more jobs than its cores can carry. If it began them all, renewals would wait
// behind them for longer than a lease, and the retries of the fenced attempts would keep it so.
//
// So only turnstileWidth requests that open work are sent for each round of the process's runnable goroutines. With
// cores to spare a round takes microseconds. With none, the attempts that have begun go first, and the other jobs
// sleep in the order of their arrival. All clients share the turnstile, as they share the cores.
//
// A job that has waited for stepAsideAfter steps aside, so that fresh jobs need not wait behind it. Only backlogWidth
// such jobs stand in the line or await their answers at once. One that has waited for backlogAfter tells the ledger, which
// answers it when it has time to spare. So a backlog sleeps in the process, and leaves at the ledger's pace.
//
// A Begin whose answer was lost never steps aside. Its lease may be running, and cannot be renewed until it has one.
const (
	turnstileWidth, backlogWidth = 8, 256
	stepAsideAfter, backlogAfter = 250 * time.Millisecond, time.Second
	// A job whose answer takes longer waits for something else, such as a live attempt, and gives its place up.
	placeKeptFor = 2 * time.Second
)

type turnstile struct{ line, backlog chan struct{} }

func newTurnstile() *turnstile {
	return &turnstile{make(chan struct{}, turnstileWidth), make(chan struct{}, backlogWidth)}
}

var processTurnstile = newTurnstile()

func opensWork(op *v1.Op) bool { return op.GetBegin() != nil || op.GetSetTask() != nil }

// pass returns the request to send, and what to call once that is answered or given up. It also returns if ctx ends.
func (t *turnstile) pass(ctx context.Context, op *v1.Op, mayHaveLanded bool) (_ *v1.Op, answered func()) {
	if !opensWork(op) {
		return op, func() {}
	}
	if mayHaveLanded && enter(ctx, t.line, nil) || !op.IsBacklog() && t.enterFresh(ctx) {
		t.leave()
		return op, func() {}
	}
	steppedAside := time.Now()
	if !enter(ctx, t.backlog, nil) {
		return op, func() {}
	}
	if enter(ctx, t.line, nil) {
		t.leave()
	}
	if time.Since(steppedAside) > backlogAfter-stepAsideAfter {
		op = asBacklog(op)
	}
	timer := time.AfterFunc(placeKeptFor, func() { <-t.backlog })
	return op, func() {
		if timer.Stop() {
			<-t.backlog
		}
	}
}

func (t *turnstile) enterFresh(ctx context.Context) bool {
	select {
	case t.line <- struct{}{}: // Most need no timer.
		return true
	default:
		return enter(ctx, t.line, time.After(stepAsideAfter))
	}
}

func enter(ctx context.Context, places chan<- struct{}, timeUp <-chan time.Time) bool {
	select {
	case places <- struct{}{}:
		return true
	case <-timeUp:
	case <-ctx.Done():
	}
	return false
}

func (t *turnstile) leave() {
	runtime.Gosched()
	<-t.line
}

func asBacklog(op *v1.Op) *v1.Op {
	if op.IsBacklog() {
		return op
	}
	op = op.CloneVT()
	if begin := op.GetBegin(); begin != nil {
		begin.Backlog = true
	} else {
		op.GetSetTask().Backlog = true
	}
	return op
}
