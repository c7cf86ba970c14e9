package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/tasks"
)

// store makes idle tasks of about a size, which no replica has in memory.
func (g *group) store(prefix string, tasks, bytes int) {
	const perStep = 30_000
	for ; bytes > 0; bytes -= perStep {
		step := g.unique()
		begun := g.sendMany(tasks, func(i int) any { return g.beginning(fmt.Sprint(prefix, i), step, time.Minute) })
		g.await(begun...)
		g.await(g.sendMany(tasks, func(i int) any {
			return &v1.FinishRequest{Attempt: begun[i].result.GetBegin().Attempt, Result: make([]byte, min(bytes, perStep))}
		})...)
	}
	g.emptyCaches()
}

func TestNoReplicaReadsATaskOnItsLoop(t *testing.T) {
	g := newGroup(t)
	g.store("small", 300, 100)
	g.store("big", 3, 3*tasks.SmallTaskBytes)
	for prefix, tasks := range map[string]int{"new": 300, "small": 300, "big": 3} {
		g.await(g.sendMany(tasks/3, func(i int) any { return &v1.GetTaskRequest{Task: fmt.Sprint(prefix, i)} })...)
		g.await(g.sendMany(tasks, func(i int) any { return g.beginning(fmt.Sprint(prefix, i), "next", time.Minute) })...)
	}
	for _, m := range g.members {
		g.until("all is applied", func() bool { return m.replica.Applied() == g.leader().replica.Applied() })
		if m.readsOnLoop > 0 {
			t.Errorf("member %d read the store %d times on its loop", m.id, m.readsOnLoop)
		}
	}
}

func TestANewTaskDoesNotWaitBehindBigLoads(t *testing.T) {
	g := newGroup(t)
	const count = 60
	g.store("big", count, tasks.BatchBytes)
	reads := g.sendMany(count/2, func(i int) any { return &v1.GetTaskRequest{Task: fmt.Sprint("big", i)} })
	writes := g.sendMany(count/2, func(i int) any { return g.beginning(fmt.Sprint("big", count/2+i), "next", time.Minute) })
	g.await(reads[0], writes[0])
	g.await(g.send(g.beginning("new", "s", time.Minute)))
	if reads[len(reads)-1].answered() || writes[len(writes)-1].answered() {
		t.Error("the new task came last")
	}
	g.await(slices.Concat(reads, writes)...)
}

func TestTasksThatCannotBeServedYetTakeBoundedMemory(t *testing.T) {
	g := newGroup(t)
	const count, size = 200, 60_000
	g.store("t", count, size)
	leader := g.leader()
	leader.idleBytes, leader.cutOff = 0, true // so no read is confirmed
	reads := g.sendMany(count, func(i int) any { return &v1.GetTaskRequest{Task: fmt.Sprint("t", i)} })
	g.run(100 * time.Millisecond)
	if held := leader.partition.tasks.IdleBytes(); held < tasks.MaxExcess || held > tasks.MaxExcess+2*tasks.BatchBytes {
		t.Errorf("the loaded tasks take %d bytes", held)
	}
	leader.cutOff = false
	g.await(reads...)
	if leader.readsOnLoop > 0 {
		t.Errorf("tasks were evicted before their turn, and took %d reads on the loop", leader.readsOnLoop)
	}
}

func TestRequestsThatWaitForALoadAreBouncedWithTheLeadership(t *testing.T) {
	g := newGroup(t)
	g.store("t", 3, 100)
	calls := []*asked{g.send(g.beginning("t0", "s", time.Minute)), g.send(&v1.GetTaskRequest{Task: "t1"})}
	g.pass()
	calls = append(calls, g.send(g.beginning("t2", "s", time.Minute)))
	g.leader().replica.Close()
	g.pass()
	for _, c := range calls {
		if !c.bounced || g.leader().partition.tasks.Find(c.Task) != nil {
			t.Errorf("%v is not bounced, or its load outlived the leadership", c.Command)
		}
	}
}
