package upkeep

import (
	"testing"
	"time"
)

func TestErasureComesSoonerWhenItIsCheap(t *testing.T) {
	for _, test := range []struct {
		stateBytes   int64
		within, want time.Duration
	}{
		{0, DefaultEraseWithin, time.Minute},
		{6 << 30, DefaultEraseWithin, 3072 * time.Second},
		{1 << 40, DefaultEraseWithin, 12 * time.Hour},
		{0, 20 * time.Second, 5 * time.Second},
		{6 << 30, 20 * time.Second, 10 * time.Second},
	} {
		if got := erasureWait(test.stateBytes, test.within); got != test.want {
			t.Errorf("%d bytes within %v: it waits %v, want %v", test.stateBytes, test.within, got, test.want)
		}
	}
}
