package client

import (
	"testing"
	"time"
)

// No clock can judge this: one stall of the process fires all timers together.
func TestPausesForOverloadAreSpreadOut(t *testing.T) {
	const callers, asked = 40, 200 * time.Millisecond
	shortest, longest := time.Hour, time.Duration(0)
	for range callers {
		pause := overloadPause(asked, 0)
		shortest, longest = min(shortest, pause), max(longest, pause)
	}
	if shortest < asked || longest-shortest < asked/4 {
		t.Errorf("pauses were %v to %v; want at least %v, and spread out", shortest, longest, asked)
	}
}
