//go:build unix

package client

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnAnswerThatABusyProcessHasYetToReadIsNoSilence(t *testing.T) {
	const sockets = 400
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l := &link{node: &node{cluster: &cluster{dialer: &dialer{silence: time.Hour}}}, namesLeader: true, ctx: t.Context()}
	l.owed.Store(1)
	l.silentFrom.Store(uptime() - int64(time.Minute))

	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	var peers []*os.File
	for i := range sockets {
		socket, peer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		defer peer.Close()
		peers = append(peers, peer)
		goroutines.Go(func() {
			if _, err := socket.Read(make([]byte, 1)); err == nil && i == sockets/2 {
				l.heard(time.Minute)
			}
		})
	}
	time.Sleep(10 * time.Millisecond) // They wait for the network by now.
	var ended atomic.Bool
	defer ended.Store(true)
	goroutines.Go(func() {
		for !ended.Load() {
			runtime.Gosched() // The core is never idle, so Go seldom looks at the network.
		}
	})
	for _, peer := range peers {
		if _, err := peer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
	}
	if l.judge(heartbeat) {
		t.Errorf("the node has answered, and counts as silent for %v", l.silent)
	}
}
