package sim

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// replace freezes a machine and waits until its successor is rebuilt. It returns the frozen one.
func (s scene) replace(m *machine) (double *machine) {
	double = m.leaveDouble()
	m.start()
	s.settle()
	return double
}

// meetsOnlyTheDouble has one voter of three reach a double and nobody else. The two must answer
// nothing, while the other two voters go on.
func (s scene) meetsOnlyTheDouble(misled, double *machine, trip *trip) (token string) {
	double.original().suspect, double.original().staysSuspect = true, true
	redirect, mend := s.divert(double, misled), s.part(misled)
	double.resume()
	s.sleep(time.Second)
	s.recovers(2*time.Second, 1, s.others(misled)...)
	token = s.book(trip)
	s.refuses(5*time.Second, trip, misled, double)
	redirect()
	mend()
	double.retire()
	s.settle()
	return token
}

func TestAnOldProcessMakesNoMajority(t *testing.T) {
	for name, meanwhile := range map[string]func(s scene, misled, double *machine){
		"at once": func(scene, *machine, *machine) {},
		"after the peer's restart": func(s scene, misled, _ *machine) {
			mend := s.part(misled) // so that only its own disk can tell it
			misled.kill()
			misled.start()
			s.mendAfter(7*time.Second, mend)
		},
		"after the peer was rebuilt from a snapshot": func(s scene, misled, _ *machine) {
			s.startEmpty(misled)
			s.settle()
			s.expect(s.counted("log: installed a snapshot") > 0, "no snapshot was sent")
		},
		"restarted under its own witness": func(_ scene, _, double *machine) {
			double.kill()
			double.start()
		},
		"restarted as a copy of its disk": func(s scene, misled, double *machine) {
			s.cut([]*machine{double}, s.others(misled)) // Any peer that it asks takes it for the latest successor.
			double.cutPower()
			double.start()
		},
		"of a release that numbers no starts": func(s scene, _, double *machine) {
			s.drops = func(from, to *machine, m *wire.GroupMessage) bool {
				if from == double || to == double {
					m.Start, m.KnownStarts = 0, nil
				}
				return false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
				trip := s.tripIn(1)
				tokens := s.bookSeveral(trip, 3)
				m := pick(s.dice, s.machines...)
				misled := pick(s.dice, s.others(m)...)
				double := s.replace(m)
				meanwhile(s, misled, double)
				s.lists(trip, append(tokens, s.meetsOnlyTheDouble(misled, double, trip))...)
			})
		})
	}
}

func TestAVoterThatJoinedLaterRefusesAnOldProcess(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		m, leaving, _ := s.trio()
		double := s.replace(m)
		newcomer := s.join()
		s.drain(leaving, false)
		s.settle()
		s.expect(slices.Contains(s.holders(1), newcomer), "the newcomer holds nothing")
		s.lists(trip, s.meetsOnlyTheDouble(newcomer, double, trip))
	})
}

func TestAnAddressThatFlapsBetweenTwoProcessesStopsNothingForGood(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		m := pick(s.dice, s.machines...)
		double := s.replace(m)
		m.suspect, m.staysSuspect = true, true
		double.resume()
		var tokens []string
		for range 20 {
			misled := s.others(m)
			redirect := s.divert(double, pick(s.dice, misled, misled[:1], misled[1:])...)
			s.recovers(3*time.Second, 1, misled...)
			tokens = append(tokens, s.book(trip))
			s.sleep(s.between(0, 500*ms))
			redirect()
			s.sleep(s.between(0, 500*ms))
		}
		double.retire()
		s.settle()
		pick(s.dice, s.others(m)...).cutPower() // The successor must count again.
		s.lists(trip, append(tokens, s.book(trip))...)
	})
}

// The operator meant the successor, or typed the command before there was one.
func TestAVouchForAnOldProcessLapses(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		tokens := s.bookSeveral(trip, 2)
		m := pick(s.dice, s.machines...)
		misled := pick(s.dice, s.others(m)...)
		mend := s.part(m)
		for range 1 + s.IntN(4) { // No peer hears of these starts.
			m.cutPower()
			m.start()
			s.sleep(100 * ms)
		}
		double := m.leaveDouble()
		mend()
		m.start()
		s.settle()
		m.suspect, m.staysSuspect = true, true

		mend = s.part(misled)
		s.recovers(2*time.Second, 1, s.others(misled)...)
		tokens = append(tokens, s.book(trip)) // Only the successor and the third voter have it.
		double.process.submit(vouchCommand(m, true), func(*wire.Reply) {})
		redirect := s.divert(double, misled)
		mend()
		mend = s.part(misled)
		double.resume()
		s.sleep(50 * ms)
		s.expect(s.counted("log: an operator vouched for this replica") > 0, "the vouch was not taken")
		s.refuses(5*time.Second, trip, misled, double)
		redirect()
		mend()
		double.retire()
		s.settle()
		s.release(m)
		s.lists(trip, tokens...)
	})
}

func TestAnUpgradedOldProcessRaisesNoLevel(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		keepers := s.holders(directory.Group)
		leader, m := keepers[0], keepers[1+s.IntN(2)]
		double := s.replace(m)
		m.suspect, m.staysSuspect = true, true
		upgrade := func(m *machine) {
			m.release = nextRelease
			m.kill()
			m.start()
		}
		each(s.others(m), upgrade)
		s.settle()
		redirect := s.divert(double, leader)
		double.resume()
		upgrade(double)
		s.sleep(5 * time.Second)
		s.expect(directory.LevelOf(s.history.dir.Directory) == thisRelease.level(), "the level has risen")
		redirect()
		double.retire()
		upgrade(m)
		s.within(5*time.Second, "the level has risen", func() bool { return s.history.dir.Level == nextRelease.level() })
	})
}

// A snapshot with memory brings back a witness that vouches for the old disk. Only the leader knows better.
func TestAMachineThatWentBackWithItsWitnessHelpsNoShorterLogToWin(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		leader, forgetful, ignorant := s.trio()
		snapshot := forgetful.disk.Clone()
		mend := s.part(ignorant)
		token := s.book(trip)
		forgetful.kill()
		forgetful.disk, forgetful.suspect = snapshot, true
		s.drops = func(_, to *machine, m *wire.GroupMessage) bool { // It hears the leader, and is not caught up.
			return to == forgetful && len(m.GetRaft().GetEntries()) > 0
		}
		forgetful.start()
		s.sleep(300 * ms)
		mend()
		mend = s.part(leader)
		s.drops = nil
		s.refuses(5*time.Second, trip, forgetful, ignorant)
		mend()
		s.settle()
		s.lists(trip, token)
	})
}
