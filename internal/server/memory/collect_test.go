package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestOneLookAtTheHeapBringsOneCollectionAndLeavesTheSettings(t *testing.T) {
	const percent = 100_000
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	processors := runtime.GOMAXPROCS(0)
	AddSpareProcessor()
	defer runtime.GOMAXPROCS(processors)
	processors++
	runtime.GC()
	runtime.KeepAlive(make([]byte, 16*mib))

	seen := readHeap()
	collect(seen)
	collect(seen)
	if cycles := readHeap().cycles - seen.cycles; cycles != 1 {
		t.Errorf("there were %d collections", cycles)
	}
	if now, left := runtime.GOMAXPROCS(0), debug.SetGCPercent(percent); now != processors || left != percent {
		t.Errorf("it left %d of %d processors, and a percentage of %d", now, processors, left)
	}
}
