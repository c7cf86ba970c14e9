package sim

import (
	"testing"
	"time"
)

func TestSeedsWithWitnesses(t *testing.T) {
	t.Parallel()
	for r := range Sweep(firstSeedWithWitnesses, *seeds/6, Options{}) {
		if r.Failure != nil {
			t.Fatal(Explain(r.Seed, Options{}, 40))
		}
	}
}

// giveWitnesses restarts the nodes with one each.
func (s scene) giveWitnesses() {
	s.useWitnesses()
	restart(s.machines)
	s.settle()
}

func TestAWitnessLetsAMajorityServeAfterAPowerCutWhileOneNodeStaysAway(t *testing.T) {
	play(t, set(3, 3, 3), func(s scene) {
		s.giveWitnesses()
		trip := s.tripIn(1)
		var tokens []string
		for _, away := range s.machines {
			tokens = append(tokens, s.book(trip))
			for group := range uint32(3) { // These are under way as the power fails.
				s.writes(s.holders(1 + group)[0], 1+group, s.between(ms, 4*ms))
			}
			each(s.machines, (*machine).cutPower)
			each(s.others(away), (*machine).start)
			for group := range uint32(3) {
				s.recovers(3*time.Second, 1+group, s.others(away)...)
			}
			s.lists(trip, tokens...)

			rebooted := pick(s.dice, s.others(away)...)
			rebooted.cutPower()
			rebooted.start()
			s.recovers(3*time.Second, 1, s.others(away)...)
			s.expect(!s.model.anyHeld(), "it is held")
			away.start()
			s.settle()
		}
	})
}

func TestAWitnessVouchesForNoDiskThatLacksAWrite(t *testing.T) {
	for name, lose := range map[string]func(*machine){
		"empty disk":               (*machine).wipe,
		"old disk":                 (*machine).restore,
		"old disk, and no witness": func(m *machine) { m.restore(); m.w.forgetsWitness = 1 },
		"old disk, and a new one":  func(m *machine) { m.restore(); delete(m.w.lasting, m.disk) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				s.giveWitnesses()
				trip := s.tripIn(1)
				token, a, b, c := s.falseMajority(trip, lose)
				s.refuses(5*time.Second, trip, b, c)
				s.forgetsWitness = 0
				b.cutPower()
				b.start()
				s.refuses(5*time.Second, trip, b, c)
				a.start()
				s.lists(trip, token)
			})
		})
	}
}

func TestAWitnessThatWasLeftBehindIsOfNoUseToAnOldDisk(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.giveWitnesses()
		trip := s.tripIn(1)
		a, b, c := s.trio()
		b.kill()
		b.takeBackup() // The witness names this very copy, and hears of nothing later.
		s.forgetsWitness = 1
		b.start()
		s.forgetsWitness = 0
		s.settle()

		mend := s.part(c)
		token := s.book(trip)
		a.cutPower()
		b.cutPower()
		b.restore()
		b.start()
		mend()
		s.refuses(5*time.Second, trip, b, c)
		a.start()
		s.lists(trip, token)
	})
}

func TestAWitnessStopsAMachineThatWentBackWithItsMemory(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.giveWitnesses()
		trip := s.tripIn(1)
		a, b, c := s.trio()
		mend := s.part(c)
		b.takeBackup()
		snapshot := b.leaveDouble()
		b.restore()
		s.lasting[b.disk] = s.lasting[snapshot.disk] // B goes on as the same machine.
		b.start()
		token := s.book(trip)
		a.cutPower()
		b.cutPower()

		b.staysSuspect = true
		undivert := s.divert(snapshot, c)
		snapshot.resume()
		mend()
		s.refuses(8*time.Second, trip, c)
		s.expect(s.counted("node: stopped by its witness") > 0, "the snapshot still runs")
		snapshot.retire()
		undivert()
		each(s.machines, (*machine).start)
		s.lists(trip, token)
	})
}
