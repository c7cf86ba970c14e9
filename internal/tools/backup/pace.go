package backup

import (
	"context"
	"time"
)

// After a page a backup rests for as long as the page took, once for each restPerWrites a second
// that the node serves. So an idle cluster is copied at full speed, and a node that is slow to
// answer is asked less. journal/backup.md has the measurements.
const (
	restPerWrites = 250
	mostRests     = 24
	longestRest   = 200 * time.Millisecond
	// The log must be read as fast as it grows, so its pages rest this many times less.
	logHurry = 4
)

func rest(ctx context.Context, took time.Duration, writesPerS uint64) error {
	return sleep(ctx, min(took*time.Duration(min(writesPerS/restPerWrites, mostRests)), longestRest))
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
