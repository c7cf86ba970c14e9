package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBystandersDoNotWaitBehindABacklog(t *testing.T) {
	for name, backlog := range map[string]struct {
		callers int
		of      func(i int) request
	}{
		"a wide task's claims":       {50_000, func(int) request { return request{task: "wide"} }},
		"a wide task's new attempts": {50_000, func(int) request { return request{task: "wide", stage: NewTask} }},
		"many wide tasks":            {50_000, func(i int) request { return request{task: fmt.Sprint(i % 50)} }},
		"chores on separate tasks":   {50_000, func(i int) request { return request{task: fmt.Sprint(i), stage: Chore} }},
		"reads of separate tasks":    {50_000, func(i int) request { return request{task: fmt.Sprint(i), read: true} }},
		"large payloads":             {1000, func(i int) request { return request{task: fmt.Sprint(i), bytes: 1 << 20} }},
		"another namespace's work":   {20_000, func(i int) request { return request{namespace: "noisy", task: fmt.Sprint(i)} }},
		"another namespace's tasks": {20_000, func(i int) request {
			return request{namespace: "noisy", task: fmt.Sprint(i), stage: NewTask}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			m.callers(backlog.callers, backlog.of)
			worst := m.bystanders("", 2*time.Second)
			t.Log("the worst of four writes in a row took", worst)
			if worst > 50*ms {
				t.Errorf("four writes in a row took %v", worst)
			}
			const bystandersWrites, largeInTime = 400 * 4, 2 * largeBytesPerS >> 20
			isLarge, largeDone := backlog.of(0).bytes > largeBytes, m.finished-bystandersWrites
			switch {
			case isLarge && (largeDone < largeInTime || largeDone > largeInTime*11/10):
				t.Errorf("%d MiB passed, and the rate allows %d", largeDone, largeInTime)
			case !isLarge && m.busyUntil < m.now:
				t.Error("the leaders were left idle")
			}
		})
	}
}

func TestAPartitionThatCannotCommitDelaysNoOther(t *testing.T) {
	for name, stuck := range map[string]request{
		"writes in its log":     {hangs: true},
		"writes before its log": {hangs: true, unjudged: true},
		"new tasks":             {hangs: true, stage: NewTask},
		"reads":                 {hangs: true, read: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			m.every(50*us, 3*time.Second, func(i int) {
				stuck.partition, stuck.task = 1, fmt.Sprint("stuck", i)
				m.send(stuck)
			})
			var worst time.Duration
			asked, answered := 0, 0
			m.every(50*us, 2*time.Second, func(i int) {
				began := m.now
				asked++
				m.send(request{partition: uint32(2 + i%4), task: fmt.Sprint(i), stage: NewTask, read: stuck.read, done: func() {
					answered++
					worst = max(worst, m.now-began)
				}})
			})
			m.run(2*time.Second + 10*ms)
			if answered != asked || worst > 2*m.roundTrip {
				t.Errorf("the other partitions answered %d of %d, and took up to %v", answered, asked, worst)
			}
		})
	}
}

func TestALargeWriteThatCannotCommitDelaysNoOtherPartitions(t *testing.T) {
	m := newModel()
	m.send(request{partition: 1, bytes: 2 << 20, hangs: true})
	other := m.send(request{partition: 2, bytes: 1 << 20})
	m.run(overdueAfter / 4)
	if !other.started {
		t.Error("it is still held")
	}
}

func TestNamespacesShareByBytesHoweverManyCallersTheyHave(t *testing.T) {
	m := newModel()
	var small, large int
	m.callers(5000, func(i int) request { return request{namespace: "a", task: fmt.Sprint(i), done: func() { small++ }} })
	m.callers(500, func(i int) request {
		return request{namespace: "b", task: fmt.Sprint(i), bytes: 3 * unitBytes, done: func() { large++ }}
	})
	m.run(time.Second)
	if 10*small < 36*large || 10*small > 44*large {
		t.Errorf("%d requests of one unit passed, and %d of four", small, large)
	}
}

func TestWideTasksTakeTurns(t *testing.T) {
	m := newModel()
	var widest, wide int
	m.callers(10_000, func(int) request { return request{task: "widest", done: func() { widest++ }} })
	m.callers(500, func(int) request { return request{task: "wide", done: func() { wide++ }} })
	m.run(time.Second)
	if 10*wide < 9*widest {
		t.Errorf("a task with 500 callers did %d requests, and one with 10,000 did %d", wide, widest)
	}
}

