package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Each test here stages a bug that another Raft system shipped. Their numbers are:
//
//	01  Acknowledged before it was synced
//	02  A lease treated as exclusion
//	03  An unknown outcome retried into a duplicate
//	04  A new leader reads before it has committed
//	05  A stale read after a pause
//	06  The applied index saved apart from the state
//	07  Damage on a minority spreads
//	08  A stalled leader expires every lease
//	09  A leader with a hung disk keeps its place
//	10  Membership changes in a partition; removed or wiped replicas vote
//	11  Recovery feeds overload: a rack is lost with 5,000 orphans
//	12  Partial partitions cause endless elections
//	13  Data lost as it moves between groups. No test: a task never changes its partition.
//	14  A reply reaches the wrong caller
//	15  Uncommitted entries reach the state machine
//	16  A snapshot and the log disagree after a crash
//	17  Idle groups wake wrongly. No test: groups never sleep.

func TestAnchor01PowerIsCutJustAfterAnAcknowledgement(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		var tokens []string
		for _, victims := range [][]*machine{s.holders(1)[:1], s.machines, s.machines} {
			tokens = append(tokens, s.book(trip))
			for _, m := range victims {
				m.cutPower()
				s.after(s.around(300*ms), m.start)
			}
			s.lists(trip, tokens...)
			s.settle()
		}
	})
}

func TestAnchor02AnAttemptPausesForTenSeconds(t *testing.T) {
	for _, provider := range []string{"fencing", "idempotent", "lookup", "unbounded", "opaque"} {
		for _, point := range []string{"before its claim", "before its call", "before its commit"} {
			t.Run(provider+" "+point, func(t *testing.T) {
				play(t, set(3, 3, 1), func(s scene) { pauseAttempt(s, provider, point) })
			})
		}
	}
}

func pauseAttempt(s scene, provider, point string) {
	s.openOffice()
	trip := s.tripIn(1)
	zombie := s.begin(trip, "hotel", time.Second)
	var c *call
	if point != "before its claim" {
		c = s.claim(zombie, provider, night(1))
	}
	if point == "before its commit" {
		c.send()
	}
	zombie.gone = true
	s.sleep(5 * time.Second)

	retry := &agent{actor: s.actor, stepRun: zombie.stepRun}
	began := retry.begin(&v1.BeginRequest{})
	s.expect(began != nil, "the lease has not run out")
	for _, inherited := range began.Inherited {
		s.do(&v1.ResolveRequest{Attempt: retry.attempt, Token: inherited.Token, Resolution: v1.Resolution_RESOLUTION_ADOPT, WaitMs: 5000})
	}
	if other, got := s.tryClaim(retry, "fencing", night(1)); got.GetClaim().GetGranted() {
		s.do(other.send())
	}
	retry.finish()
	s.sleep(5 * time.Second)

	if c == nil {
		_, got := s.tryClaim(zombie, provider, night(1))
		s.expect(reasonOf(got) == v1.Reason_REASON_FENCED, "the zombie's claim is answered %v", got)
	} else if commit := c.send(); commit != nil {
		s.expect(reasonOf(s.do(commit)) == v1.Reason_REASON_FENCED, "the zombie's commit is not fenced")
	}
	s.expect(len(trip.bookings) == 1, "the providers made %d effects", len(trip.bookings))
}

func TestAnchor03AReplyIsLostAndTheLeaderChanges(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		trip.limit = 90
		s.do(&v1.SetTaskRequest{Task: trip.task, Budgets: map[string]int64{budgetName: trip.limit}})
		g := s.begin(trip, "hotel", time.Minute)
		unheard := func(request any) {
			leader := s.history.leader(1)
			s.request(s.name, leader, s.command(request), 0, func(*wire.Reply) {})
			s.expect(s.awaitMoment(momentAck, time.Second) == leader, "the write did not land")
			leader.cutPower()
			s.after(time.Second, leader.start)
		}
		o := s.newOrder(trip, g.step, night(1), s.provider("fencing"))
		claim := s.claimFor(g.attempt, o)
		unheard(claim)
		commit := (&call{o, g, s.do(claim).GetClaim().GetClaim().GetToken()}).send()
		s.settle()
		unheard(commit)
		s.expect(s.do(commit).GetCommit().GetClaim().GetCommitSeq() == 1, "the repeated commit is refused")

		before := s.do(&v1.GetTaskRequest{Task: trip.task}).GetGetTask()
		s.expect(before.Budgets[0].Spent == *commit.Amount && before.Budgets[0].Reserved == 0, "the task reads %v", before)
		dear := s.claimFor(g.attempt, s.newOrder(trip, g.step, night(2), s.provider("fencing")))
		dear.Amount = trip.limit
		s.expect(reasonOf(s.do(dear)) == v1.Reason_REASON_OVER_BUDGET, "a claim past the budget is not refused")
		s.expect(s.do(&v1.GetTaskRequest{Task: trip.task}).GetGetTask().EqualVT(before), "a refusal left a trace")
		g.finish()
		s.lists(trip, commit.Token)
	})
}

