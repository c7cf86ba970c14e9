//go:build browser

package console

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// TestInABrowser gives each script a cluster of its own, as harness.js expects it.
func TestInABrowser(t *testing.T) {
	for script, secure := range map[string]bool{
		"review.test.js": false, "trips.test.js": false, "honest.test.js": false, "cluster.test.js": false, "keys.test.js": true,
		"search.test.js": false,
		"jobs.test.js":   false, "sheet.test.js": false, "late.test.js": false, "moved.test.js": false, "people.test.js": true,
		"money.test.js": false, "accounts.test.js": false, "figures.test.js": false, "finance.test.js": false,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			c := clustertest.StartWith(t, localcluster.Options{Secure: secure})
			var pids []int
			for _, n := range c.Nodes {
				pids = append(pids, n.Pid())
			}
			cluster := must(json.Marshal(map[string]any{"addrs": c.Addrs(), "pids": pids, "key": c.Credentials.Key}))
			node := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", script)
			node.Env = append(os.Environ(), "CLUSTER="+string(cluster), "NODE_EXTRA_CA_CERTS="+c.Credentials.CAFile)
			out, err := node.CombinedOutput()
			if t.Logf("\n%s", out); err != nil {
				t.Fatal(err)
			}
		})
	}
}
