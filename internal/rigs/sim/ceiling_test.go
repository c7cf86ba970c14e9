package sim

import (
	"testing"
	"time"
)

func TestAStalledPullKeepsNoLogPastItsCeiling(t *testing.T) {
	shape := set(3, 3, 1).withTinyLog()
	shape.logOptions.Ceiling = 16 << 10
	play(t, shape, func(s scene) {
		before := s.fill(1, 40, 2)
		leader, behind, _ := s.trio()
		log := leader.process.view(1).log
		frees := func(what string) {
			last := log.Last().Index
			s.within(20*time.Second, "the leader frees "+what, func() bool {
				first, _ := log.FirstIndex()
				return first > last+1
			})
		}
		behind.kill()
		stop := s.keepWriting(leader)
		frees("the entries that its follower needs")
		behind.start()
		s.expect(s.awaitMoment(momentSnapshot, 10*time.Second) != nil, "no snapshot is pulled")
		thaw := s.freeze(behind)
		frees("the entries that it kept for the pull")
		s.expect(s.counted("log: the log has no more room for a snapshot that is being pulled; it begins again") == 1, "the pull was not given up once")
		stop()
		thaw()
		s.settle()
		s.readsWhole(before)
	})
}
