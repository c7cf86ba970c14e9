package main

import (
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTheRetryGetsTheFirstRoom(t *testing.T) {
	t.Setenv("INTENTLEDGER_CA", "")
	var out strings.Builder
	if err := run(&out, clustertest.Start(t, 3).Addrs()); err != nil {
		t.Fatal(err)
	}
	if !strings.HasSuffix(out.String(), "and got: a room at example-harbour\nrooms booked: 1\n") {
		t.Errorf("the example printed:\n%s", &out)
	}
}
