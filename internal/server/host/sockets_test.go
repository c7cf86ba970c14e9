package host

import (
	"testing"
	"time"

	"intentledger/internal/server/socket"
)

func TestABusyShardLeavesItsClientsBeforeItsPeers(t *testing.T) {
	clients, err := socket.NewSet(socket.Pace{})
	if err != nil {
		t.Fatal(err)
	}
	defer clients.Close()
	s := sockets{clients: clients, hasSecondCore: true, windowAt: time.Now()}
	for i, window := range []struct {
		busyPercent    time.Duration
		peers, clients bool
	}{{10, true, true}, {60, true, true}, {99, true, false}, {50, true, false}, {99, false, false}, {80, true, false}, {10, true, true}} {
		s.busy, s.busySince = busyWindow*window.busyPercent/100, s.windowAt.Add(busyWindow)
		if s.weigh(s.busySince); s.attendsPeers != window.peers || s.attends != window.clients {
			t.Errorf("after window %d it reads its peers: %v, and its clients: %v", i, s.attendsPeers, s.attends)
		}
	}
}

func TestLoadRisesAtOnceAndFallsSlowly(t *testing.T) {
	clients, err := socket.NewSet(socket.Pace{})
	if err != nil {
		t.Fatal(err)
	}
	defer clients.Close()
	s := sockets{clients: clients, hasSecondCore: true}
	for i, window := range []struct{ share, load float64 }{{0.25, 0.25}, {1, 1}, {0, 0.75}} {
		if s.noteLoad(window.share); s.load != window.load {
			t.Errorf("after window %d the load is %v, not %v", i, s.load, window.load)
		}
	}
	alone := sockets{clients: clients}
	if alone.noteLoad(0.8); alone.load != 1 {
		t.Errorf("a shard that has 80%% of its only core has a load of %v", alone.load)
	}
}

func TestAShardCountsAsFullOnlyWhileItsSpareProcessorIsAway(t *testing.T) {
	s := sockets{load: 0.3}
	for i, look := range []struct {
		processors int
		want       float64
	}{{cores, 0.3}, {cores + 1, 0.3}, {cores, 1}, {cores + 1, 0.3}} {
		if s.noteProcessors(look.processors); s.pressure() != look.want {
			t.Errorf("look %d: the pressure is %v; want %v", i, s.pressure(), look.want)
		}
	}
}
