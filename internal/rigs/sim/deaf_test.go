package sim

import (
	"testing"
	"time"
)

func TestANodeThatSendsButHearsNothingIsReplacedAndNoOtherIs(t *testing.T) {
	shape := set(6, 3, 6)
	shape.repairAfter = 2 * time.Second
	play(t, shape, func(s scene) {
		s.startClients()
		deaf := pick(s.dice, s.holders(1)...)
		mend := s.cut(s.others(deaf), []*machine{deaf})
		s.within(15*time.Second, "its replicas are elsewhere", func() bool {
			for _, m := range s.others(deaf) {
				s.expect(!s.history.dir.Named(m.member.Name).Lost, "%v is called lost", m)
			}
			return len(deaf.groups()) == 0
		})
		second := pick(s.dice, s.holders(1)...)
		second.cutPower()
		s.recovers(2*time.Second, 1, s.others(deaf, second)...)
		mend()
		s.within(10*time.Second, "it is back", func() bool { return !s.history.dir.Named(deaf.member.Name).Lost })
	})
}

func TestAMoveToANodeThatHearsNothingIsGivenUp(t *testing.T) {
	play(t, set(5, 3, 1), func(s scene) {
		drained, deaf := s.stallMove()
		defer s.cut(s.others(deaf), []*machine{deaf})()
		deaf.start()
		s.within(15*time.Second, "the move has gone elsewhere", func() bool { return len(drained.groups())+len(deaf.groups()) == 0 })
	})
}
