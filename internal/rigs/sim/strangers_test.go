package sim

import (
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

func TestTheDirectoryIgnoresNewsOfMembersAndGroupsThatItNeverHad(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		version := s.history.dir.Version
		for range 5 { // The first has the stranger watched, and later ones find it silent.
			for _, news := range []*wire.Command{
				{Kind: &wire.Command_Sighting{Sighting: &wire.Sighting{Member: 4, Lost: true}}},
				{Kind: &wire.Command_Sighting{Sighting: &wire.Sighting{Member: 4, Stalls: true}}},
				{Kind: &wire.Command_Sighting{Sighting: &wire.Sighting{Member: 4}}},
				{Kind: &wire.Command_Sighting{Sighting: &wire.Sighting{}}},
				{Kind: &wire.Command_Settled{Settled: &wire.Settled{Group: 2}}},
			} {
				s.insist(news)
			}
			s.sleep(time.Second / 4)
		}
		s.expect(s.history.dir.Version == version, "the directory has changed")
	})
}
