package backup

import (
	"context"
	"fmt"
	"time"
)

const (
	// A switch begins once the standby is no further behind than this.
	closeEnough = time.Second
	// It gives up once the standby has every partition, and has come no closer for this long.
	chaseFor = time.Minute
)

// A chase is the closest that the standby has come, and when.
type chase struct {
	closest time.Duration
	at      time.Time
}

func (c *chase) note(now time.Time, behind time.Duration) error {
	if c.at.IsZero() || behind < c.closest {
		c.closest, c.at = behind, now
	}
	if now.Sub(c.at) < chaseFor {
		return nil
	}
	return fmt.Errorf("the standby does not catch up, so the switch has not begun: it must come within %v, and has come no closer than %v. "+
		"Stop intentledger standby follow, give the standby more CPU, or wait for less load, and run this again", closeEnough, c.closest.Round(time.Millisecond))
}

func (r *Relay) awaitClose(ctx context.Context) (err error) {
	for c := new(chase); err == nil; err = sleep(ctx, askForSealEvery) {
		reached, of, at := r.tasksReached()
		if reached < of {
			continue
		}
		if time.Since(at) < closeEnough {
			return nil
		}
		if err := c.note(time.Now(), time.Since(at)); err != nil {
			return err
		}
	}
	return err
}
