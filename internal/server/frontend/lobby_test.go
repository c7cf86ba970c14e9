package frontend

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// lobbyWaits has so many come at once, and returns the waits of those that go in, shortest first.
func lobbyWaits(t *testing.T, count int, leaves func(i int) bool) (waits []time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var clients sync.WaitGroup
		var mu sync.Mutex
		l, came := newLobby(), time.Now()
		for i := range count {
			clients.Go(func() {
				if l.wait(func() bool { return leaves(i) }) {
					mu.Lock()
					defer mu.Unlock()
					waits = append(waits, time.Since(came))
				}
			})
		}
		clients.Wait()
	})
	slices.Sort(waits)
	return waits
}

func TestALobbyLetsFewInAtFirstAndWastesNoPlace(t *testing.T) {
	waits := lobbyWaits(t, 900, func(i int) bool { return i%2 == 1 })
	if len(waits) != 450 || waits[0] != 0 || waits[60] < 500*time.Millisecond || waits[449] >= longestLobbyWait {
		t.Errorf("%d went in: the first after %v, the 61st after %v, and the last after %v", len(waits), waits[0], waits[60], slices.Max(waits))
	}
}

func TestALobbyKeepsNoneOfVeryManyForLong(t *testing.T) {
	waits := lobbyWaits(t, 3*mostInLobby, func(int) bool { return false })
	if len(waits) != 3*mostInLobby || waits[2*mostInLobby-1] != 0 || slices.Max(waits) > longestLobbyWait {
		t.Errorf("%d went in, the last after %v", len(waits), slices.Max(waits))
	}
}
