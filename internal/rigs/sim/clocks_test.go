package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const week = 7 * 24 * time.Hour

// closeAfterBooking returns a trip of the first partition that is kept for so long.
func (s scene) closeAfterBooking(retention time.Duration) *trip {
	t := s.tripIn(1)
	s.book(t)
	s.close(t, false, retention)
	return t
}

func (s scene) keeps(trips ...*trip) {
	s.sleep(5 * time.Second) // For a checkpoint and a sweep.
	for _, t := range trips {
		s.expect(s.describe(t).ShrunkAtMs == 0, "%s has been erased", t.task)
	}
}

// setClock makes a machine's wall clock wrong by so much, or right again.
func setClock(by time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.wallMs = by.Milliseconds()
	}
}

// startSlowly has each process stand still before its first pass.
func (s scene) startSlowly(machines ...*machine) {
	for _, m := range machines {
		m.start()
		m.pause()
	}
	s.sleep(400 * ms)
	for _, m := range machines {
		m.resume()
	}
}

func TestANodeThatStartsSlowlyWithAWrongClockErasesNothing(t *testing.T) {
	for _, by := range []time.Duration{2 * week, -2 * week} {
		t.Run(by.String(), func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				odd, b, c := s.trio()
				before, during := s.closeAfterBooking(week), s.tripIn(1)
				s.book(during)
				s.leaveInDoubt(1)
				s.sleep(3 * time.Second)
				for _, m := range s.machines {
					m.kill()
				}
				setClock(by, odd)
				s.startSlowly(odd, b, c)
				s.close(during, false, week)
				s.keeps(before, during)
				s.expect(len(s.listWaiting()) == 1, "the claim in doubt is not listed") // This judges its age.
				odd.kill()
				s.keeps(before, during)
				setClock(0, odd)
				odd.start()
				s.openOffice()
			})
		})
	}
}

func TestAJumpOfTheMonotonicClockErasesNothing(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, _, _ := s.trio()
		closed := s.closeAfterBooking(week)
		jumpOften := func() {
			for range 8 { // One of these comes just before a sweep.
				leader.process.clock += 2 * week
				s.sleep(600 * ms)
			}
		}
		s.sleep(3 * time.Second)
		jumpOften()
		s.keeps(closed)
		s.leaveInDoubt(1)
		jumpOften()
		s.expect(len(s.listWaiting()) == 1, "the claim in doubt is not listed")
		s.openOffice()
	})
}

func TestRetentionCountsOnlyTimeThatHasPassed(t *testing.T) {
	const retention = 20 * time.Second
	jump := func(s scene, by time.Duration) { setClock(by, s.machines...) }
	reboot := func(s scene, by time.Duration) {
		for _, m := range s.machines {
			m.kill()
		}
		setClock(by, s.machines...)
		s.startSlowly(s.machines...)
	}
	for name, setAll := range map[string]func(scene, time.Duration){"jump": jump, "reboot": reboot} {
		for _, nodes := range []int{1, 3} {
			for _, clocks := range [][2]time.Duration{{0, week}, {-week, 0}} {
				t.Run(sprintf("%s of %d %v", name, nodes, clocks), func(t *testing.T) {
					play(t, set(nodes, nodes, 1), func(s scene) {
						setAll(s, clocks[0])
						s.sleep(time.Second)
						closed := s.closeAfterBooking(retention)
						setAll(s, clocks[1])
						s.keeps(closed)
						s.within(retention, "it is erased in the end", func() bool { return s.describe(closed).ShrunkAtMs != 0 })
					})
				})
			}
		}
	}
}

func TestANodeThatMissedItsPeersWrongClocksErasesNothing(t *testing.T) {
	type away func(s scene, m *machine) (comeBack func())
	down := func(_ scene, m *machine) func() { m.kill(); return m.start }
	cutOff := func(s scene, m *machine) func() {
		rest := s.others(m)
		mendOut, mendIn := s.cut([]*machine{m}, rest), s.cut(rest, []*machine{m})
		return func() { mendOut(); mendIn() }
	}
	for how, goAway := range map[string]away{"down": down, "cut off": cutOff} {
		for _, restarts := range []bool{false, true} {
			t.Run(sprintf("%s, restarts %v", how, restarts), func(t *testing.T) {
				play(t, set(3, 3, 1), func(s scene) {
					absent, b, c := s.trio()
					setBoth := func(by time.Duration) {
						if restarts {
							b.kill()
							c.kill()
							defer s.startSlowly(b, c)
						}
						setClock(by, b, c)
					}
					trip := s.tripIn(1)
					s.book(trip)
					comeBack := goAway(s, absent)
					setBoth(-2 * week)
					s.sleep(4 * time.Second)
					s.close(trip, false, time.Minute)
					setBoth(0)
					s.sleep(4 * time.Second)
					comeBack()
					s.settle()
					s.keeps(trip)
				})
			})
		}
	}
}

