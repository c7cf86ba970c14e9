package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

func TestAFarPeersGroupsTakeLanesAndKeepTheirOrder(t *testing.T) {
	var packets atomic.Uint32
	far, reports := defaultLimits, make(chan int, 1000)
	far.count = func(net.Conn) tcpCounts {
		return tcpCounts{leastRoundTrip: 80 * time.Millisecond, packets: packets.Load()}
	}
	b := plain(t)
	a := start(t, Config{Sent: func(_, far map[string]*wire.Packets) { reports <- int(far[b.Addr()].GetSent()) }}, far)
	sendUntilHeard(t, a, b)

	const groups, rounds = 3, 50
	for round := range uint64(rounds) {
		e := &wire.Envelope{Cluster: "c"}
		for group := range uint32(groups) {
			e.Messages = append(e.Messages, &wire.GroupMessage{Group: group, Start: round})
		}
		a.Send(b.Addr(), e)
	}
	for next := [groups]uint64{}; next != [groups]uint64{rounds, rounds, rounds}; {
		if got := receive(t, b.got); got.Cluster != "" {
			if m := got.Messages[0]; len(got.Messages) != 1 || m.Start != next[m.Group] {
				t.Fatalf("after %v came %v", next, got.Envelope)
			}
			next[got.Messages[0].Group]++
		}
	}
	packets.Store(10)
	for counted := 0; counted < 10*(1+groups); {
		counted += receive(t, reports)
	}
}

func TestAPeerThatWasOnlySlowDuringTheDialIsNearAgain(t *testing.T) {
	var roundTrip atomic.Int64
	roundTrip.Store(int64(80 * time.Millisecond))
	busy := defaultLimits
	busy.count = func(net.Conn) tcpCounts { return tcpCounts{leastRoundTrip: time.Duration(roundTrip.Load())} }
	a, b := start(t, Config{}, busy), plain(t)
	sendUntilHeard(t, a, b)
	if !a.isFar(b.Addr()) {
		t.Fatal("it did not seem far")
	}
	roundTrip.Store(int64(time.Millisecond))
	for deadline := time.Now().Add(patience); a.isFar(b.Addr()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it stays far")
		}
	}
}

func TestOnlyAConnectionThatStandsStillAtAGapIsStalled(t *testing.T) {
	for counts, want := range map[tcpCounts]bool{
		{packets: 7}:                false,
		{packets: 7, waiting: true}: false,
		{packets: 7, waiting: true, gapFor: time.Millisecond}:      false,
		{packets: 7, waiting: true, gapFor: 50 * time.Millisecond}: true,
	} {
		transport, meters := &Transport{limits: defaultLimits}, []*meter{{last: counts}}
		transport.limits.count = func(net.Conn) tcpCounts { return counts }
		for reading := range 3 {
			if got := transport.readMetersOf("peer", meters).Stalled; got != want {
				t.Errorf("%+v: stalled is %v at reading %d", counts, got, reading)
			}
		}
	}
}
