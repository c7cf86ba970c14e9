package sim

import (
	"strconv"
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

// As behind a wrong MTU, its heartbeats arrive and its entries do not.
func TestALeaderWhoseEntriesAreLostMakesWayAndStaysAway(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(strconv.Itoa(replicas), func(t *testing.T) {
			play(t, set(replicas, replicas, 1), func(s scene) {
				leader := s.history.leader(1)
				others := s.others(leader)
				s.drops = func(from, _ *machine, m *wire.GroupMessage) bool {
					return from == leader && len(m.GetRaft().GetEntries()) > 0
				}
				s.writes(leader, 1, 100*ms)
				s.recovers(6*time.Second, 1, others...)
				for range 30 {
					s.expect(s.writes(others[0], 1, 200*ms), "a write waits for the old leader")
					s.sleep(time.Second)
				}
				s.drops = nil
				s.within(2*time.Minute, "it leads again", func() bool { return s.history.leader(1) == leader })
			})
		})
	}
}