// Two nodes boot with the time at which they stopped, and have it put right by another restart.
func TestTimeThatANodeSawPassAloneDoesNotCount(t *testing.T) {
	const retention, outage = 40 * time.Second, 130 * time.Second
	play(t, set(3, 3, 1), func(s scene) {
		alone, b, c := s.trio()
		trip := s.tripIn(1)
		s.book(trip)
		b.kill()
		c.kill()
		s.sleep(outage)
		alone.kill()
		setClock(-outage, b, c)
		s.startSlowly(b, c)
		s.close(trip, false, retention)
		b.kill()
		c.kill()
		setClock(0, b, c)
		s.startSlowly(alone, b, c)
		s.settle()
		s.keeps(trip)
	})
}

func TestRetentionCountsTheTimeThatAPeerSawPass(t *testing.T) {
	const retention = 20 * time.Second
	play(t, set(3, 3, 1), func(s scene) {
		leader, _, _ := s.trio()
		closed := s.closeAfterBooking(retention)
		leader.kill()
		s.sleep(retention / 2)
		leader.start()
		s.settle()
		s.expect(s.history.leader(1) == leader, "%v does not lead again", leader)
		s.within(retention, "it is erased", func() bool { return s.describe(closed).ShrunkAtMs != 0 })
		c := s.describe(closed)
		s.expect(c.ShrunkAtMs-c.ClosedAtMs < (retention+4*time.Second).Milliseconds(), "it was erased late: %v", c)
	})
}

func TestAgesAreRightWithOneNodeDownAndOneClockWrong(t *testing.T) {
	for _, by := range []time.Duration{wrongBy, -wrongBy} {
		for _, bothRestart := range []bool{false, true} {
			t.Run(sprintf("%v %v", by, bothRestart), func(t *testing.T) {
				play(t, set(3, 3, 1), func(s scene) {
					odd, other, down := s.trio()
					s.leaveInDoubt(1)
					during := s.tripIn(1)
					s.book(during)
					s.sleep(20 * time.Second)
					down.kill()
					odd.kill()
					if bothRestart {
						other.kill()
						other.start()
					}
					setClock(by, odd)
					odd.start()
					s.within(time.Minute, "the odd node leads", func() bool { return s.history.leader(1) == odd })
					s.within(time.Minute, "the claim in doubt is listed", func() bool { return len(s.listWaiting()) == 1 })
					s.close(during, false, wrongBy/2)
					down.start()
					s.settle()
					odd.kill()
					s.keeps(during)
					setClock(0, odd)
					odd.start()
					s.openOffice()
				})
			})
		}
	}
}

func TestALateCallIsFoundThoughAllNodesRestartWithClocksThatAreAhead(t *testing.T) {
	shape := set(3, 3, 1)
	shape.lateCalls = true
	play(t, shape, func(s scene) {
		g := s.begin(s.tripIn(1), "hotel", time.Minute)
		call := s.claim(g, "lookup", night(0))
		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		g.gone = true
		poll := func() []*v1.Chore {
			return s.do(&v1.PollChoresRequest{Provider: "lookup", WaitMs: 1000, HeedsSearchOnly: true}).GetPollChores().GetChores()
		}
		s.within(time.Minute, "the claim is voided", func() bool {
			for _, chore := range poll() {
				absent := &v1.Finding{Task: g.task, Token: call.token, ChoreId: chore.Id, Outcome: v1.Outcome_OUTCOME_ABSENT}
				s.do(&v1.SettleRequest{Findings: []*v1.Finding{absent}})
			}
			return s.counted("claim: IN_DOUBT to VOID") > 0
		})
		s.sleep(5 * time.Second) // For a checkpoint, after which no replica applies the void again.
		setClock(2*time.Hour, s.machines...)
		s.restart(s.machines...)
		s.expect(call.send() != nil, "the late call had no effect")
		s.openOffice()
		s.within(time.Minute, "a recheck finds it", func() bool { return s.counted("claim: VOID to STRAY") > 0 })
	})
}

func TestANewDiskBesideClocksThatBootAheadErasesNothing(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		preferred, _, _ := s.trio()
		closed := s.closeAfterBooking(time.Minute)
		s.sleep(3 * time.Second)
		each(s.machines, (*machine).kill)
		setClock(week, s.machines...)
		preferred.wipe()
		each(s.machines, (*machine).start)
		s.settle()
		s.sleep(15 * time.Second) // It takes its leadership back.
		s.keeps(closed)
	})
}
