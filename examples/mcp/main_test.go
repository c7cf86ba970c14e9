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
	for _, want := range []string{"without the ledger: booked [Quayside Alpine], charged [39000]\n", "you already have this instead", `To cancel: harbour_cancel {"id":"B1"}`, "with the ledger: booked [Quayside], charged [42050]\n"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("the output lacks %q", want)
		}
	}
}
