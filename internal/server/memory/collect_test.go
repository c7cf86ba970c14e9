package memory

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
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

var sink []byte

func TestAnEarlyCollectionGivesNoRoomBack(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	live := make([]byte, 32*mib)
	debug.FreeOSMemory()
	fill := func(percent uint64) heap {
		h := readHeap()
		for ; 100*h.objects < percent*h.goal; h = readHeap() {
			for range 128 {
				sink = bytes.Repeat([]byte{1}, 8<<10)
			}
		}
		return h
	}
	collect(fill(65))
	time.Sleep(100 * time.Millisecond) // For the sweep.
	full := readHeap()
	for range 2 { // The runtime spares what was in use just before.
		collect(fill(30))
		time.Sleep(500 * time.Millisecond)
	}
	if now := readHeap(); now.held < full.held*3/4 {
		t.Errorf("the heap went from %d MiB to %d", full.held/mib, now.held/mib)
	}
	runtime.KeepAlive(live)
}

func TestAMarkHasRoomToRunEvenIfLittleWasLive(t *testing.T) {
	const percent = 3000
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	sink = make([]byte, 4*mib)
	runtime.GC()
	h := readHeap()
	h.objects = h.goal / 2
	startMarking(h) // The heap is not really that large, so nothing starts.
	if goal := readHeap().goal; goal < h.objects+h.objects/10 || goal > h.objects+h.objects/4 {
		t.Errorf("a heap of %d MiB is marked with a goal of %d", h.objects/mib, goal/mib)
	}
}
