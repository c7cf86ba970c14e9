package tasks

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A pair is a leader's cache, and one that follows its changes.
type pair struct {
	leader, follower *storedCache
	logged           *[]facts.Change
}

func newPair(t testing.TB) pair {
	p := pair{newStoredCache(t), newStoredCache(t), new([]facts.Change)}
	p.leader.leads = true
	return p
}

func (p pair) do(task ledger.Key, request any) *v1.Result {
	c, op := p.leader, wire.OpOf(request)
	if err := ledger.Prepare(op); err != nil {
		c.t.Fatal(err)
	}
	e := c.Get(task)
	c.BeforeChange(e)
	before := e.Task.End()
	outcome := e.Task.Apply(wire.ForOp(task.Namespace, op), 1, true)
	if !outcome.Changed {
		c.t.Fatal(outcome.Result)
	}
	c.Changed(e)
	change := facts.Change{Namespace: task.Namespace, Task: task.Name, Offset: before, Facts: e.Task.Export(before), Listing: e.Listing()}
	*p.logged = append(*p.logged, change)
	_, err := p.follower.Follow(change)
	must(c.t, err)
	return outcome.Result
}

func (p pair) begin(task ledger.Key, step int) *v1.Attempt {
	request := &v1.BeginRequest{Task: task.Name, Step: fmt.Sprint(step), AttemptId: fmt.Sprintf("%016d", step)}
	return p.do(task, request).GetBegin().Attempt
}

func (p pair) step(task ledger.Key, step, resultBytes int) {
	p.do(task, &v1.FinishRequest{Attempt: p.begin(task, step), Result: make([]byte, resultBytes)})
}

func (p pair) demandStored(task ledger.Key) {
	if ledger.Open(p.follower.Env, task).Digest() != p.leader.Digest(task) {
		p.leader.t.Fatalf("the follower has stored another %s than the leader holds", task.Name)
	}
}

func TestAFollowerFoldsATaskOnlyOnceItIsNotSmall(t *testing.T) {
	p, task := newPair(t), numbered("trip", 0)
	for step := range 30 {
		p.step(task, step, 1000)
		packed, small := p.follower.lookUp(task).entry == nil, p.leader.Get(task).Task.End() <= uint64(p.leader.Env.SmallBytes())
		if packed != small || p.follower.Digest(task) != p.leader.Digest(task) {
			t.Fatalf("after step %d: packed %v, small %v, or the two differ", step, packed, small)
		}
		if step%4 == 0 {
			p.follower.checkpoint(func() {})
			p.demandStored(task)
		}
	}
}

func TestABufferThatABatchPointsIntoIsNotReused(t *testing.T) {
	p, task := newPair(t), numbered("trip", 0)
	p.step(task, 0, 500)
	want := p.leader.Digest(task)
	p.follower.checkpoint(func() {
		p.step(task, 1, 5000) // It moves to a larger buffer,
		for i := range 10 {   // and these would take the first.
			p.step(numbered("other", i), 7, 400)
		}
	})
	if ledger.Open(p.follower.Env, task).Digest() != want {
		t.Fatal("the store does not show the task as it was when the save began")
	}
}

func TestASaveShowsAPackedTaskAsItWasWhenItBegan(t *testing.T) {
	p, task := newPair(t), numbered("trip", 1)
	p.begin(numbered("trip", 0), 0) // The save's first step takes this one.
	p.begin(task, 0)
	want := p.leader.Digest(task)
	p.follower.checkpoint(func() { p.begin(task, 1) })
	if ledger.Open(p.follower.Env, task).Digest() != want {
		t.Fatal("a later change is in the save")
	}
}

func TestAChangeThatDoesNotFitAPackedTaskIsAnError(t *testing.T) {
	p, task := newPair(t), numbered("trip", 0)
	p.begin(task, 0)
	if _, err := p.follower.Follow(facts.Change{Namespace: namespace, Task: task.Name, Offset: 1, Facts: []byte{1}, Listing: facts.Live}); err == nil {
		t.Fatal("it was taken")
	}
}

func TestANewLeaderMeetsEachLiveTaskOnceAndBeforeItIsUsed(t *testing.T) {
	p := newPair(t)
	const count = 3 * slotsPerPage
	for i := range count {
		p.begin(numbered("live", i), 0)
		p.step(numbered("idle", i), 0, 10)
	}
	big := numbered("big", 0)
	p.step(big, 0, 2*p.leader.Env.SmallBytes())
	p.begin(big, 1)

	c, met := p.follower, map[ledger.Key]int{}
	c.leads = true
	meet := func(e *Entry) { met[e.Task.Key()]++ }
	c.BeginTakeover(meet)
	finish(func() bool {
		e, done := c.NextBig()
		if e != nil {
			meet(e)
		}
		return done
	})
	if len(met) != 1 || met[big] != 1 {
		t.Fatalf("before it serves, it meets %v", met)
	}
	if asked := numbered("live", count-1); c.Find(asked).Task.Attempts() != 1 || met[asked] != 1 {
		t.Fatal("a task is used before it is met")
	}
	finish(c.IntroduceNext)
	for task, times := range met {
		if times != 1 || len(met) != count+1 {
			t.Fatalf("%d tasks are met, %s %d times", len(met), task.Name, times)
		}
	}
}

func TestAHugeTaskStaysAWhileAndDrivesNoOtherOut(t *testing.T) {
	p, huge, ordinary := newPair(t), numbered("huge", 0), numbered("trip", 0)
	p.leader.Env.Tuning = &ledger.Tuning{FirstSummaryFacts: 1 << 20, SummaryBytes: 1 << 30, RecentBytes: 1 << 30, ChunkBytes: 16 << 10}
	p.step(ordinary, 0, 10)
	for step := range 50 {
		p.step(huge, step, 30_000)
	}
	c := p.leader
	c.checkpoint(func() {})
	for _, after := range []time.Duration{0, hugeKeptFor} {
		c.now += after
		c.Evict(100_000, func(ledger.Key) bool { return false })
		if c.Has(huge) != (after == 0) || !c.Has(ordinary) {
			t.Errorf("after %v, huge in memory: %v; ordinary: %v", after, c.Has(huge), c.Has(ordinary))
		}
	}
}
