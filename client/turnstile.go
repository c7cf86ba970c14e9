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
// A job that has waited for backlogAfter is part of a backlog, which fresh jobs must not wait behind. It steps
// aside, and only backlogWidth such jobs stand in the line at once. The ledger is told too.
const (
	turnstileWidth, backlogWidth = 8, 64
	backlogAfter                 = time.Second
)

var turnstile, backlog = make(chan struct{}, turnstileWidth), make(chan struct{}, backlogWidth)

func opensWork(op *v1.Op) bool { return op.GetBegin() != nil || op.GetSetTask() != nil }

// passTurnstile returns the request to send. It also returns if ctx ends.
func passTurnstile(ctx context.Context, op *v1.Op) *v1.Op {
	if !op.IsBacklog() && enterFresh(ctx) {
		leaveTurnstile()
		return op
	}
	if enter(ctx, backlog, nil) {
		if enter(ctx, turnstile, nil) {
			leaveTurnstile()
		}
		<-backlog
	}
	return asBacklog(op)
}

func enterFresh(ctx context.Context) bool {
	select {
	case turnstile <- struct{}{}: // Most need no timer.
		return true
	default:
		return enter(ctx, turnstile, time.After(backlogAfter))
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

func leaveTurnstile() {
	runtime.Gosched()
	<-turnstile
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
