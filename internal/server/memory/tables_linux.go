package memory

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// gatherTables asks for huge pages under the runtime's own tables, which a mark reads at random. They lie outside the
// heap, at addresses that the runtime does not tell. So this takes every unnamed mapping that is mostly resident.
func gatherTables() {
	text, _ := os.ReadFile("/proc/self/smaps")
	var start, end, residentKiB uintptr
	unnamed := false
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"):
			_, _ = fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			unnamed = len(fields) == 5 && fields[1] == "rw-p"
		case fields[0] == "Rss:":
			_, _ = fmt.Sscan(fields[1], &residentKiB)
		case fields[0] == "VmFlags:" && unnamed && !strings.Contains(line, " hg") && 2*residentKiB<<10 > end-start:
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
