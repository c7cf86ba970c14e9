package client_test

import (
	"testing"
	"time"

	"intentledger/client"
)

func TestInACrowdAWorkerKeepsOnlyTheConnectionsThatPay(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	nodes[0].routes.Load().Crowded = true
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Minute})
	home := servedAt(t, c, "first")
	leader := (home + 3) % len(nodes) // In the same rack, so it is no standby.
	for range 30 {
		servedAt(t, c, taskIn(nodes, leader))
	}
	time.Sleep(5 * time.Second) // Any standby is due by then.
	equal(t, "links of a light worker", client.Links(c), 1)

	eventually(t, "a busy worker has a standby and its leader", func() bool {
		return servedAt(t, c, taskIn(nodes, leader)) == leader && client.Links(c) == 3
	})
	for range 2 {
		servedAt(t, c, taskIn(nodes, leader))
		client.Sweep(c)
	}
	eventually(t, "it has become light again", func() bool { return client.Links(c) == 1 })
}

func TestInALargeCrowdedClusterABusyWorkerDialsALeaderForAFewRequests(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	nodes[0].routes.Load().Crowded = true
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Minute})
	home := servedAt(t, c, "first")
	for range 60 {
		servedAt(t, c, taskIn(nodes, home))
	}
	for _, leader := range []int{home + 3, home + 6} { // In the same rack, so neither is a standby.
		for range 12 {
			servedAt(t, c, taskIn(nodes, leader%len(nodes)))
		}
	}
	eventually(t, "it has a home, a standby and both leaders", func() bool { return client.Links(c) == 4 })
}

func TestAWorkerThatAsksEnoughOfAllLeadersDialsEachAtOnceAndKeepsIt(t *testing.T) {
	t.Parallel()
	nodes := thirty(t)
	nodes[0].routes.Load().Crowded = true
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Minute})
	home := servedAt(t, c, "first")
	client.Sweep(c) // That request's leader would be dialled too.
	askHome := func(requests int) {
		for range requests {
			servedAt(t, c, taskIn(nodes, home))
		}
	}
	askHome(300)
	servedAt(t, c, taskIn(nodes, (home+3)%len(nodes))) // In the same rack, so it is no standby.
	eventually(t, "it has a home, a standby and the leader", func() bool { return client.Links(c) == 3 })
	for range 3 {
		askHome(100)
		client.Sweep(c)
	}
	time.Sleep(50 * time.Millisecond) // A link that is closed leaves the count a moment later.
	equal(t, "links of a worker that stays busy", client.Links(c), 3)
	client.Sweep(c)
	eventually(t, "it has become light again", func() bool { return client.Links(c) == 1 })
}
