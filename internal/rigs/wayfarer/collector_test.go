package wayfarer

import (
	"runtime/debug"
	"testing"
	"time"

	"intentledger/internal/rigs/wayfarer/workload"
)

func TestTheGeneratorCollectsBeforeAWindowThatBeginsInTheWarmUp(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	w := &workload.Workload{Warmup: 30 * time.Second, Duration: 76 * time.Second, Events: []workload.Event{{At: 45 * time.Second}}}
	if at := newCollector(w, 1).planned; at <= 0 || at >= 15*time.Second {
		t.Errorf("it collects at %v", at)
	}
}