// readAt sends a read now, and returns what waits for its answer and holds it to want. That
// reports whether there was one.
func (s scene) readAt(m *machine, t *trip) func(want []string) bool {
	var got *v1.Result
	over := false
	s.post(m, s.command(&v1.ListEffectsRequest{Task: t.task}), 20*time.Second, func(r *v1.Result) { got, over = r, true })
	return func(want []string) bool {
		s.within(21*time.Second, "the read ends", func() bool { return over })
		s.expect(got == nil || slices.Equal(tokensOf(got), want), "%v lists %v, not %v", m, tokensOf(got), want)
		return got != nil
	}
}

func TestAnchor04ANewLeaderIsReadAtOnce(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		var tokens []string
		for range 5 {
			// The followers hold the commit, but cannot hear that it is committed.
			leader, b, c := s.trio()
			g := s.begin(trip, s.unique("s"), time.Minute)
			commit := s.claim(g, "fencing", night(int64(len(tokens)))).send()
			commit.Finish, tokens = true, append(tokens, commit.Token)
			s.post(leader, s.command(commit), time.Second, func(*v1.Result) {})
			s.expect(s.awaitMoment(momentAck, time.Second) == leader, "the commit did not land")
			mend := s.part(leader)
			reads := []func([]string) bool{s.readAt(b, trip), s.readAt(c, trip)}
			s.expect(reads[0](tokens) && reads[1](tokens), "a read got no answer")
			mend()
			s.settle()
		}
	})
}

func TestAnchor05ALeaderWakesFromAPauseToReads(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		var tokens []string
		for range 4 {
			// Answers to its earlier rounds of confirmation are still on their way when it wakes.
			leader, _, _ := s.trio()
			s.peerWeather = weather{repeat: 1}
			for range 20 {
				s.readAt(leader, trip)(tokens)
			}
			s.peerWeather = weather{}
			leader.pause()
			tokens = append(tokens, s.book(trip))
			mend := s.cut([]*machine{leader}, s.others(leader))
			read := s.readAt(leader, trip)
			s.after(10*ms, leader.resume)
			read(tokens)
			mend()
			s.settle()
		}
	})
}

func TestAnchor06ANodeCrashesAtEachStepOfItsDisk(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		s.startClients()
		for step := range 40 {
			m := s.machines[step%len(s.machines)]
			p := m.process
			m.disk.Fail(step)
			s.within(30*time.Second, "the disk fails", func() bool { return p.ended })
			m.crash()
			m.start()
			s.within(30*time.Second, "its state is compared", func() bool {
				return m.process != nil && m.process.view(1) != nil && m.process.view(1).compared
			})
		}
	})
}

func TestAnchor07ADamagedNodeIsPushedToLead(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		trip := s.tripIn(1)
		var tokens []string
		leader, _, _ := s.trio()
		for round := 0; round < 4 || s.counted("log: mended the state")+s.counted("log: fetched the lost entries") < 2; round++ {
			tokens = append(tokens, s.bookSeveral(trip, 3)...)
			s.sleep(time.Second)
			leader.kill()
			leader.corrupt()
			leader.start()
			s.within(20*time.Second, "it leads again", func() bool { return s.history.leader(1) == leader })
			s.lists(trip, tokens...)
		}
	})
}

