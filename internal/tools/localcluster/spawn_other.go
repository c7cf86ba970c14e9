//go:build unix && !linux

package localcluster

import (
	"errors"
	"os/exec"
	"syscall"
)

// spawn starts cmd in its own process group, so Ctrl-C reaches only its owner.
func spawn(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("pinning a node to CPUs needs Linux")
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}

// awaitStop cannot wait here without taking the child's exit from its owner.
func awaitStop(int) error { return nil }
