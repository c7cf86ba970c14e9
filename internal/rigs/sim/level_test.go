package sim

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/directory"
)

func TestTheLevelStaysIfAMemberWentDownJustBeforeTheLastUpgrade(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		last := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.process.view(directory.Group) == nil })]
		each(s.others(last), upgradeToNextRelease)
		s.settle()
		s.sleep(2 * time.Second)
		back := without(s.holders(directory.Group), s.history.leader(directory.Group))[0]
		back.kill()
		upgradeToNextRelease(last)
		s.sleep(5 * time.Second)
		s.expect(directory.LevelOf(s.history.dir.Directory) == thisRelease.level(), "the level has risen")
		back.start()
		s.within(5*time.Second, "the level has risen", func() bool { return s.history.dir.Level == nextRelease.level() })
	})
}

func TestTheLevelStaysIfTheLastWordOfAMemberThatWentDownComesLate(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		apart := s.others(s.holders(directory.Group)...)
		back, last := apart[0], apart[1]
		each(s.others(last), upgradeToNextRelease)
		s.settle()
		s.sleep(2 * time.Second)
		for _, to := range s.others(back) { // Its word may be passed on by any.
			l := s.link(back, to)
			l.bytesPerS, l.freeAt = 64*kib, s.now+2500*ms
		}
		s.sleep(2 * directory.TellLevelEvery)
		ended := back.process
		back.kill()
		ended.unsent = false // What it has sent is on its way.
		upgradeToNextRelease(last)
		s.sleep(5 * time.Second)
		s.expect(directory.LevelOf(s.history.dir.Directory) == thisRelease.level(), "the level has risen")
		back.start()
		s.within(5*time.Second, "the level has risen", func() bool { return s.history.dir.Level == nextRelease.level() })
	})
}

func upgradeToNextRelease(m *machine) {
	m.release = nextRelease
	restart([]*machine{m})
}
