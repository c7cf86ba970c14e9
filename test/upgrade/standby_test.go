package upgrade

import (
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
)

// The steps are those of docs/standby.md. The load's audit finds any acknowledged write that they lose.
func TestAClusterOfTheLastReleaseAndItsStandbyAreUpgradedAndSwitched(t *testing.T) {
	old, this := lastAndThis(t)
	first, firstAddrs := startNodes(t, old, localcluster.Options{Nodes: 6, Partitions: 12})
	second, secondAddrs := startNodes(t, old, localcluster.Options{Nodes: 3, Empty: true})
	standby := func(b build, args ...string) *exec.Cmd {
		both := []string{"--from", strings.Join(firstAddrs, ","), "--addr", strings.Join(secondAddrs, ",")}
		command := exec.CommandContext(t.Context(), b.path, slices.Concat([]string{"standby"}, args, both)...)
		command.Env, command.Stdout, command.Stderr = []string{"TMPDIR=" + t.TempDir()}, t.Output(), t.Output()
		return command
	}
	follow := func(b build) *exec.Cmd {
		command, began := standby(b, "follow"), time.Now()
		must(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // It may have been waited for.
		until(t, "the standby has caught up", func() bool {
			waited, behind := time.Since(began), second[0].status().BehindMs
			return behind != nil && int64(*behind) < waited.Milliseconds()
		})
		return command
	}
	must(t, standby(old, "init", "--partitions", "5").Run())
	endLoad := keepLoaded(t, firstAddrs)
	first[0].awaitWork()
	following := follow(old)
	folder := t.TempDir()
	backup := func(b build, args ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), b.path, append([]string{"backup", "--to", folder, "--addr", strings.Join(firstAddrs, ",")}, args...)...)
		command.Env, command.Stdout, command.Stderr = []string{}, t.Output(), t.Output()
		return command
	}

	t.Log("Until the level has risen, either release can go on with the other's backup.")
	for _, b := range []build{old, this, old} {
		must(t, backup(b).Run())
	}
	backingUp := backup(this, "--follow")
	must(t, backingUp.Start())

	t.Log("The standby comes first, and the command that follows with it.")
	for _, n := range second {
		must(t, n.Terminate())
		n.start(this)
		until(t, n.Name+" is back", func() bool { return n.status().Serving })
	}
	must(t, following.Process.Kill())
	following = follow(this)

	for _, n := range first {
		n.restart(this)
	}
	until(t, "the level has risen", func() bool { return first[0].status().Level == this.level })
	first[0].awaitWork()
	must(t, backingUp.Process.Signal(syscall.SIGTERM))
	must(t, backingUp.Wait())
	must(t, backup(this).Run()) // It checks the whole folder.
	endLoad(func() { must(t, standby(this, "switch", "--max-pause", "1m").Run()) })
	must(t, following.Wait())
}
