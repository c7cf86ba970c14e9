package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestAFilledRoomCountsAsInUseAndNotAsGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	before := readHeap()
	before.goal = before.live + 50*mib
	fillRoom(before)
	if now := readHeap(); now.allocated < before.allocated {
		t.Errorf("the allocated bytes went back by %d", before.allocated-now.allocated)
	}
	runtime.ReadMemStats(&runtime.MemStats{}) // Only now has the runtime counted the last filler.
	if after := readHeap(); after.objects < before.live+45*mib || after.objects > before.goal || after.allocated-before.allocated > mib {
		t.Errorf("the heap went from %+v to %+v", before, after)
	}
}

// readHeap keeps its count from going back, which would hide fillers that were counted and never allocated.
func TestAFillingCountsWhatItAllocates(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	h := readHeap()
	h.goal = h.live + 50*mib
	var before, after runtime.MemStats
	countedBefore := filled.bytes
	runtime.ReadMemStats(&before)
	fillRoom(h)
	runtime.ReadMemStats(&after)
	counted, allocated := filled.bytes-countedBefore, after.TotalAlloc-before.TotalAlloc
	if counted > allocated || allocated > counted+mib {
		t.Errorf("it counted %d bytes, and the runtime %d", counted, allocated)
	}
}
