package sim

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
)

const kib = 1 << 10

// roomy has the sizes that ship, so that a large message stays in one piece.
func roomy(nodes, partitions int) shape {
	s := set(nodes, 3, partitions)
	s.tiny, s.logOptions.Retention, s.logOptions.SegmentSize = false, 64<<20, 8<<20
	return s
}

// limitLinks gives every link between two nodes a bandwidth. It returns a count of the bytes that they carry from now on.
func (s scene) limitLinks(bytesPerS int) (carried func() int) {
	total := func() (bytes int) {
		for _, from := range s.machines {
			for _, to := range s.others(from) {
				bytes += s.link(from, to).carried.bytes
			}
		}
		return bytes
	}
	for _, from := range s.machines {
		for _, to := range s.others(from) {
			s.link(from, to).bytesPerS = bytesPerS
		}
	}
	before := total()
	return func() int { return total() - before }
}

func largeDecision(g *agent, key int) *v1.DecideRequest {
	return &v1.DecideRequest{Attempt: g.attempt, Decision: &v1.Decision{Key: fmt.Sprint(key), Value: make([]byte, 1024*kib)}}
}

// homes are the nodes through which a call can reach the leader of partition 1.
var homes = map[string]func(scene) *machine{
	"a follower": func(s scene) *machine { return s.holders(1)[2] },
	"a stranger": scene.stranger,
}

// Each crossing takes 4 s, which is longer than any timer of elections or of calls.
func TestALargeWriteCrossesSlowLinksOnceAndUnseatsNobody(t *testing.T) {
	for name, home := range homes {
		t.Run(name, func(t *testing.T) {
			play(t, roomy(4, 4), func(s scene) {
				g, term := s.begin(s.tripIn(1), "hotel", time.Minute), s.term()
				carried := s.limitLinks(256 * kib)
				got := s.via(home(s), time.Minute, largeDecision(g, 0))
				s.expect(got.GetDecide() != nil, "its only copy is answered %v", got.GetError())
				s.expect(s.term() == term, "there was an election")
				// To the leader, to two followers, and back in the answer. A stranger's first write also learns the term.
				s.expect(carried() < 6*1024*kib, "the links carried %d KiB", carried()/kib)
				s.limitLinks(0)
			})
		})
	}
}

func TestAnAttemptOutlivesTheSlowAnswerToItsBegin(t *testing.T) {
	for name, home := range homes {
		t.Run(name, func(t *testing.T) {
			play(t, roomy(4, 1), func(s scene) {
				trip := s.tripIn(1)
				first := s.begin(trip, "hotel", time.Minute)
				for key := range 3 {
					s.do(largeDecision(first, key))
				}
				s.sleep(time.Second)
				carried := s.limitLinks(768 * kib)
				begun := s.via(home(s), time.Minute,
					&v1.BeginRequest{Task: trip.task, Step: "hotel", AttemptId: s.unique("a"), LeaseMs: 1000, Takeover: true}).GetBegin()
				s.expect(len(begun.GetDecisions()) == 3, "its only copy is not answered")
				s.expect(carried() < 4*1024*kib, "the links carried %d KiB", carried()/kib)
				s.limitLinks(0)
				renewed := s.do(&v1.RenewRequest{Attempts: []*v1.Attempt{begun.Attempt}}).GetRenew()
				s.expect(len(renewed.Fenced)+len(renewed.Unreached) == 0, "the lease ran out on the way")
				s.sleep(1500 * ms)
				next := s.do(&v1.BeginRequest{Task: trip.task, Step: "hotel", AttemptId: s.unique("a"), LeaseMs: 1000})
				s.expect(next.GetBegin() != nil, "the renewed lease has outlasted its term: %v", next.GetError())
			})
		})
	}
}

func TestALeaseIsRenewedPastATransfer(t *testing.T) {
	play(t, roomy(3, 1), func(s scene) {
		g, home := s.begin(s.tripIn(1), "hotel", time.Minute), s.holders(1)[1]
		s.limitLinks(256 * kib)
		s.post(home, s.command(largeDecision(g, 0)), time.Minute, func(*v1.Result) {})
		for range 12 {
			s.sleep(time.Second)
			renewed := s.via(home, time.Second, &v1.RenewRequest{Attempts: []*v1.Attempt{g.attempt}}).GetRenew()
			s.expect(renewed != nil && len(renewed.Unreached) == 0, "a renewal is answered %v", renewed)
		}
		s.limitLinks(0)
	})
}

