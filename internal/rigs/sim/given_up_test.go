package sim

import (
	"testing"
	"time"
)

// The leader's probe is too large to carry its entries, and lies below all that the returning replica has applied.
func TestAHolderOfGivenUpWritesIsRebuiltThoughItsLogIsTheLonger(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		kept, lost := s.tripIn(1), s.tripIn(1)
		tokens := s.bookSeveral(kept, 1)
		s.settle()
		before := s.history.group(1).last()
		a, b, c := s.trio()
		b.takeBackup()
		mend := s.part(c)
		s.bookSeveral(lost, 30)
		a.kill()
		b.cutPower()
		b.restore()
		b.start()
		mend()
		s.sleep(2 * time.Second)
		s.giveUp(before, lost)

		s.vouch(b, true)
		s.recovers(3*time.Second, 1, b, c)
		s.release(b)
		tokens = append(tokens, s.bookSeveral(kept, 10)...)
		a.start()
		s.within(5*time.Second, "the holder erases its replica", func() bool {
			return s.counted("log: this replica holds entries that its group gave up; erasing it to be rebuilt") > 0
		})
		s.settle()
		s.lists(lost)
		s.lists(kept, append(tokens, s.book(kept))...)
	})
}
