package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawn starts cmd from a locked thread. The child has its own process group, so Ctrl-C
// reaches only its owner, and it does not outlive an owner that is killed.
func spawn(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		var own, set unix.CPUSet
		if err := unix.SchedGetaffinity(0, &own); err != nil {
			return err
		}
		// This may be the main thread, whose CPUs pass for the whole process's.
		defer func() { _ = unix.SchedSetaffinity(0, &own) }()
		for _, cpu := range cpus {
			set.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

// awaitStop returns once every thread of a child has stopped, or it has ended. It leaves the child to be waited for.
func awaitStop(pid int) error {
	for {
		var info unix.Siginfo
		switch err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); {
		case errors.Is(err, unix.ECHILD):
			return nil
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
}
