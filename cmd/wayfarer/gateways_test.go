package main

import "testing"

func TestStubsWithNoLedgerCodePassTheAuditThroughARackLoss(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/gateways.json")
	o.mustBeClean(t)
	if o.Drawn.Crashes == 0 || o.Drawn.Redelivered == 0 || o.ProviderRequestsPerEffect <= 1 {
		t.Fatal(o.output)
	}
}

func TestTheSameStubsBookTwiceWithoutTheGateways(t *testing.T) {
	t.Parallel()
	if o := run(t, "testdata/gateways.json", "--unprotected"); o.Audit["duplicates"] == 0 {
		t.Fatal(o.output)
	}
}
