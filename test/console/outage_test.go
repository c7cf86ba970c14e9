package console

import (
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAnOutageShowsUnderItsProvidersNameUntilItIsOver(t *testing.T) {
	t.Parallel()
	c := watched{clustertest.StartWith(t, localcluster.Options{Nodes: 1}), t}
	ledger := must(client.New(client.Options{Addrs: c.Addrs()}))
	defer ledger.Close()
	if err := ledger.SetProvider(t.Context(), client.Provider{Name: "air"}); err != nil {
		t.Fatal(err)
	}
	if err := clustertest.StartOutage(t.Context(), ledger, "air", "trip"); err != nil {
		t.Fatal(err)
	}
	const series = `provider_outage_seconds{ledger_namespace="default",provider="air"}`
	c.await(series, func(seconds float64) bool { return seconds > 0 })
	c.reaches(series, 0)
}
