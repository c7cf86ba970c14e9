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
		upgrade := func(m *machine) {
			m.release = nextRelease
			restart([]*machine{m})
		}
		each(s.others(last), upgrade)
		s.settle()
		s.sleep(2 * time.Second)
		back := without(s.holders(directory.Group), s.history.leader(directory.Group))[0]
		back.kill()
		upgrade(last)
		s.sleep(5 * time.Second)
		s.expect(directory.LevelOf(s.history.dir.Directory) == thisRelease.level(), "the level has risen")
		back.start()
		s.within(5*time.Second, "the level has risen", func() bool { return s.history.dir.Level == nextRelease.level() })
	})
}
