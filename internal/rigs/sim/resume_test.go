package sim

import (
	"testing"
	"time"
)

func TestARebuildGoesOnThroughAnElection(t *testing.T) {
	play(t, roomy(3, 1).withTinyLog(), func(s scene) {
		leader, _, emptied := s.trio()
		stored := s.fill(1, 5, 3)
		emptied.kill()
		for range 10 {
			s.do(largeDecision(s.begin(s.tripIn(1), "hotel", time.Second), 0))
			s.sleep(time.Second)
		}
		more := s.fill(1, 5, 3)
		s.link(leader, emptied).bytesPerS = 1024 * kib
		begun := s.counted("log: receiving a snapshot")
		emptied.start()
		s.within(5*time.Second, "the pull has begun", func() bool { return s.counted("log: receiving a snapshot") > begun })
		s.sleep(4 * time.Second)

		term, installed := s.term(), s.counted("log: installed a snapshot")
		leader.pause()
		s.within(3*time.Second, "there is an election", func() bool { return s.term() > term })
		leader.resume()
		s.expect(s.counted("log: installed a snapshot") == installed, "the pull ended before the election")
		s.within(time.Minute, "it is installed", func() bool { return s.counted("log: installed a snapshot") > installed })
		s.expect(s.counted("log: receiving a snapshot") == begun+1, "the pull started again")
		s.limitLinks(0)
		s.settle()
		s.readsWhole(stored, more)
	})
}
