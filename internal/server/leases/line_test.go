package leases

import (
	"testing"
	"time"
)

func TestOnlyALineThatMayHaveHeldAWorkerForLongProlongsLeasesForLong(t *testing.T) {
	for waited, want := range map[time.Duration]time.Duration{
		50 * time.Millisecond:  0,
		200 * time.Millisecond: 400 * time.Millisecond,
		2 * time.Second:        LongestLineOverrun,
	} {
		var l Lines
		for now := time.Minute; now <= 2*time.Minute; now += time.Second {
			l.Watch(now, waited)
		}
		if got := l.News(2 * time.Minute).Overrun; got != want {
			t.Errorf("a minute of waits of %v prolongs leases by %v, want %v", waited, got, want)
		}
	}
}
