package memory

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestOnlyAHeapThatGrowsBrisklyIsGivenARunway(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	touches := 0
	h := heap{live: 8 * mib, held: 8 * mib}
	p := pacer{roomyHeap: 256 * mib, runway: runway{starts: make([]uintptr, 128), touch: func(uintptr) { touches++ }}}
	look := func(bytesPerS uint64) {
		grown := bytesPerS / uint64(time.Second/lookEvery)
		h.at, h.allocated, h.held = h.at.Add(lookEvery), h.allocated+grown, h.held+grown
		p.pace(h)
	}
	for range 20 * time.Second / lookEvery {
		look(mib)
	}
	if touches > 0 {
		t.Fatalf("a slow heap had %d pieces touched", touches)
	}
	for range time.Second / lookEvery {
		if look(40 * mib); p.runway.end() < int64(h.held)+pieceBytes {
			t.Fatalf("at %d MiB, the runway ends at %d", h.held/mib, p.runway.end()/mib)
		}
	}
}

func TestOnlyAHeapWithMuchLiveOutgrowsTheRoomyOne(t *testing.T) {
	for _, c := range []struct{ liveMiB, mibPerS, touchedMiB, heapMiB int64 }{
		{liveMiB: 50, mibPerS: 300, touchedMiB: 4096, heapMiB: 1088},
		{liveMiB: 50, mibPerS: 15, touchedMiB: 4096, heapMiB: 700},
		{liveMiB: 300, mibPerS: 20, touchedMiB: 4096, heapMiB: 1088},
		{liveMiB: 300, mibPerS: 300, touchedMiB: 4096, heapMiB: 1088},
		{liveMiB: 800, mibPerS: 300, touchedMiB: 4096, heapMiB: 2400},
		{liveMiB: 1400, mibPerS: 300, touchedMiB: 8192, heapMiB: 4096},
		{liveMiB: 800, mibPerS: 20, touchedMiB: 4096, heapMiB: 2000},
		{liveMiB: 600, mibPerS: 300, touchedMiB: 1500, heapMiB: 1500},
	} {
		p := pacer{roomyHeap: 1088 * mib, largestHeap: 4096 * mib, wanted: float64(c.mibPerS*mib) * collectEvery.Seconds()}
		if got := c.liveMiB + int64(p.room(float64(c.liveMiB*mib), c.touchedMiB*mib))/mib; got != c.heapMiB {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
