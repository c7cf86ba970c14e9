package sim

import (
	"testing"

	"intentledger/internal/server/chores"
)

func TestAChangeOfAProviderIsAnsweredOnlyOnceTheNeighboursHaveIt(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		settings := s.provider("fencing").settings.CloneVT()
		for round := range uint32(9) {
			settings.BatchSize = 10 + round
			s.expect(s.via(s.machines[round%3], patience, settings.CloneVT()).GetSetProvider() != nil, "the change is refused")
			for _, m := range s.machines {
				known := m.process.dir.Settings(chores.Provider{Namespace: s.namespace, Name: settings.Name})
				s.expect(known.GetBatchSize() == settings.BatchSize, "%v still has %v", m, known)
			}
		}
	})
}
