package main

import (
	"strings"
	"testing"
)

func TestAFleetInSeveralProcessesLosesItsConnections(t *testing.T) {
	t.Parallel()
	o := run(t, write(t, `{"duration_s": 4, "drain_s": 90, "effects_per_s": 150, "workers": 12, "lease_ms": 20000,
		"trips": [{"think_ms": [100, 500]}], "providers": [{}],
		"events": [{"at_s": 2, "do": "disconnect"}, {"at_s": 3, "do": "restart", "nodes": [1]}]}`), "--tls", "--processes", "3")
	for _, failure := range o.Failures {
		if !strings.Contains(failure, "did not keep to its arrival times") {
			t.Fatal(o.output)
		}
	}
	wholeFleet := o.Events[0].Connections >= 12 && strings.Contains(o.output, "merged from 3 generators")
	if !wholeFleet || o.HealthyAttemptsFenced > 0 || o.Events[1].Probes == 0 || o.NodeRSSMiBMax == 0 {
		t.Error(o.output)
	}
}
