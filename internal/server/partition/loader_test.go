package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/replica"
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
	g.store("big", 3, 3*smallTaskBytes)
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
	const tasks = 60
	g.store("big", tasks, batchBytes)
	reads := g.sendMany(tasks/2, func(i int) any { return &v1.GetTaskRequest{Task: fmt.Sprint("big", i)} })
	writes := g.sendMany(tasks/2, func(i int) any { return g.beginning(fmt.Sprint("big", tasks/2+i), "next", time.Minute) })
	g.await(reads[0], writes[0])
	g.await(g.send(g.beginning("new", "s", time.Minute)))
	if reads[len(reads)-1].answered() || writes[len(writes)-1].answered() {
		t.Error("the new task came last")
	}
	g.await(slices.Concat(reads, writes)...)
}

func TestTasksThatCannotBeServedYetTakeBoundedMemory(t *testing.T) {
	g := newGroup(t)
	const tasks, size = 200, 60_000
	g.store("t", tasks, size)
	leader := g.leader()
	leader.idleBytes, leader.cutOff = 0, true // so no read is confirmed
	reads := g.sendMany(tasks, func(i int) any { return &v1.GetTaskRequest{Task: fmt.Sprint("t", i)} })
	g.run(100 * time.Millisecond)
	if held := leader.partition.tasks.idleBytes; held < maxExcess || held > maxExcess+2*batchBytes {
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
	calls := []*call{g.send(g.beginning("a", "s", time.Minute)), g.send(&v1.GetTaskRequest{Task: "b"})}
	g.pass()
	calls = append(calls, g.send(g.beginning("c", "s", time.Minute)))
	g.leader().replica.Close()
	g.pass()
	for _, c := range calls {
		if !c.bounced || g.leader().partition.tasks.find(c.Task) != nil {
			t.Errorf("%v is not bounced, or its load outlived the leadership", c.Command)
		}
	}
}

// slowReader holds the ends of its reads back.
type slowReader struct{ done []func() }

func (r *slowReader) Start(_ replica.Job, step func() bool) { finish(step) }

func (r *slowReader) FetchBig(read, done func()) { r.Fetch(read, done) }

func (r *slowReader) Fetch(read, done func()) {
	read()
	r.done = append(r.done, done)
}

func TestALoadIsDroppedIfItsTaskChangedMeanwhile(t *testing.T) {
	c, reader, ended := newStoredCache(t), &slowReader{}, 0
	task := ledger.Key{Namespace: namespace, Name: "trip"}
	l := newLoader(&c.cache, reader, func() int { return 0 }, func(ledger.Key) { ended++ })
	l.want(task, forWrite)

	c.setBudget(task, 7)
	c.checkpoint(func() {})
	c.evict(0, func(ledger.Key) bool { return false })

	reader.done[0]()
	if got := budgetOf(&c.get(task).task); got != 7 || ended != 1 {
		t.Fatalf("the budget is %d, and the load ended %d times", got, ended)
	}
}
