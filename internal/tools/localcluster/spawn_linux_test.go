package localcluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpawnPinsTheChildAndNotItsOwnThread(t *testing.T) {
	runtime.LockOSThread()
	var before, after unix.CPUSet
	if err := unix.SchedGetaffinity(0, &before); err != nil || before.Count() < 2 {
		t.Skip("it needs two cores", err)
	}
	cpu := 0
	for !before.IsSet(cpu) {
		cpu++
	}
	var out strings.Builder
	child := exec.Command("grep", "Cpus_allowed_list", "/proc/self/status")
	child.Stdout = &out
	if err := spawn(child, []int{cpu}); err != nil {
		t.Fatal(err)
	}
	if err := child.Wait(); err != nil || !strings.HasSuffix(out.String(), fmt.Sprintf("\t%d\n", cpu)) {
		t.Errorf("the child was to run on CPU %d: %q, %v", cpu, out.String(), err)
	}
	if err := unix.SchedGetaffinity(0, &after); err != nil || after != before {
		t.Errorf("the thread has %d of its %d cores left: %v", after.Count(), before.Count(), err)
	}
}
