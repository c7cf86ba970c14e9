package wayfarer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowMetersHoldUpNoSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		began := time.Now()
		latest := readings(ctx, func() reading {
			time.Sleep(200 * time.Millisecond)
			return reading{at: time.Since(began)}
		})
		from, seen := time.Now(), map[time.Duration]bool{}
		for range 100 {
			seen[latest().at] = true
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(from); took != 10*time.Second || len(seen) != 6 {
			t.Errorf("100 samples took %v and saw %d readings: want 10s, and the first reading and one every 2 s", took, len(seen))
		}
		stop()
		time.Sleep(time.Minute)
	})
}
