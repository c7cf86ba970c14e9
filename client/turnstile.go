package client

import (
	"context"
	"runtime"

	v1 "intentledger/api/intentledger/v1"
)

// After an outage a process may have more jobs than its cores can carry. If it began them all, renewals would
// wait behind them for longer than a lease, and the retries of the fenced attempts would keep it so.
//
// So only turnstileWidth requests that open work are sent for each round of the process's runnable goroutines. With
// cores to spare a round takes microseconds. With none, the attempts that have begun go first, and the other jobs
// sleep in the order of their arrival. All clients share the turnstile, as they share the cores.
const turnstileWidth = 8

var turnstile = make(chan struct{}, turnstileWidth)

func opensWork(op *v1.Op) bool { return op.GetBegin() != nil || op.GetSetTask() != nil }

// passTurnstile also returns if ctx ends.
func passTurnstile(ctx context.Context) {
	select {
	case turnstile <- struct{}{}:
		runtime.Gosched()
		<-turnstile
	case <-ctx.Done():
	}
}
