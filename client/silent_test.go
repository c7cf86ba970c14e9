package client_test

import (
	"testing"
	"time"

	"intentledger/client"
)

func TestANodeThatAnotherReportsAsSilentIsLeftBeforeTheLimit(t *testing.T) {
	t.Parallel()
	const silence = 24 * time.Second
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: silence})
	settle(t, c, nodes)
	nodes[1].reports.Store(&nodes[0].addr)
	for range 20 {
		equal(t, "node while the reported one answers", servedAt(t, c, taskIn(nodes, 0)), 0)
	}

	nodes[0].silent.Store(true)
	res, err := c.GetTask(within(t, silence-time.Second), taskIn(nodes, 0))
	must(t, err)
	equal(t, "node that the read was resent to", res.SettingsVersion, 1)
}

func TestANodeThatAnotherReportsAsSilentSoonGetsNoNewWork(t *testing.T) {
	t.Parallel()
	const silence = 64 * time.Second // Its link is left after 8 s.
	var nodes []*fakeNode
	nodes = fakeCluster(t, forwarding(&nodes), "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: silence})
	settle(t, c, nodes)
	nodes[0].silent.Store(true)
	nodes[1].reports.Store(&nodes[0].addr)
	servedAt(t, c, taskIn(nodes, 1))
	time.Sleep(2 * time.Second)
	res, err := c.GetTask(within(t, 4*time.Second), taskIn(nodes, 0))
	must(t, err)
	equal(t, "node that the read was sent to", res.SettingsVersion, 1)
}
