package nodes

import (
	"errors"
	"fmt"
	"os"
	"runtime"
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
	if own.Count() <= nodes*each {
		return nil, fmt.Errorf("%d nodes of %d cores and a generator need more than the %d cores here", nodes, each, own.Count())
	}
	reserved := make([][]int, nodes)
	for cpu, taken := 0, 0; taken < nodes*each; cpu++ {
		if own.IsSet(cpu) {
			own.Clear(cpu)
			reserved[taken/each] = append(reserved[taken/each], cpu)
			taken++
		}
	}
	// A new thread inherits its maker's cores, so the second pass finds any made during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return nil, err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &own); err != nil && !errors.Is(err, unix.ESRCH) {
				return nil, err
			}
		}
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), own.Count()))
	return reserved, nil
}

// InMemory is true for a folder where fsync costs nothing.
func InMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
