package frontend

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"intentledger/internal/common/duplex"
)

func TestHandshakesGoInOrderUntilTheLineIsLong(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		passedAt        time.Duration
		served, refused []int
	}{
		"a short line":      {900 * ms, []int{0, 1, 2}, nil},
		"a long line":       {1050 * ms, []int{2, 1, 0}, nil},
		"a hopeless waiter": {longestTurnWait + 50*ms, []int{2, 1}, []int{0}},
	} {
		var line turns
		began := time.Now()
		line.take()
		waiters := []<-chan bool{line.ask(began), line.ask(began.Add(100 * ms)), line.ask(began.Add(200 * ms))}
		var served, refused []int
		for range len(c.served) + 1 {
			line.pass(began.Add(c.passedAt))
			for i, waiter := range waiters {
				if len(waiter) == 0 {
					continue
				}
				if <-waiter {
					served = append(served, i)
				} else {
					refused = append(refused, i)
				}
			}
		}
		if !slices.Equal(served, c.served) || !slices.Equal(refused, c.refused) || line.taken {
			t.Errorf("%s: %v were served and %v refused, and the turn is still taken: %v", name, served, refused, line.taken)
		}
	}
}

func TestOnlyClientsWithNoWorkAreSpreadOutAndOnlyInACrowd(t *testing.T) {
	s := &Server{}
	hurried, unhurried := &tls.ClientHelloInfo{}, &tls.ClientHelloInfo{SupportedProtos: []string{"http/1.1", duplex.Unhurried}}
	if s.canWait(unhurried) {
		t.Error("an idle node delays a client")
	}
	if s.supervisor.servesCrowd.Store(true); !s.canWait(unhurried) || s.canWait(hurried) {
		t.Error("a busy node does not delay just the clients that have no work")
	}
}
