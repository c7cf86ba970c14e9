package cluster

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestKillingAnyNodeUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	l := startLoad(t, c.Addrs())
	for _, node := range c.Nodes {
		l.awaitProgress()
		must(t, node.Kill())
		l.awaitProgress()
		must(t, node.Start())
	}
	l.audit()
}

func TestAMinorityRefusesAndATotalCrashLosesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	l := startLoad(t, c.Addrs())
	l.awaitProgress()
	must(t, c.Nodes[0].Kill())
	must(t, c.Nodes[1].Kill())
	for _, task := range []string{"trip-0-0", "trip-1-0", "trip-2-0", "trip-3-0", "trip-4-0", "trip-5-0"} {
		wantUnavailable(t, c.Nodes[2].Addr, "ListEffects", `{"task": "`+task+`"}`)
		wantUnavailable(t, c.Nodes[2].Addr, "Claim",
			`{"attempt": {"task": "`+task+`", "step": "s", "epoch": 1}, "claimId": "c", "intent": {"kind": "k"}, "provider": "hotel"}`)
	}
	must(t, c.Nodes[2].Kill())
	// Two intact disks are enough.
	must(t, c.Nodes[0].Start())
	must(t, c.Nodes[2].Start())
	l.awaitProgress()
	must(t, c.Nodes[1].Start())
	l.awaitProgress()
	for _, node := range c.Nodes {
		must(t, node.Kill())
	}
	for _, node := range c.Nodes {
		must(t, node.Start())
	}
	l.audit()
}

func wantUnavailable(t *testing.T, addr, method, body string) {
	t.Helper()
	response, err := http.Post("http://"+addr+"/intentledger.v1.Ledger/"+method, "application/json", strings.NewReader(body))
	must(t, err)
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("%s without a majority: %s %s", method, response.Status, text)
	}
}
