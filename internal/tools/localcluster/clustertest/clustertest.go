// Package clustertest gives a test a real cluster.
package clustertest

import (
	"bytes"
	"os"
	"testing"

	"intentledger/internal/tools/localcluster"
)

// Start starts a keyless cluster on free ports, and stops it when the test ends.
func Start(t testing.TB, nodes int) *localcluster.Cluster {
	t.Helper()
	return StartWith(t, localcluster.Options{Nodes: nodes})
}

// StartWith is Start with options. It fills in Binary, and Dir if that is empty. The test
// fails if a node panicked.
func StartWith(t testing.TB, o localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t, "intentledger")
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	c, err := localcluster.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Stop()
		for _, n := range c.Nodes {
			log, err := os.ReadFile(n.LogFile)
			if err != nil {
				t.Error(err)
			}
			for _, crash := range []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE", "panic serving"} {
				if at := bytes.Index(log, []byte(crash)); at >= 0 {
					t.Errorf("%s crashed: %.4000s", n.Name, log[at:])
				}
			}
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", n.Name, n.LogTail())
			}
		}
	})
	return c
}

// FreePorts returns the first of count ports that are free, for nodes that a test starts
// itself. They are not kept for it.
func FreePorts(t testing.TB, count int) int {
	t.Helper()
	base, held, err := localcluster.ReservePorts(0, count)
	if err != nil {
		t.Fatal(err)
	}
	for _, port := range held {
		port.Close()
	}
	return base
}
