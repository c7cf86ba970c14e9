package tasks

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
)

func (p pair) leaveInDoubt(task ledger.Key) {
	a := p.begin(task, 0)
	p.do(task, &v1.ClaimRequest{Attempt: a, ClaimId: "0123456789abcdef", Seq: 1, Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}})
	p.do(task, &v1.ReleaseRequest{Attempt: a})
}

func TestATaskThatStillOnlyWaitsGoesBackToTheShelfAtTheNextSave(t *testing.T) {
	p, waiting, working := newPair(t), numbered("waiting", 0), numbered("working", 0)
	p.leaveInDoubt(waiting)
	p.begin(working, 0)
	c := p.leader
	c.checkpoint(func() {})
	c.setBudget(waiting, 1)
	c.setBudget(working, 1)

	const mayLeaveOutFor = 10
	c.now += idleAfter
	batch := c.state.NewBatch()
	c.BeginSave(batch, mayLeaveOutFor)
	finish(c.SaveStep)
	must(t, c.state.Write(batch, storage.Mark{}))
	c.Saved()
	c.Evict(0, func(ledger.Key) bool { return false })
	if !c.lookUp(waiting).shelved() || !c.lookUp(working).dirty {
		t.Fatal("just the task with an attempt must be left out of the save")
	}
}

func TestAShelvedTaskIsFollowedAndMetOnceByANewLeader(t *testing.T) {
	p, changed, untouched, working := newPair(t), numbered("waiting", 0), numbered("waiting", 1), numbered("working", 0)
	for _, task := range []ledger.Key{changed, untouched} {
		p.leaveInDoubt(task)
	}
	p.begin(working, 0)
	c := p.follower
	shelve := func() {
		c.checkpoint(func() {})
		c.Evict(0, func(ledger.Key) bool { return false })
	}
	shelve()
	if !c.lookUp(changed).shelved() || c.lookUp(working).shelved() || c.ShelvedFence() != p.leader.Get(changed).Task.LastFence() {
		t.Fatal("just the tasks with no attempt must be shelved, and their fences kept")
	}
	p.step(changed, 1, 10)
	shelve()

	met := map[ledger.Key]int{}
	c.leads = true
	c.BeginTakeover(func(e *Entry) { met[e.Task.Key()]++ })
	finish(c.IntroduceNext)
	shelve()
	for _, task := range []ledger.Key{changed, untouched, working} {
		if want := p.leader.Digest(task); c.Digest(task) != want || c.Get(task).Task.Digest() != want || met[task] != 1 {
			t.Errorf("%s was met %d times, or differs from the leader's", task.Name, met[task])
		}
	}
}

func TestATaskThatOnlyWaitsKeepsNoPayloadInMemoryWhateverItsSize(t *testing.T) {
	for _, steps := range []int{2, 40} {
		p, task := newPair(t), numbered("waiting", 0)
		for step := range steps {
			p.step(task, 1+step, 60<<10)
		}
		p.leaveInDoubt(task)
		want := p.leader.Digest(task)
		for _, c := range []*storedCache{p.leader, p.follower} {
			c.checkpoint(func() {})
			c.Evict(0, func(ledger.Key) bool { return false })
			if s := c.lookUp(task); !s.shelved() && s.entry.Task.Footprint() > 32<<10 {
				t.Errorf("a task of %d steps keeps %d bytes", steps, s.entry.Task.Footprint())
			}
			if c.Get(task).Task.Digest() != want {
				t.Errorf("a task of %d steps has changed", steps)
			}
		}
		p.step(task, 1+steps, 10)
		p.follower.checkpoint(func() {})
		p.demandStored(task)
	}
}
