package backup

import (
	"context"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// The node says how long to rest after each page of its store. One of 0.6.0 does not, and gets this many times the page's time.
const (
	restsOfAnOldNode = 6
	longestRest      = 200 * time.Millisecond
)

func restAfter(page *v1.ReadTasksResponse, took time.Duration) time.Duration {
	if page.RestUs == nil && page.WritesPerS > 0 {
		return min(restsOfAnOldNode*took, longestRest)
	}
	return time.Duration(page.GetRestUs()) * time.Microsecond
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

// every calls do again and again, each time a period after the last call began.
func every(ctx context.Context, period time.Duration, do func() error) error {
	for {
		began := time.Now()
		if err := do(); err != nil {
			return err
		}
		if err := sleep(ctx, period-time.Since(began)); err != nil {
			return err
		}
	}
}