func TestTheWindowGrowsToKeepFarReplicasBusy(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 10 * ms, 60 * ms} {
		m := newModel()
		m.callers(30_000, func(i int) request { return request{task: fmt.Sprint(i)} })
		m.roundTrip = roundTrip
		m.run(time.Second)
		used := m.usage(time.Second)
		queued := m.busyUntil - m.now
		t.Logf("a round trip of %v: %d%% used, and %v queued", roundTrip, used, queued)
		if used < 95 || queued > 10*ms {
			t.Errorf("with a round trip of %v, %d%% of the capacity is used, and %v is queued at the leaders", roundTrip, used, queued)
		}
	}
}

func TestALightNamespaceShortensTheQueueAtTheLeadersAndLeavesThemBusy(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 30 * ms} {
		m := newModel()
		m.roundTrip, m.queuesAfterJudging = roundTrip, true
		m.callers(10_000, func(i int) request { return request{namespace: "noisy", task: fmt.Sprint(i)} })
		m.bystanders("quiet", 2*time.Second)
		before, began := m.finished, m.now
		worst := m.bystanders("quiet", 500*ms)
		used := 100 * time.Duration(m.finished-before) * m.perUnit / (m.now - began)
		if used < 95 || worst > 4*(roundTrip*3/2+2*tightSlack) {
			t.Errorf("with a round trip of %v, %d%% of the capacity is used, and four writes take %v", roundTrip, used, worst)
		}
	}
}

func TestASurgeLosesNoThroughputAndIsOverWhenItEnds(t *testing.T) {
	const writes, surge = 15, 5 * time.Second
	m := newModel()
	begun, finished := 0, 0
	m.every(writes*time.Second/(3*capacityPerS), surge, func(i int) {
		begun++
		m.trip("", fmt.Sprint(i), writes, func() { finished++ })
	})
	during := m.usage(surge)
	m.every(5*ms, time.Minute, func(i int) { m.trip("", fmt.Sprint("steady", i), 1, nil) })
	m.run(2 * time.Second)
	before, began := m.finished, m.now
	worst := m.bystanders("", time.Second)
	draining := int(100 * time.Duration(m.finished-before) * m.perUnit / (m.now - began))
	t.Logf("%d%% used in the surge and %d%% after; fresh work took %v; %d shed", during, draining, worst, m.shed)
	if during < 95 || draining < 90 || worst > 15*ms {
		t.Errorf("%d%% was used in the surge and %d%% after it, when four fresh writes took %v", during, draining, worst)
	}
	if !m.queue.Overloaded(m.now) || finished == begun {
		t.Error("there was no backlog left for fresh work to compete with")
	}
	m.run(3*surge*11/10 - m.now)
	if finished != begun {
		t.Errorf("%d of %d trips finished in a tenth more than the least time", finished, begun)
	}
	m.run(calmAfter)
	if m.queue.Overloaded(m.now) {
		t.Error("it is still overloaded")
	}
}

func TestTasksThatComeAtOnceTakeNoLongerThanWhenPaced(t *testing.T) {
	const tasks, writes = 60_000, 4
	m := newModel()
	finished := 0
	for i := range tasks {
		m.trip("", fmt.Sprint(i), writes, func() { finished++ })
	}
	m.run(tasks * writes * m.perUnit * 11 / 10)
	if finished != tasks {
		t.Errorf("%d of %d finished in a tenth more than the least time", finished, tasks)
	}
}

func TestTasksThatWereShedMoveThoughFreshWorkNeverLetsUp(t *testing.T) {
	m := newModel()
	finished := 0
	for i := range 5000 {
		m.send(request{task: fmt.Sprint("crowd", i), stage: NewTask, done: func() { finished++ }})
	}
	m.callers(2000, func(i int) request { return request{task: fmt.Sprint(i)} })
	m.run(2 * time.Second)
	before := finished
	m.run(2 * time.Second)
	if m.shed == 0 || finished-before < 1000 {
		t.Errorf("%d were shed, and %d of them passed in 2 s", m.shed, finished-before)
	}
}

func TestTasksThatWereShedAreNotAllOpenedWhileTheirClientsAreStuck(t *testing.T) {
	m := newModel()
	opened := 0
	for i := range 100_000 {
		m.send(request{task: fmt.Sprint(i), stage: NewTask, done: func() { opened++ }})
	}
	m.run(longestWait + 100*ms)
	before := opened
	m.run(2 * time.Second)
	if perS := (opened - before) / 2; perS < freeOpeningsPerS*9/10 || perS > freeOpeningsPerS*12/10 {
		t.Errorf("%d a second were opened, though none went on", perS)
	}
}

