package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"intentledger/client"
)

// A busy machine only makes the pauses longer.
func TestADeadNodeIsDialledEverMoreSeldomWhileAnotherIsUp(t *testing.T) {
	const dead = "127.0.0.1:1"
	dials := make(chan time.Time, 1000)
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != dead {
			return dialTCP(ctx, network, addr)
		}
		dials <- time.Now()
		return nil, &net.OpError{Op: "dial", Err: net.ErrClosed}
	}
	c := connectTo(t, client.Options{Addrs: append(addrsOf(fakeCluster(t, whoAmI, "a")), dead), Dial: dial, Silence: time.Minute})
	servedAt(t, c, "trip")
	for len(dials) > 0 {
		<-dials
	}
	first, last := <-dials, time.Time{}
	for range 6 {
		last = <-dials
	}
	if took := last.Sub(first); took < time.Second {
		t.Errorf("six redials took %v", took)
	}
}

func TestANameForAllNodesLeadsPastAFrozenOne(t *testing.T) {
	_, port, _ := net.SplitHostPort(fakeCluster(t, whoAmI, "a")[0].addr)
	frozen, err := net.Listen("tcp", "127.0.0.2:"+port) // The kernel accepts connections, and nobody reads them.
	if err != nil {
		t.Skip("this system has no second loopback address:", err)
	}
	defer frozen.Close()
	_, err = connectTo(t, client.Options{Addrs: []string{client.NameOfTwoNodes + ":" + port}}).GetTask(within(t, eventuallyWithin), "trip")
	must(t, err)
}
