// Package memory keeps a node within one limit. It divides the limit between the heap and the
// caches, paces the collector, and says when the node must stop taking new work.
package memory

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	mib = 1 << 20
	// LeastLimit is the smallest limit that leaves a node room to work.
	LeastLimit = 256 * mib
	// outsideBytes covers the program itself, and the store's batches and compactions.
	outsideBytes = 48 * mib

	// A node's rate grows with its cores, and so must the room that saves it work. These are for each core.
	idleTasksPerCore, roomyHeapPerCore = 24 * mib, 640 * mib
	largestHeapPerCore                 = 2048 * mib
	// The room was measured for these counts of cores, and no others.
	fewestCores, mostCores = 2, 8
)

// A Budget divides a limit. All are in bytes.
type Budget struct {
	Limit int64
	// StoreCache is the most that the store's cache may grow to. It lies outside Go's heap, except in
	// a build without cgo.
	StoreCache int64
	// Heap is all that Go's runtime may hold, garbage and stacks included.
	Heap int64
	// IdleTasks is the part of the heap for tasks with no work under way.
	IdleTasks int64
	// AfterSurge is how much more those may take just after many were busy, since their next steps may follow.
	AfterSurge int64
	// RoomyHeap is how far garbage may swell the heap, if that makes collections rarer.
	RoomyHeap int64
	// LargestHeap takes its place while much is live, since each collection then holds requests up for long.
	LargestHeap int64
}

// Divide returns the budget for a limit of at least LeastLimit. The room for idle tasks stops growing
// at the size that was measured, since the system's page cache uses the rest as well as they would.
func Divide(limit int64, cores int) Budget {
	counted := int64(min(max(cores, fewestCores), mostCores))
	cache := limit / 8
	// Go's limit is soft, and huge pages stay resident around memory that it has given back.
	margin := limit / 16
	heap := limit - outsideBytes - margin
	if cacheOutsideHeap {
		// The C allocator keeps up to three quarters as much again around the cache, and the margin covers only half.
		heap, cache = heap-cache, cache*3/4
	}
	// Garbage alone must not fill the heap's budget.
	roomy := min(counted*roomyHeapPerCore, heap*3/4)
	largest := min(counted*largestHeapPerCore, heap*3/4)
	return Budget{
		Limit: limit, StoreCache: cache, Heap: heap,
		IdleTasks: min(limit/24, counted*idleTasksPerCore), AfterSurge: limit / 12, RoomyHeap: roomy, LargestHeap: largest,
	}
}

// on returns the budget for a machine with so much memory. A limit that is all of it, as by default, says nothing of what else runs there.
func (b Budget) on(machine int64) Budget {
	if b.Limit >= machine {
		b.LargestHeap = max(b.RoomyHeap, min(b.LargestHeap, b.Heap/4))
	}
	return b
}

// Available is the least of the machine's memory, the container's, and what the process's limit
// of address space leaves.
func Available() int64 { return leastOf(memlimit.FromSystem, memlimit.FromCgroup, fromAddressSpace) }

// Default is the limit of a node that was given none.
func Default() int64 { return defaultWithin(Available(), leastOf(memlimit.FromCgroup)) }

// Share is the limit of each of so many nodes that run side by side.
func Share(nodes int) int64 { return max(Default()/int64(nodes), LeastLimit) }

// defaultWithin leaves a fifth of a container free. Go's limit is soft, and a
// container that passes its own is killed.
func defaultWithin(available, container int64) int64 {
	return min(available, max(container-container/5, LeastLimit))
}

func leastOf(limits ...memlimit.Provider) int64 {
	least := uint64(math.MaxInt64)
	for _, limit := range limits {
		if bytes, err := limit(); err == nil { // An error means that there is no such limit.
			least = min(least, bytes)
		}
	}
	return int64(least)
}
