package sim

import (
	"testing"
)

func TestABusyLeadersLastWordReachesOneFollowerAndTheVoteIsNotSplit(t *testing.T) {
	for busyFor := 300 * ms; busyFor < 350*ms; busyFor += 10 * ms {
		for follower := range 2 {
			t.Run(busyFor.String(), func(t *testing.T) {
				play(t, set(3, 3, 1), func(s scene) {
					leader, b, c := s.trio()
					defer leader.stallShards()()
					s.sleep(busyFor)
					defer s.cut([]*machine{leader}, []*machine{b, c}[follower:follower+1])()
					s.sleep(15 * ms)
					leader.cutPower()
					took := s.timeUntilANewLeader()
					s.expect(took <= 350*ms, "the election took %v", took)
				})
			})
		}
	}
}
