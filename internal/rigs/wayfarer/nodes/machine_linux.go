package nodes

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// ReserveCPUs sets cores aside for each node, and moves this process to the rest of those
// that it may use.
func ReserveCPUs(nodes, each int) ([][]int, error) {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return nil, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < own.Count(); cpu++ {
		if own.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	reserved, err := allotCPUs(cpus, nodes, each)
	if err != nil {
		return nil, err
	}
	return reserved, useCPUs(slices.Concat(reserved...), false)
}

// useCPUs adds cores to those on which this process runs, or takes them away.
func useCPUs(cpus []int, use bool) error {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &own); err != nil {
		return err
	}
	for _, cpu := range cpus {
		if own.Clear(cpu); use {
			own.Set(cpu)
		}
	}
	// A new thread inherits its maker's cores, so the second pass finds any made during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &own); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	if use {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(cpus))
	} else {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), own.Count()))
	}
	return nil
}

// Touch has the kernel back a piece of memory with pages, large ones if it can.
func Touch(piece []byte) {
	_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // Small pages will do.
	for i := 0; i < len(piece); i += os.Getpagesize() {
		piece[i] = 1
	}
}

// GrowFileTable makes room for this many open files. Every dial stalls while the kernel doubles the table.
func GrowFileTable(files int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if last, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, int(min(uint64(files), limit.Cur-1))); err == nil {
		_ = unix.Close(last)
	}
}

// InMemory is true for a folder where fsync costs nothing.
func InMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
