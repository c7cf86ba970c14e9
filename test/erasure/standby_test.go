package erasure

import (
	"os/exec"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestErasureReachesAStandby(t *testing.T) {
	first := startWithSecrets(t)
	second := &cluster{tb: t, Cluster: clustertest.StartWith(t, localcluster.Options{Empty: true, ExtraArgs: []string{"--erase-within", within.String()}})}
	standby := func(command string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t, "intentledger"), "standby", command, "--from", first.Nodes[0].Addr, "--addr", second.Nodes[0].Addr)
		cmd.Env = []string{"TMPDIR=" + t.TempDir()}
		return cmd
	}
	await := func(marker string, present bool) {
		for _, n := range second.Nodes {
			second.until(2*within, func() string {
				if files, _ := second.search(n, marker); len(files) > 0 != present {
					return "the standby's " + n.Name + " is not as it should be about " + marker
				}
				return ""
			})
		}
	}
	first.must(standby("init").Run())
	follow := standby("follow")
	first.must(follow.Start())
	t.Cleanup(func() { _ = follow.Wait() })
	await(secret, true)
	first.tombstoneSecrets()
	await(secret, false)
	await(kept, true)
}
