package partition

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/replica"
)

func named(task string) ledger.Key { return ledger.Key{Namespace: namespace, Name: task} }

// chunks counts how often a task has been written.
func (m *member) chunks(task string) (n int) {
	lo, hi := taskstore.TaskBounds(named(task))
	m.disk.State.Group(1).Scan(lo, hi, func(_, _ []byte) bool {
		n++
		return true
	})
	return n
}

// warmUp takes the group past a whole checkpoint at level 2, after which the next may be partial.
func (g *group) warmUp() {
	g.do(&v1.SetTaskRequest{Task: "first"})
	g.run(2500 * time.Millisecond)
}

// work gives a task a step in each second, and leaves it idle.
func (g *group) work(task string, steps int) {
	for range steps {
		a := g.begin(task, g.unique(), time.Minute)
		g.run(time.Second)
		g.do(&v1.FinishRequest{Attempt: a})
	}
}

func (g *group) demandAgreement(tasks ...string) {
	g.t.Helper()
	for _, m := range g.members {
		g.until("all is applied", func() bool { return m.replica.InStep() && m.replica.Applied() == g.leader().replica.Applied() })
		for _, task := range tasks {
			if m.partition.Digest(named(task)) != g.leader().partition.Digest(named(task)) {
				g.t.Errorf("member %d holds another %s than the leader", m.id, task)
			}
		}
	}
}

func TestATaskIsSavedOnceItIsIdleOrHasWaitedTenSeconds(t *testing.T) {
	g := newGroup(t)
	g.warmUp()
	g.begin("long", "s", time.Minute)
	g.work("short", 4)
	for _, m := range g.members {
		if m.chunks("short")+m.chunks("long") > 0 {
			t.Errorf("member %d has saved a task that is at work", m.id)
		}
	}
	g.run(8 * time.Second)
	for _, m := range g.members {
		mark := m.disk.State.Group(1).Mark()
		if m.chunks("short") != 1 || m.chunks("long") != 1 || mark.Point != m.replica.Applied() {
			t.Errorf("member %d has saved them %d and %d times, and its mark is %v", m.id, m.chunks("short"), m.chunks("long"), mark.Point)
		}
	}
}

// getAhead leaves the task "live" unsaved, and the later "idle" saved. It returns the last index before both.
func (g *group) getAhead() (live *v1.Attempt, before uint64) {
	g.warmUp()
	before = g.leader().replica.Applied().Index
	live = g.begin("live", "s", time.Minute)
	g.work("idle", 1)
	g.run(3 * time.Second)
	for _, m := range g.members {
		if m.chunks("live") != 0 || m.chunks("idle") != 1 || m.disk.State.Group(1).Mark().Index != before {
			g.t.Fatalf("the store of member %d is not ahead of its mark", m.id)
		}
	}
	return live, before
}

func TestARestartFoldsWhatACheckpointLeftOut(t *testing.T) {
	g := newGroup(t)
	live, _ := g.getAhead()
	idle := g.leader().partition.Digest(named("idle"))
	for _, m := range g.members {
		m.replica.Close()
		m.open(replica.Witnessed)
		m.readsOnLoop = 0
	}
	g.until("it leads", g.leader().replica.Serving)
	// It reads the providers and the list of live tasks there, but none of the tasks that it folds again.
	if reads := g.leader().readsOnLoop; reads > 2 {
		t.Errorf("it read the store %d times on its loop", reads)
	}
	if fenced := g.do(&v1.RenewRequest{Attempts: []*v1.Attempt{live}}).GetRenew().Fenced; len(fenced) > 0 {
		t.Error("the attempt that was not saved is lost")
	}
	if g.leader().partition.Digest(named("idle")) != idle {
		t.Error("the task that was saved has changed")
	}
	g.demandAgreement("live", "idle")
}

// giveUp ends the logs before what one member's store shows, as damage to all of them and an operator's vouch would.
func (g *group) giveUp(after uint64, ahead *member) {
	for _, m := range g.members {
		m.replica.Close()
		log := m.disk.Log.Group(1)
		log.CutAfter(after)
		if m != ahead {
			m.forgetIdleTask()
		}
		m.open(replica.Witnessed)
	}
}

func TestALeaderWhoseStoreShowsEntriesThatWereGivenUpSendsItsState(t *testing.T) {
	g := newGroup(t)
	_, before := g.getAhead()
	idle := g.leader().partition.Digest(named("idle"))
	g.giveUp(before+1, g.leader()) // That entry began the live task.
	g.until("it leads, after it has been opened again", func() bool { return g.leader().replica.Serving() })
	if p := g.leader().partition; p.Digest(named("idle")) != idle || p.tasks.Get(named("live")).Task.Attempts() != 1 {
		t.Error("the leader has lost what its store or its log had")
	}
	g.work("idle", 1)
	g.demandAgreement("live", "idle")
}

func TestAFollowerWhoseStoreShowsEntriesThatWereGivenUpIsRebuilt(t *testing.T) {
	g := newGroup(t)
	_, before := g.getAhead()
	follower := g.members[2]
	g.giveUp(before+1, follower)
	g.until("it leads", g.leader().replica.Serving)
	g.run(time.Second)
	if follower.replica.Active() || !g.members[1].replica.Active() {
		t.Error("not just the follower that is ahead has been found to differ")
	}
}

// forgetIdleTask makes the store that of a replica which had not saved the task yet.
func (m *member) forgetIdleTask() {
	state, origin := m.disk.State.Group(1), replica.FirstMark(placement)
	batch, mark := state.NewBatch(), state.Mark()
	batch.Delete(taskstore.ChunkKey(named("idle"), 0))
	mark.Config = origin.Config
	must(m.t, state.Write(batch, mark))
}

func (m *member) Diverged(r *replica.Replica) { r.Close() }

func (m *member) MayPull(uint32) bool      { return true }
func (m *member) Transferring(uint64) bool { return false }

func (m *member) Deaf(uint64) bool { return false }
func (m *member) Busy(uint64) bool { return false }

func (m *member) Overdue(uint64) bool { return false }

func (m *member) Gone(uint64) bool { return false }

func (m *member) Outranks(_, _ uint64) bool { return false }

func (m *member) WriteTime() time.Duration    { return 0 }
func (m *member) LongestStall() time.Duration { return 0 }

func (m *member) Reopen(*replica.Replica) { m.AfterSync(func() { m.open(replica.Witnessed) }) }