func TestOnlyNewWorkIsShed(t *testing.T) {
	m := newModel()
	m.perUnit = time.Second // The leaders all but stand still.
	byStage := map[Stage][]*request{}
	m.every(100*us, 3*time.Second, func(i int) {
		stage := Stage(i % 4)
		byStage[stage] = append(byStage[stage], m.send(request{task: fmt.Sprint(i), stage: stage}))
	})
	shed := func(stage Stage) (n int) {
		for _, r := range byStage[stage] {
			n += r.sheds
		}
		return n
	}
	m.run(shedAfter)
	if m.shed > 0 {
		t.Error("a burst was shed")
	}
	m.run(longestWait - shedAfter)
	if shed(NewTask) == 0 || shed(NextStep) > 0 {
		t.Errorf("%d new tasks and %d next steps were shed at first", shed(NewTask), shed(NextStep))
	}
	m.run(2 * time.Second)
	if shed(NextStep) == 0 || shed(Ongoing)+shed(Chore) > 0 {
		t.Errorf("%d next steps, %d ongoing requests and %d chores were shed", shed(NextStep), shed(Ongoing), shed(Chore))
	}
}

func TestRequestsThatDoNotFinishGiveTheirPlacesUp(t *testing.T) {
	for within, stays := range map[time.Duration]request{2 * sweepEvery: {parks: true}, overdueAfter + 2*sweepEvery: {hangs: true}} {
		m := newModel()
		m.run(ms)
		for range m.queue.writes.window.least {
			m.send(stays)
			m.queue.Advance(m.now, noneUnjudged)
		}
		next := m.send(request{task: "next"})
		if next.started {
			t.Fatal("the window was not full")
		}
		m.run(within)
		if !next.started {
			t.Errorf("still held after %v", within)
		}
	}
}

func TestRequestsThatAreGivenUpLeaveNothingBehind(t *testing.T) {
	m, dice := newModel(), rand.New(rand.NewPCG(1, 2))
	var kept, abandoned []*request
	m.every(5*us, 100*ms, func(int) {
		r := m.send(request{
			namespace: fmt.Sprint(dice.IntN(5)), task: fmt.Sprint(dice.IntN(1000)),
			partition: dice.Uint32N(3), stage: Stage(dice.IntN(4)), read: dice.IntN(10) == 0, bytes: dice.IntN(20) / 19 * 2 * largeBytes,
		})
		m.after(time.Duration(dice.IntN(50))*ms, func() {
			if r.ticket.Waiting() && dice.IntN(2) == 0 {
				m.queue.Done(&r.ticket)
				abandoned = append(abandoned, r)
			} else {
				kept = append(kept, r)
			}
		})
	})
	m.run(3 * time.Second)
	if len(abandoned) == 0 || countStarted(abandoned) > 0 || m.finished != len(kept) {
		t.Errorf("%d of %d abandoned requests started, and %d of %d others finished", countStarted(abandoned), len(abandoned), m.finished, len(kept))
	}
	q := m.queue
	left := q.Len() + q.writes.busy + q.largeWrites.busy + q.reads.busy
	for _, p := range slices.Concat(q.writes.partitions, q.largeWrites.partitions, q.reads.partitions) {
		left += len(p.waiting.byName) + p.cost
	}
	if left > 0 {
		t.Errorf("%d requests, or their namespaces or costs, are left", q.Len())
	}
}

func noneUnjudged(uint32) int { return 0 }

// calmRequest panics if it is asked anything, since each question costs a lookup of its task.
type calmRequest struct{ Request }

func calmWrite(q *Queue, t *Ticket, r Request, now time.Duration) {
	if !q.OfferWrite(t, r, 0, 800, now) {
		panic("a calm queue held a write")
	}
	q.Done(t)
	q.Advance(now, noneUnjudged)
}

func TestACalmQueueAllocatesNothingAndAsksNothing(t *testing.T) {
	q, ticket, r, now := New(), new(Ticket), &calmRequest{}, time.Duration(0)
	allocations := testing.AllocsPerRun(1000, func() {
		now += ms
		calmWrite(q, ticket, r, now)
	})
	if allocations > 0 {
		t.Errorf("%v allocations a write", allocations)
	}
}

func BenchmarkCalmWrite(b *testing.B) {
	q, ticket, r := New(), new(Ticket), &calmRequest{}
	for now := time.Duration(0); b.Loop(); now += 25 * us {
		calmWrite(q, ticket, r, now)
	}
}