// No one frame is large, and the parts are spread over leaders, shards and links.
func TestASettleOfManyClaimsIsAnsweredOverSlowLinks(t *testing.T) {
	play(t, roomy(3, 6), func(s scene) {
		settle := &v1.SettleRequest{}
		for i := range 60 {
			g := s.begin(s.tripIn(uint32(1+i%6)), "hotel", time.Minute)
			c := s.claim(g, "opaque", night(1))
			s.do(&v1.ReleaseRequest{Attempt: g.attempt})
			settle.Findings = append(settle.Findings, &v1.Finding{
				Task: g.attempt.Task, Token: c.token, Outcome: v1.Outcome_OUTCOME_BARRED, Manual: true, Note: string(make([]byte, 1000)),
			})
		}
		s.limitLinks(8 * kib)
		began := s.now
		got := s.via(s.machines[0], time.Minute, settle)
		s.expect(len(got.GetSettle().GetClaims()) == 60, "its only copy is answered %v", got.GetError())
		s.expect(s.now-began > 3*time.Second, "it took only %v, so nothing was tested", s.now-began)
		s.limitLinks(0)
	})
}

func (s scene) throttleAll(writeTime time.Duration) {
	each(s.machines, func(m *machine) { m.throttledTo = writeTime })
}

// writesDespite reports whether one copy of a write is acknowledged, while some machines' logs take 3 s over it.
func (s scene) writesDespite(through *machine, slow ...*machine) bool {
	each(slow, func(m *machine) { m.hang(node.LogLane) })
	s.after(3*time.Second, func() { each(slow, func(m *machine) { m.unhang(node.LogLane) }) })
	began := s.now
	written := s.writes(through, 1, time.Minute)
	s.sleep(max(began+3*time.Second-s.now, 0) + 100*ms)
	return written
}

func TestALeaderWhoseEveryCommitIsSlowAnswersAllButTheFirst(t *testing.T) {
	for name, home := range homes {
		t.Run(name, func(t *testing.T) {
			play(t, set(4, 3, 1), func(s scene) {
				_, b, c := s.trio()
				s.writesDespite(home(s), b, c)
				for range 3 {
					s.expect(s.writesDespite(home(s), b, c), "a write is not answered")
				}
			})
		})
	}
}

func TestALeaderKeepsItsPlaceIfAllDisksStallAtOnce(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		term := s.term()
		s.expect(s.writesDespite(s.holders(1)[0], s.machines...), "the write is not answered")
		s.expect(s.term() == term, "there was an election")
	})
}

func TestABusyLeaderIsWaitedForLongerByFollowersThatStallToo(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		term := s.term()
		s.stall(700*ms, b, c)
		s.sleep(time.Second)
		s.stall(3*time.Second, leader)
		s.sleep(time.Second)
		s.expect(s.term() == term, "there was an election")

		s.sleep(time.Minute)
		resume := leader.stallShards()
		s.recovers(2*time.Second, 1, b, c)
		resume()
	})
}

// Under load, a successor that syncs slowly campaigns after the hand-over has been given up.
func TestSlowDisksKeepTheLeaderThatTheyHave(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		preferred, b, c := s.trio()
		s.pileUpWrites(b, c)
		s.throttleAll(400 * ms)
		s.sleep(3 * time.Second)
		mend := s.part(preferred)
		s.within(20*time.Second, "another leads", func() bool { return s.history.leader(1) == b || s.history.leader(1) == c })
		mend()
		term := s.term()
		s.sleep(30 * time.Second)
		s.expect(s.term() == term, "there were %d elections", s.term()-term)
		s.throttleAll(0)
		s.within(20*time.Second, "the preferred one leads", func() bool { return s.history.leader(1) == preferred })
	})
}

// An idle node has no recent writes to go by, and its leaders are handed back however slow the disks are.
func TestAnIdleClusterOnSlowDisksFindsItsLeadersAndKeepsThem(t *testing.T) {
	// The time allowed for a write stops growing at 1 s, so a slower election may need a second try.
	for writeTime, elections := range map[time.Duration]uint64{400 * ms: 1, 1200 * ms: 2} {
		t.Run(writeTime.String(), func(t *testing.T) {
			play(t, set(3, 3, 6), func(s scene) {
				away := s.holders(1)[0]
				s.throttleAll(writeTime)
				mend := s.part(away)
				s.sleep(30 * time.Second)
				term := s.term()
				mend()
				s.sleep(30 * time.Second)
				s.expect(s.history.leader(1) == away, "the preferred one does not lead")
				s.expect(s.term() <= term+elections, "the hand-back took %d elections", s.term()-term)
				s.throttleAll(0)
			})
		})
	}
}

// A new leader does not know where its followers' logs match, and asks again at every heartbeat.
func TestALargeEntryIsNotSentAgainWithEveryProbe(t *testing.T) {
	play(t, roomy(3, 1), func(s scene) {
		leader, _, behind := s.trio()
		g, mend := s.begin(s.tripIn(1), "hotel", time.Minute), s.part(behind)
		s.expect(s.via(leader, time.Minute, largeDecision(g, 0)).GetDecide() != nil, "the decision is refused")
		s.sleep(time.Second)
		carried := s.limitLinks(256 * kib)
		mend()
		s.within(20*time.Second, "it has caught up", func() bool { return s.laggingReplica() == "" })
		s.sleep(10 * time.Second)
		s.expect(carried() < 2*1024*kib, "the links carried %d KiB", carried()/kib)
		s.limitLinks(0)
	})
}

