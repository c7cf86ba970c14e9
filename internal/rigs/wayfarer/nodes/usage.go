package nodes

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Usage is what processes have taken: CPU in seconds, resident memory in MiB.
type Usage struct{ CPU, RSS, PeakRSS float64 }

// statFields returns the fields of a stat file from the third, the state.
func statFields(path string) []string {
	stat, _ := os.ReadFile(path) // A process that has gone has no fields.
	return strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
}

// UsageOf is zero for a process that has ended, and where there is no /proc.
func UsageOf(pid int) (u Usage) {
	if fields := statFields(fmt.Sprintf("/proc/%d/stat", pid)); len(fields) > 12 {
		user, _ := strconv.ParseFloat(fields[11], 64)
		system, _ := strconv.ParseFloat(fields[12], 64)
		u.CPU = (user + system) / 100
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	mib := func(key string) (kib float64) {
		_, rest, _ := strings.Cut(string(status), key)
		_, _ = fmt.Sscan(rest, &kib)
		return kib / 1024
	}
	u.RSS, u.PeakRSS = mib("VmRSS:"), mib("VmHWM:")
	return u
}

// frozen is false while a thread of a process that was told to stop may still be writing.
func frozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		if fields := statFields(path); len(fields) > 0 && !strings.Contains("TZX", fields[0]) {
			return false
		}
	}
	return true
}
