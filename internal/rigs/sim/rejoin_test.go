package sim

import (
	"slices"
	"testing"
	"time"
)

func (s scene) remove(m *machine) {
	s.drain(m, false)
	s.within(10*time.Second, "it is removed", func() bool { return s.insist(removeCommand(m)).Result.GetError() == nil })
}

func (s scene) startEmpty(m *machine) {
	m.kill()
	m.wipe()
	m.start()
}

func (s scene) rejoin(m *machine) {
	s.sleep(3 * time.Second) // until every member in reach knows of the removal
	s.startEmpty(m)
	s.within(10*time.Second, "it has joined again", func() bool { return s.history.present(m) })
}

func TestANodeThatRejoinedGoesBackToADiskOfItsFormerSelf(t *testing.T) {
	for name, knowing := range map[string]bool{"from before its removal": false, "that knows of its removal": true} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 2), func(s scene) {
				m := s.join()
				s.drain(s.machines[0], false) // so that the newcomer holds every group
				s.settle()
				trip := s.tripIn(1)
				tokens := s.bookSeveral(trip, 2)
				m.takeBackup()
				s.drain(s.machines[0], true)
				if s.remove(m); knowing {
					s.sleep(3 * time.Second)
					m.takeBackup()
				}
				s.rejoin(m)
				s.drain(s.machines[0], false)
				s.settle()

				// These are on a bare majority, of which one then goes back.
				others := slices.DeleteFunc(s.holders(1), func(other *machine) bool { return other == m })
				ignorant, witness := others[0], others[1]
				mend := s.part(ignorant)
				tokens = append(tokens, s.bookSeveral(trip, 2)...)
				m.kill()
				m.restore()
				mend()
				mend = s.part(witness)
				m.start()
				s.refuses(5*time.Second, trip, m, ignorant)
				mend()
				s.settle()
				s.expect(s.counted("node: a former member's disk discarded") > 0, "it kept that disk")

				witness.cutPower()
				s.lists(trip, append(tokens, s.book(trip))...)
			})
		})
	}
}

func TestANodeThatRejoinedIsGivenItsFormerIDByAnOldDirectory(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		m := s.join()
		s.settle()
		former := m.process.id
		stale := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return len(m.groups()) == 0 })]
		mend := s.part(stale)
		s.remove(m)
		s.rejoin(m)
		m.kill()
		mend()
		mend = s.part(stale, m)
		s.startEmpty(m)
		s.within(5*time.Second, "it has taken its former id", func() bool { return m.process.id == former })
		mend()
		s.drain(s.holders(1)[0], false)
		s.settle()
	})
}

func TestAMemberThatHoldsNothingAndKnowsNoAddressIsFoundAgain(t *testing.T) {
	shape := set(4, 3, 2)
	shape.repairAfter = 2 * time.Second
	play(t, shape, func(s scene) {
		gone := pick(s.dice, s.holders(1)...)
		gone.cutPower()
		s.within(15*time.Second, "its replicas are elsewhere", func() bool { return len(gone.groups()) == 0 })
		s.sleep(5 * time.Second) // until its former neighbours have stopped calling
		gone.join = nil
		s.startEmpty(gone)
		s.settle()
	})
}