// The replica asks both peers ten times a second.
func TestALostEntryIsNotSentAgainWhileItIsOnItsWay(t *testing.T) {
	play(t, roomy(3, 1), func(s scene) {
		_, damaged, _ := s.trio()
		g := s.begin(s.tripIn(1), "hotel", time.Minute)
		each(s.machines, func(m *machine) { m.hang(node.StateLane) })
		s.do(largeDecision(g, 0))
		s.sleep(100 * ms)
		s.loseNewestEntry(damaged)
		carried := s.limitLinks(256 * kib)
		damaged.unhang(node.StateLane)
		damaged.start()
		s.sleep(time.Second)
		each(s.others(damaged), func(m *machine) { m.unhang(node.StateLane) })
		s.sleep(30 * time.Second)
		s.expect(s.laggingReplica() == "", "it has not caught up")
		s.expect(carried() > 1024*kib && carried() < 4*1024*kib, "the links carried %d KiB", carried()/kib)
		s.limitLinks(0)
	})
}

// The home's link to the leader holds a write back, and the home sends it again by way of another replica.
func TestAWriteIsNotCalledDoneWhileACopyMayUndoTheNext(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, home, _ := s.trio()
		g := s.begin(s.tripIn(1), "hotel", time.Minute)
		token := s.claim(g, "fencing", night(1)).token
		began := s.now
		s.link(home, leader).lastAt, s.link(leader, home).lastAt = began+5*time.Second, began+5*time.Second
		reply := s.try(home, s.command(&v1.MarkRequest{Attempt: g.attempt, Token: token, Amount: new(int64(1)), Seq: 1}), time.Minute)
		s.expect(reply != nil && !definite(reply), "with a copy on its way, it is answered %v", reply)
		s.expect(s.amountOf(g) == 1 && s.now-began < 5*time.Second, "it was not the second copy that landed, so nothing was tested")
		s.do(&v1.FailRequest{Attempt: g.attempt, Token: token, Declined: true})
	})
}

// The first copy is held up until its leader has been replaced, and has come back.
func TestACopyThatWasHeldUpIsNotJudgedInALaterTerm(t *testing.T) {
	for name, home := range homes {
		t.Run(name, func(t *testing.T) {
			play(t, set(6, 5, 1), func(s scene) {
				leader, home := s.holders(1)[0], home(s)
				g := s.begin(s.tripIn(1), "hotel", time.Minute)
				token := s.claim(g, "fencing", night(1)).token
				mark := func(amount int64) *v1.Result {
					return s.via(home, time.Second, &v1.MarkRequest{Attempt: g.attempt, Token: token, Amount: &amount, Seq: 1})
				}
				s.expect(mark(1).GetMark() != nil, "the first mark is refused")
				release := s.holdData(home, leader)
				thaw := s.freeze(leader)
				s.expect(mark(2).GetMark() != nil && mark(3).GetMark() != nil, "the successor does not answer")
				thaw()
				s.within(20*time.Second, "it leads again", func() bool { return s.history.leader(1) == leader })
				release()
				s.sleep(time.Second)
				s.expect(s.amountOf(g) == 3, "the amount is %d", s.amountOf(g))
				s.do(&v1.FailRequest{Attempt: g.attempt, Token: token, Declined: true})
			})
		})
	}
}

// amountOf is that of an attempt's one open claim.
func (s scene) amountOf(g *agent) int64 {
	return s.do(&v1.GetTaskRequest{Task: g.attempt.Task}).GetGetTask().Open[0].Amount
}

// holdData keeps back all but the signs of life on a link, and then delivers it one envelope at a time.
func (s scene) holdData(from, to *machine) (release func()) {
	l := s.link(from, to)
	l.bytesPerS, l.freeAt = 4*kib, s.now+20*time.Second
	return func() {
		s.expect(s.now < l.freeAt, "the data has arrived already")
		s.sleep(l.freeAt - s.now)
		l.bytesPerS = 0
	}
}

func TestManyDamagedReplicasMendOverSlowLinksAndNothingCrossesTwice(t *testing.T) {
	const partitions = 16
	play(t, roomy(3, partitions), func(s scene) {
		sick := s.machines[0]
		var trips []*trip
		for group := range uint32(partitions) {
			trips = append(trips, s.tripIn(group+1))
			g := s.begin(trips[group], "hotel", time.Minute)
			s.do(&v1.DecideRequest{Attempt: g.attempt, Decision: &v1.Decision{Key: "plan", Value: make([]byte, 400*kib)}})
		}
		s.sleep(3 * time.Second)
		for _, t := range trips {
			for _, r := range s.chunks(sick, t) {
				s.spoil(sick, t, r)
			}
		}
		carried := s.limitLinks(256 * kib)
		s.restart(sick)
		s.sleep(time.Second)
		sick.scrub()
		s.within(45*time.Second, "every replica is mended", func() bool { return s.counted("log: mended the state") == partitions })
		s.expect(carried() < partitions*400*kib*3/2, "the links carried %d KiB", carried()/kib)
		s.limitLinks(0)
	})
}
