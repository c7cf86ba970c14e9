package sim

import (
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

// A hold is shown as soon as it is owed, but has no floor to name in a release until it is logged.
func TestAReleaseThatComesWhileTheHoldIsBeingLoggedSucceeds(t *testing.T) {
	play(t, set(3, 3, 2), func(s scene) {
		for _, m := range s.machines {
			m.cutPower()
			m.restored = true
		}
		s.restoring = true
		s.restoredReplies = map[*wire.Reply]bool{}
		for _, m := range s.machines {
			m.start()
		}
		reply := s.insist(releaseCommand())
		s.expect(reply.GetReleaseHold() != nil, "the release is answered %v", reply)
		s.sleep(time.Second)
		status := s.insist(statusCommand()).GetStatus()
		s.expect(status.GetServing() && !status.GetHeld(), "after the release the status is %v", status)
		s.ended = true // The usual audit knows no such restart.
		s.sleep(time.Second)
	})
}
