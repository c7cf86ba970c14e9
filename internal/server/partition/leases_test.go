package partition

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/leases"
)

const testLease = 5 * time.Second

// pause is what a node does after standing still: its clock skips all but the first 100 ms.
func (g *group) pause(d time.Duration) {
	const unnoticed = 100 * time.Millisecond
	g.now += unnoticed
	g.paused += d - unnoticed
	g.leader().partition.Resumed()
}

func (g *group) liveAttempts() int { return g.leader().partition.lead.leases.Live() }

func (g *group) renews(a *v1.Attempt) bool {
	response := g.do(&v1.RenewRequest{Attempts: []*v1.Attempt{a}}).GetRenew()
	return len(response.Fenced)+len(response.Unreached) == 0
}

func TestRepeatedPausesEndADeadLeaseAndNoLiveOne(t *testing.T) {
	for pause, mostAwake := range map[time.Duration]time.Duration{250 * time.Millisecond: 7 * time.Second, time.Minute: 2 * testLease} {
		t.Run(pause.String(), func(t *testing.T) {
			g := newGroup(t)
			live := g.begin("live", "s", testLease)
			g.begin("dead", "s", testLease)
			for end := g.now + mostAwake; g.now < end; {
				g.run(min(3*time.Second, end-g.now))
				g.pause(pause)
				if !g.renews(live) {
					t.Fatal("the live attempt is fenced")
				}
			}
			g.run(50 * time.Millisecond)
			if got := g.liveAttempts(); got != 1 {
				t.Fatalf("%d attempts are live", got)
			}
		})
	}
}

func TestOnlyANewGrantSaysHowLongItWasQueued(t *testing.T) {
	g := newGroup(t)
	begin := g.beginning("trip", "s", testLease)
	shownAfter := func(queued time.Duration, r *v1.BeginRequest) time.Duration {
		c := g.send(r.CloneVT())
		g.now += queued
		g.await(c)
		return time.Duration(c.result.GetBegin().QueuedMs) * time.Millisecond
	}
	if shown := shownAfter(time.Second, begin); shown < time.Second || shown > time.Second+passTime {
		t.Errorf("a wait of a second is shown as %v", shown)
	}
	if shown := shownAfter(time.Second, begin); shown != 0 {
		t.Errorf("a repeat shows %v, which its lease has not gained", shown)
	}
	if shown := shownAfter(0, g.beginning("other", "s", testLease)); shown != 0 {
		t.Errorf("a prompt grant shows %v", shown)
	}
}

func TestALongPauseGivesALeaseAFullTerm(t *testing.T) {
	g := newGroup(t)
	g.begin("trip", "s", testLease)
	g.run(testLease - time.Second)
	g.pause(2 * time.Second)
	g.run(testLease - 50*time.Millisecond)
	if g.liveAttempts() != 1 {
		t.Fatal("it ended early")
	}
	g.run(100 * time.Millisecond)
	if g.liveAttempts() != 0 {
		t.Fatal("it has more than a term")
	}
}

func TestALeaseThatNobodyWaitsForOverrunsUnderOverload(t *testing.T) {
	for name, end := range map[string]func(g *group){
		"the overload ends": func(g *group) { g.overloaded = false },
		"it lasts too long": func(g *group) { g.run(leases.LongestOverrun - testLease) },
		"a retry waits": func(g *group) {
			retry := g.beginning("dead", "s", time.Minute)
			retry.WaitMs = 1000
			g.do(retry)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			g.overloaded = true
			late, dead := g.begin("late", "s", testLease), g.begin("dead", "s", testLease)
			g.run(2 * testLease)
			if !g.renews(late) {
				t.Fatal("an attempt whose renewal came late is fenced")
			}
			end(g)
			g.run(2 * leases.CheckOverrunEvery)
			if g.renews(dead) {
				t.Fatal("the dead attempt is not fenced")
			}
		})
	}
}

func TestLeasesThatEndTogetherExpireInSlices(t *testing.T) {
	g := newGroup(t)
	begun := g.sendMany(1000, func(i int) any { return g.beginning(fmt.Sprint(i), "s", testLease) })
	g.await(begun...)
	all := &v1.RenewRequest{}
	for _, c := range begun {
		all.Attempts = append(all.Attempts, c.result.GetBegin().Attempt)
	}
	g.do(all)
	g.until("all have expired", func() bool { return g.liveAttempts() == 0 })
	g.demandShortPasses()
}

func TestNoLeaseRunsWhileTheLevelIsTooLowToRenewIt(t *testing.T) {
	g := newGroup(t)
	g.begin("trip", "s", testLease)
	g.level = 1
	g.run(3 * testLease)
	g.level = 0
	g.run(testLease - 50*time.Millisecond)
	if g.liveAttempts() != 1 {
		t.Fatal("it ended early")
	}
	g.run(100 * time.Millisecond)
	if g.liveAttempts() != 0 {
		t.Fatal("it did not end")
	}
}

func TestALeaseOverrunsALittleWhileAnotherNodeMayHoldItsAnswerUp(t *testing.T) {
	g := newGroup(t)
	g.backlogged = true
	late, dead, awaited := g.begin("late", "s", time.Second), g.begin("dead", "s", time.Second), g.begin("awaited", "s", time.Second)
	retry := g.beginning("awaited", "s", time.Minute)
	retry.WaitMs = 2000
	if g.do(retry); g.renews(awaited) {
		t.Fatal("a retry has waited in vain for a lease that had run out")
	}
	if g.run(3 * time.Second); !g.renews(late) {
		t.Fatal("an attempt whose answer came late is fenced")
	}
	if g.run(3 * time.Second); g.renews(dead) {
		t.Fatal("the dead attempt is not fenced")
	}
}