func TestAnchor08AStalledLeaderFencesNoHealthyAttempt(t *testing.T) {
	for name, stall := range map[string]func(*machine) (mend func()){
		"paused":  func(m *machine) func() { m.pause(); return m.resume },
		"cut off": func(m *machine) func() { return m.w.part(m) },
		"hung":    func(m *machine) func() { m.hang(node.LogLane); return func() { m.unhang(node.LogLane) } },
		"all paused": func(m *machine) func() {
			each(m.w.machines, (*machine).pause)
			return func() { each(m.w.machines, (*machine).resume) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, set(3, 3, 1), func(s scene) {
				s.startClients()
				g := s.begin(s.tripIn(1), "hotel", 2*time.Second)
				leader, _, _ := s.trio()
				s.sleep(s.around(time.Second))
				mend := stall(leader)
				s.sleep(6 * time.Second)
				mend()
				s.within(20*time.Second, "it leads again", func() bool { return s.history.leader(1) == leader })
				s.sleep(3 * time.Second)
				s.expect(s.do(&v1.FinishRequest{Attempt: g.attempt}).GetFinish() != nil, "the attempt was fenced")
				g.gone = true
			})
		})
	}
}

func each(machines []*machine, do func(*machine)) {
	for _, m := range machines {
		do(m)
	}
}

func TestAnchor09ALeadersSyncHangsForGood(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		leader.hang(node.LogLane)
		for until := s.now + 2*time.Second; s.history.leader(1) != b && s.history.leader(1) != c; {
			s.expect(s.writes(b, 1, 100*ms) && s.now <= until, "a write waits for the hung node, or it still leads")
		}
		for range 20 {
			s.sleep(500 * ms)
			s.expect(s.writes(b, 1, 100*ms) && s.history.leader(1) != leader, "the hung node gets in the way")
		}
		leader.unhang(node.LogLane)
	})
}

func TestAnchor10AWipedNodeStartsNoSecondHistory(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		token := s.book(trip)
		leader, b, c := s.trio()
		mend := s.part(b)
		b.cutPower()
		b.wipe()
		b.start()
		s.sleep(5 * time.Second)
		got := s.try(b, s.initCommand(), patience)
		s.expect(got.GetResult().GetError() != nil, "init on the wiped node is answered %v", got)
		mend()

		// With the leader alone it must make no majority either.
		c.cutPower()
		s.refuses(5*time.Second, trip, b)
		s.refuses(time.Second, trip, leader)
		c.start()
		s.lists(trip, token)
	})
}

func TestAnchor11ARackIsLostWithFiveThousandOrphans(t *testing.T) {
	t.Parallel()
	shape := set(6, 3, 6)
	shape.wary, shape.tiny, shape.logOptions = true, false, storage.Options{Retention: 4 << 20}
	take(t, 1, shape, func(s scene) {
		const orphans, maxChecks = 5000, 3
		p := s.provider("fencing")
		p.settings = &v1.SetProviderRequest{Name: p.String(), BatchSize: 20, MaxChecks: maxChecks, Version: 1}
		s.do(p.settings)
		claimed := 0
		for i := range orphans {
			s.spawn("orphan", func(a *actor) {
				own := scene{a}
				g := own.begin(a.newTrip(fmt.Sprint("orphan", i)), "hotel", 2*time.Second)
				if c := own.claim(g, p.String(), night(1)); i%2 == 0 {
					c.send()
				}
				claimed++
			})
		}
		s.within(2*time.Second, "all have claimed", func() bool { return claimed == orphans })
		for range 4 * maxChecks {
			s.spawn("worker", func(a *actor) { a.work(p) })
		}
		survivors := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.member.Rack == "r0" })
		each(s.others(survivors...), (*machine).cutPower)
		s.sleep(time.Second)

		busiest := uint64(0)
		s.within(6*time.Second, "the backlog drains", func() bool {
			s.expect(s.writes(survivors[0], 1+s.Uint32N(6), 200*ms), "new work waits")
			for _, status := range s.try(survivors[1], statusCommand(), 3*patience).GetStatus().GetProviders() {
				busiest = max(busiest, status.BatchesOut)
			}
			return s.counted("claim: IN_DOUBT to FOUND")+s.counted("claim: IN_DOUBT to VOID") == orphans
		})
		s.expect(busiest > 0 && busiest <= maxChecks, "%d batches were out at once", busiest)
		each(s.machines, (*machine).start)
		for _, t := range s.trips[:orphans] {
			s.employ("retry", func(a *actor) {
				retry := scene{a}.begin(t, "hotel", time.Minute)
				retry.finish()
			})
		}
	})
}

