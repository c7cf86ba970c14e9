package memory

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// fromAddressSpace allows for the runtime and the C library, which reserve 2 to 3 GiB that they never use.
func fromAddressSpace() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_AS, &limit)
	return limit.Cur / 4, err
}

// AdviseHugePages asks for huge pages for the addresses that the heap will grow into. A node's reads
// are scattered, and in a virtual machine each miss of the TLB is dear. The runtime leaves huge
// pages to the system, where many distributions give them only on request.
//
// Advice sticks only to addresses that are mapped, so it allocates them once, and touches none. It returns
// where each piece of pieceBytes begins, lowest first.
func AdviseHugePages(heapBytes int64) (starts []uintptr) {
	// The runtime clears the whole of an object that overlaps memory it has used before, which
	// would make all of one large object resident.
	const blockBytes = 8 * pieceBytes
	blocks := make([][]byte, heapBytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // A kernel without them refuses.
		for piece := range slices.Chunk(blocks[i], pieceBytes) {
			starts = append(starts, uintptr(unsafe.Pointer(unsafe.SliceData(piece))))
		}
	}
	clear(blocks)
	debug.FreeOSMemory()
	slices.Sort(starts)
	return starts
}

// touchPiece has the kernel back a piece with memory. That changes none of its bytes, whoever uses it by now.
func touchPiece(start uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, pieceBytes, unix.MADV_POPULATE_WRITE) // A kernel before 5.14 refuses.
}
