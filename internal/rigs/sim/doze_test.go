package sim

import (
	"testing"
	"time"
)

// The limit is that of a cluster with one partition, whose shards never doze.
func TestADozingClusterReplacesAnUnheardLeaderAsSoon(t *testing.T) {
	play(t, set(3, 3, 140), func(s scene) {
		s.sleep(6 * time.Second)
		leader, b, c := s.trio()
		mend := s.cut([]*machine{leader}, s.others(leader))
		took := s.timeUntilANewLeader()
		s.expect(took <= 550*ms, "a new leader took %v", took)
		s.recovers(time.Second, 1, b, c)
		mend()
	})
}
