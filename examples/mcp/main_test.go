package main

import (
	"os/exec"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTwoBookingsWithoutTheLedgerAndOneWithIt(t *testing.T) {
	t.Setenv("INTENTLEDGER_CA", "")
	addrs := strings.Join(clustertest.Start(t, 3).Addrs(), ",")
	out, err := exec.Command("go", "run", ".", "-addr", addrs, "-config", "hotels.json", "-intentledger", clustertest.Binary(t, "intentledger")).CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"bookings without the ledger: 2\n", "you already have this instead", `To cancel: harbour_cancel {"id":"B1"}`, "bookings with the ledger: 1\n"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("the output lacks %q", want)
		}
	}
}
