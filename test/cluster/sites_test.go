package cluster

import (
	"os/exec"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestARunningClusterIsGivenSitesAndOneOfThemLeads(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	load := startLoad(t, c.Addrs())
	cli := func(args ...string) string {
		out, _ := exec.CommandContext(t.Context(), clustertest.Binary(t, "intentledger"), append(args, "--addr", c.Nodes[0].Addr)...).CombinedOutput()
		return string(out)
	}
	for i, site := range []string{"oslo", "paris", "São Paulo"} {
		n := c.Nodes[i]
		must(t, n.Terminate())
		n.Argv = append(n.Argv, "--site", site)
		must(t, n.Start())
		until(t, "status shows the site", func() bool { return strings.Contains(cli("status"), site) && look(t, n).whole() })
	}
	for args, want := range map[string]string{"rome": `no node is in the site "rome"`, "oslo oslo": "twice", "": "at least one site"} {
		if got := cli(append([]string{"lead"}, strings.Fields(args)...)...); !strings.Contains(got, want) {
			t.Errorf("lead %s: %s", args, got)
		}
	}
	for _, step := range []struct {
		operand string
		leads   int
	}{{"paris, oslo", 12}, {"--anywhere", 4}} {
		until(t, "the leaders follow "+step.operand, func() bool {
			cli("lead", step.operand)
			_, leads := look(t, c.Nodes[0]).count(c.Nodes[1])
			return leads == step.leads && strings.Contains(cli("status"), "in order: paris, oslo") == (leads == 12)
		})
		load.awaitProgress()
	}
	load.audit()
}
