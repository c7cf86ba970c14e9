package nodes

import (
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestOnlyAnUnaskedDeathIsReported(t *testing.T) {
	deaths := make(chan error, 4)
	o := Options{Dir: t.TempDir(), Binary: clustertest.Binary(t, "intentledger"), Nodes: 2, Racks: 2}
	c, err := Start(t.Context(), o, func(err error) { deaths <- err })
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	if err := c.Restart([]int{0}); err != nil {
		t.Fatal(err)
	}
	if err := c.nodes[1].Kill(); err != nil {
		t.Fatal(err)
	}
	if err := <-deaths; !strings.Contains(err.Error(), "n1 died unasked") {
		t.Error(err)
	}
	if err := c.Pause([]int{1}, 0); err == nil {
		t.Error("a dead node was paused")
	}
}
