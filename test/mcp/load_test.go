package mcp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

// TestOneRoomEachWhileProxiesAndANodeDie has callers race for the rooms of many trips, each
// with a hotel and dates of its own, and holds what they were told against the providers' records.
func TestOneRoomEachWhileProxiesAndANodeDie(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	w := newWorld(t, cluster.Addrs())
	w.set("task", `"{env.TRIP_ID}/{args.guest}"`)
	w.set("tools.summit_reserve.task", `"{env.TRIP_ID}/{args.traveller}"`)
	w.set("providers.harbour.late_call_bound", `"3s"`)
	w.set("wait", `"1m"`)
	w.start() // It serves the checks throughout.

	var (
		current  atomic.Pointer[agent]
		turns    atomic.Int64
		over     atomic.Bool
		callers  sync.WaitGroup
		told     sync.Map // By guest: the hotel that a caller was told it had booked.
		attempts atomic.Int64
	)
	current.Store(w.start())
	for range 48 {
		callers.Go(func() {
			for !over.Load() {
				guest := fmt.Sprint("guest-", turns.Add(1)/3)
				for ; ; time.Sleep(20 * time.Millisecond) {
					hotel, day := fmt.Sprint("hotel-", attempts.Add(1)), 10+rand.IntN(9)
					first, last := fmt.Sprint("2027-03-", day), fmt.Sprint("2027-03-", day+1)
					call := harbour(hotel, object{"guest": guest, "check_in": first, "check_out": last})
					if rand.IntN(2) == 0 {
						call = summit(hotel, object{"traveller": guest, "first_night": first, "last_night": last})
					}
					text := current.Load().call(t.Context(), call)
					if strings.HasPrefix(text, "ok") {
						if other, twice := told.Swap(guest, hotel); twice {
							t.Errorf("%s was told of both %s and %s", guest, other, hotel)
						}
					}
					if strings.HasPrefix(text, "ok") || strings.Contains(text, "you already have") || t.Context().Err() != nil {
						break
					}
				}
			}
		})
	}
	for round := range 4 {
		time.Sleep(500 * time.Millisecond)
		if round == 1 {
			if err := cluster.Nodes[0].Kill(); err != nil {
				t.Error(err)
			}
		}
		next, killed := w.start(), make(chan struct{})
		w.AfterNextBooking(func() error { defer close(killed); return current.Swap(next).proxy.Process.Kill() })
		<-killed
	}
	over.Store(true)
	callers.Wait()

	rooms := map[string][]string{}
	for _, b := range w.Standing() {
		rooms[b.Guest] = append(rooms[b.Guest], b.Hotel)
	}
	for i := range turns.Load()/3 + 1 {
		guest := fmt.Sprint("guest-", i)
		if hotel, ok := told.Load(guest); len(rooms[guest]) != 1 || ok && hotel != rooms[guest][0] {
			t.Errorf("%s has %q, and was told of %v", guest, rooms[guest], hotel)
		}
	}
	t.Logf("%d trips, %d calls", len(rooms), attempts.Load())
}
