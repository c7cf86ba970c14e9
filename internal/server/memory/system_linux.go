package memory

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// fromAddressSpace allows for the runtime and the C library, which reserve 2 to 3 GiB that they never use.
func fromAddressSpace() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_AS, &limit)
	return limit.Cur / 4, err
}

const hugePageBytes = 2 * mib

// early is allocated before main runs, so it lies near the heap's start. The heap grows upwards.
var early = make([]byte, 64)

// hugePages asks for huge pages for the heap as it grows. A node's reads are scattered, and in a
// virtual machine each miss of the TLB is dear. The runtime leaves huge pages to the system, where
// many distributions give them only on request.
type hugePages struct{ covered uintptr }

// cover only gives advice, so a kernel that refuses it or an address outside the heap does no harm.
func (h *hugePages) cover(heapBytes uint64) {
	start, size := uintptr(unsafe.Pointer(&early[0]))&^(hugePageBytes-1), uintptr(heapBytes)&^(hugePageBytes-1)
	if size <= h.covered {
		return
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, size, unix.MADV_HUGEPAGE)
	// What the heap has just grown into has small pages already.
	for ; h.covered < size; h.covered += hugePageBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+h.covered, hugePageBytes, unix.MADV_COLLAPSE)
	}
}
