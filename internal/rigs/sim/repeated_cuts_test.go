package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestEachOfTenCutsInAMinuteEndsWithin200ms(t *testing.T) {
	play(t, suspicious(set(3, 3, 3)), func(s scene) {
		for _, m := range s.holders(1) {
			defer s.keepWriting(m)()
		}
		s.sleep(2 * time.Second)
		for cut := range 10 {
			alone, b, _ := s.trio() // It leads, unless its last cut was short enough for a probation.
			mend, began, sentAwayAfter := s.part(alone), s.now, time.Hour
			write := s.command(&v1.SetTaskRequest{Task: s.tripIn(1).task})
			s.request("its client", alone, write, 5*time.Second, func(*wire.Reply) { sentAwayAfter = s.now - began })
			s.expect(s.writes(b, 1, 200*ms), "cut %d: the majority took more than 200 ms to serve", cut)
			s.sleep(s.between(500*ms, 3*time.Second))
			s.expect(sentAwayAfter < 200*ms, "cut %d: the node kept its client waiting for %v", cut, sentAwayAfter)
			mend()
			s.sleep(began + 6*time.Second - s.now)
		}
	})
}
