package memory

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// A process with cgo has several threads by now, and each has used C's allocator.
func TestNoThreadHasAnArenaOfItsOwn(t *testing.T) {
	const arena = 64 * mib // glibc reserves so much for each, at a multiple of that, and uses it from the start.
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	var lastStart, lastEnd uint64
	var lastRights string
	for line := range strings.Lines(string(maps)) {
		var start, end uint64
		var rights string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &rights); err != nil {
			t.Fatal(err)
		}
		barelyUsed := lastRights == "rw-p" && rights == "---p" && start == lastEnd && start-lastStart < mib
		if barelyUsed && lastStart%arena == 0 && end-lastStart == arena {
			t.Errorf("there is an arena at %x", lastStart)
		}
		lastStart, lastEnd, lastRights = start, end, rights
	}
}
