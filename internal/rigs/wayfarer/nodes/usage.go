package nodes

import (
	"bytes"
	"fmt"
	"math"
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

// MachineTime is the time of all the machine's cores, in the kernel's ticks.
type MachineTime struct{ all, stolen float64 }

// ReadMachineTime is zero where there is no /proc.
func ReadMachineTime() (t MachineTime) {
	const stealColumn = 8 // The later ones are counted in earlier ones too.
	stat, _ := os.ReadFile("/proc/stat")
	line, _, _ := strings.Cut(string(stat), "\n")
	if fields := strings.Fields(line); len(fields) > stealColumn {
		for _, field := range fields[1 : stealColumn+1] {
			t.stolen, _ = strconv.ParseFloat(field, 64)
			t.all += t.stolen
		}
	}
	return t
}

// StealPercentSince returns the share of the time for which a virtual machine's host ran something else.
func (t MachineTime) StealPercentSince(earlier MachineTime) float64 {
	return math.Round(1000*(t.stolen-earlier.stolen)/max(t.all-earlier.all, 1)) / 10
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
