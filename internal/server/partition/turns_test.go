package partition

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/tasks"
)

// fewPasses is enough for a load, a round trip to the followers and a turn.
const fewPasses = 12

func TestAWideTasksWritesHoldUpNoOtherTask(t *testing.T) {
	g := newGroup(t)
	crowd := g.sendMany(3000, func(i int) any { return g.beginning("wide", fmt.Sprint(i), time.Minute) })
	g.await(crowd[0])
	if passes := g.until("it is answered", g.send(g.beginning("other", "s", time.Minute)).answered); passes > fewPasses {
		t.Errorf("another task waits %d passes", passes)
	}
	g.await(crowd...)
	g.demandShortPasses()
}

func TestAWideTasksReadsHoldUpNoOtherTask(t *testing.T) {
	g := newGroup(t)
	crowd := g.sendMany(3000, func(int) any { return &v1.ListEffectsRequest{Task: "wide"} })
	g.await(crowd[0])
	read, write := g.send(&v1.GetTaskRequest{Task: "read"}), g.send(g.beginning("written", "s", time.Minute))
	if passes := g.until("both are answered", func() bool { return read.answered() && write.answered() }); passes > fewPasses {
		t.Errorf("other tasks wait %d passes", passes)
	}
	g.await(crowd...)
	g.demandShortPasses()
}

func TestATasksWritesKeepTheirOrderWhileItIsLoaded(t *testing.T) {
	g := newGroup(t)
	var calls []*asked
	for range 100 {
		takeover := g.beginning("trip", "s", time.Minute)
		takeover.Takeover = true
		calls = append(calls, g.send(takeover))
		if len(calls)%30 == 0 {
			g.pass()
		}
	}
	g.await(calls...)
	for i, c := range calls {
		if epoch := c.result.GetBegin().Attempt.Epoch; epoch != uint64(i+1) {
			t.Fatalf("request %d has epoch %d", i+1, epoch)
		}
	}
}

func TestARestartedLeaderLoadsInSlicesAndFencesNoLiveAttempt(t *testing.T) {
	g := newGroup(t)
	const count = 3 * tasks.LivePerPage
	begun := g.sendMany(count, func(i int) any { return g.beginning(fmt.Sprint(i), "s", time.Minute) })
	g.await(begun...)
	g.emptyCaches()
	leader := g.leader()
	leader.replica.Close()
	leader.open(replica.Witnessed)
	if leader.readsOnLoop > 1 {
		t.Errorf("opening the replica took %d reads", leader.readsOnLoop)
	}
	g.until("it leads", leader.replica.Serving)
	if leader.partition.lead.leases.Live() == count {
		t.Fatal("the replay ended in one go")
	}
	renewal := &v1.RenewRequest{}
	for _, c := range begun {
		renewal.Attempts = append(renewal.Attempts, c.result.GetBegin().Attempt)
	}
	if fenced := g.do(renewal).GetRenew().Fenced; len(fenced) > 0 {
		t.Errorf("%d live attempts are called fenced", len(fenced))
	}
	g.demandShortPasses()
}

func TestANewLeaderReplaysFewTasksInATickButNotForLong(t *testing.T) {
	g := newGroup(t)
	const count = 200 * smallPerTick
	g.await(g.sendMany(count, func(i int) any { return g.beginning(fmt.Sprint(i), "s", time.Minute) })...)
	g.emptyCaches()
	leader := g.leader()
	leader.replica.Close()
	leader.open(replica.Witnessed)
	g.until("it leads", leader.replica.Serving)
	if g.run(100 * time.Millisecond); g.liveAttempts() > 11*smallPerTick {
		t.Errorf("%d tasks were replayed in ten ticks", g.liveAttempts())
	}
	if g.run(replayYieldsFor + 500*time.Millisecond); g.liveAttempts() != count {
		t.Errorf("only %d of %d were replayed", g.liveAttempts(), count)
	}
}
