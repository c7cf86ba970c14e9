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