func TestAnchor12SingleLinksAreCut(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		for _, from := range s.machines {
			for _, to := range s.others(from) {
				for _, ends := range [][2][]*machine{{{from}, {to}}, {{from, to}, {from, to}}, {{from}, s.others(from)}, {s.others(to), {to}}} {
					s.settle()
					mend, terms := s.cut(ends[0], ends[1]), s.history.group(1).topTerm
					for range 3 {
						s.recovers(1500*ms, 1, s.machines...)
						s.sleep(time.Second)
					}
					terms = s.history.group(1).topTerm - terms
					s.expect(terms <= 2, "with %v cut from %v, %d terms went by", ends[0], ends[1], terms)
					mend()
				}
			}
		}
	})
}

func TestAnchor14ForwardedRepliesReachTheirOwnCallers(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		_, proxy, _ := s.trio()
		s.peerWeather = weather{repeat: 1}
		answers := 0
		for range 10 {
			// Each start numbers its forwards anew, while answers to the last are on their way.
			for range 30 {
				task := s.tripIn(1).task
				begin := &v1.BeginRequest{Task: task, Step: "s", AttemptId: "a", LeaseMs: 500}
				s.post(proxy, s.command(begin), pick(s.dice, 3*ms, time.Second), func(got *v1.Result) {
					if got != nil {
						answers++
						s.expect(got.GetBegin().GetAttempt().GetTask() == task, "%s is answered %v", task, got)
					}
				})
			}
			s.sleep(s.between(5*ms, 300*ms))
			proxy.kill()
			proxy.start()
		}
		s.peerWeather = weather{}
		s.expect(answers > 20, "only %d calls were answered", answers)
	})
}

func TestAnchor15LeadersChurnOnSlowDisks(t *testing.T) {
	play(t, set(5, 5, 1), func(s scene) {
		s.startClients()
		each(s.machines, func(m *machine) { m.slow[node.LogLane]++ })
		for range 12 {
			s.within(30*time.Second, "there is a leader", func() bool { return s.history.leader(1) != nil })
			leader := s.history.leader(1)
			s.sleep(s.around(500 * ms))
			s.mendAfter(s.around(1500*ms), s.part(leader, pick(s.dice, s.machines...)))
			s.sleep(time.Second)
		}
		each(s.machines, func(m *machine) { m.slow[node.LogLane]-- })
		s.expect(s.history.group(1).topTerm > 8, "the leaders did not churn")
	})
}

func TestAnchor16ANodeCrashesAtEachStepOfASnapshot(t *testing.T) {
	play(t, set(3, 3, 1).withTinyLog(), func(s scene) {
		trip := s.tripIn(1)
		g := s.begin(trip, "hotel", time.Hour)
		claim := s.claimFor(g.attempt, s.newOrder(trip, g.step, slot{kind: "flight"}, s.provider("fencing")))
		token := s.do(claim).GetClaim().Claim.Token
		victim, _, _ := s.trio()
		victim.kill()
		var tokens []string
		needed := s.history.group(1).last()
		s.within(time.Minute, "its peers have dropped the entries that it needs", func() bool {
			tokens = append(tokens, s.book(trip))
			s.sleep(300 * ms)
			return !slices.ContainsFunc(s.others(victim), func(m *machine) bool {
				first, _ := m.process.view(1).log.FirstIndex()
				return first <= needed+1
			})
		})

		for step := 0; ; step++ {
			victim.start()
			p := victim.process
			if s.awaitMoment(momentSnapshot, 3*time.Second) == nil {
				break
			}
			victim.disk.Fail(step)
			s.sleep(50*ms + time.Duration(step)*5*ms)
			s.expect(step < 500, "the snapshot never lands")
			if victim.crash(); p.view(1) != nil && p.view(1).applied == s.history.group(1).last() {
				victim.start()
				break
			}
		}
		s.expect(s.counted("log: receiving a snapshot") > 1, "no snapshot was interrupted")
		s.settle()
		s.lists(trip, tokens...)
		again := s.do(claim).GetClaim()
		s.expect(again.GetGranted() && again.Claim.Token == token, "the repeated claim is answered %v", again)
		g.finish()
	})
}
