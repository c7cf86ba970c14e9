package sched

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
)

func TestBystandersDoNotWaitBehindABacklog(t *testing.T) {
	for name, backlog := range map[string]struct {
		callers int
		of      func(i int) request
	}{
		"a wide task's claims":       {50_000, func(int) request { return request{task: "wide"} }},
		"a wide task's new attempts": {50_000, func(int) request { return request{task: "wide", class: call.NewTask} }},
		"many wide tasks":            {50_000, func(i int) request { return request{task: fmt.Sprint(i % 50)} }},
		"findings on separate tasks": {50_000, func(i int) request { return request{task: fmt.Sprint(i), class: call.Background} }},
		"large payloads":             {1000, func(i int) request { return request{task: fmt.Sprint(i), bytes: 1 << 20} }},
		"another namespace's work":   {20_000, func(i int) request { return request{namespace: "noisy", task: fmt.Sprint(i)} }},
		"another namespace's tasks": {20_000, func(i int) request {
			return request{namespace: "noisy", task: fmt.Sprint(i), class: call.NewTask}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			m.callers(backlog.callers, backlog.of)
			if worst := m.bystanders("", 2*time.Second); worst > 50*ms {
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

func TestTasksWhoseSmallCallsAreCostlyDelayNoOther(t *testing.T) {
	m := newModel()
	m.callers(100, func(i int) request { return request{task: fmt.Sprint(i), costs: 5 * ms} })
	m.run(2 * time.Second) // Each shows its cost.
	if worst := m.bystanders("", time.Second); worst > 50*ms {
		t.Errorf("four writes in a row took %v", worst)
	}
}

func TestATaskThatMetAPauseIsNotStarvedByAnotherQueuesCostlyTask(t *testing.T) {
	m := newModel()
	m.callers(4, func(int) request { return request{partition: 1, task: "huge", costs: 20 * ms} })
	m.every(5*ms, time.Minute, func(i int) { m.trip("", fmt.Sprint("fresh", i), 1, nil) })
	m.run(time.Second)
	for range provenAfter {
		m.send(request{task: "paused", costs: 2 * slowCall})
		m.run(100 * ms)
	}
	next := m.send(request{task: "paused"})
	m.run(25 * ms)
	if !next.started {
		t.Error("it still waits")
	}
}

func TestAPartitionThatCannotCommitDelaysNoOther(t *testing.T) {
	for name, stuck := range map[string]request{
		"writes":       {hangs: true},
		"new tasks":    {hangs: true, class: call.NewTask},
		"large writes": {hangs: true, bytes: 2 * largeBytes},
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
				m.send(request{partition: 2 + i%4, task: fmt.Sprint(i), class: call.NewTask, done: func() {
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
	m.run(125 * ms)
	if !other.started {
		t.Error("it is still held")
	}
}

func TestLargeWritesSlowDownWhileTheyCommitSlowly(t *testing.T) {
	s := New(Tuning{})
	q := s.NewQueue(func(*call.Request) bool { return true })
	land := func(size int, took time.Duration) {
		q.Push(&call.Request{Size: size})
		s.Advance(s.now + time.Second)
		q.Pull()
		q.Proposed(1)
		q.Landed(1, took)
	}
	land(100, ms)
	land(1<<20, 20*ms)
	land(100, 200*ms)
	if s.rate(large) != largeBytesPerS {
		t.Fatalf("no large write was slow, and the rate is %v", s.rate(large))
	}
	if land(1<<20, 200*ms); s.rate(large) != largeBytesPerS/2 {
		t.Fatalf("after a slow one the rate is %v", s.rate(large))
	}
	for range 50 {
		s.Tick()
	}
	if s.rate(large) != largeBytesPerS {
		t.Errorf("half a second later the rate is %v", s.rate(large))
	}
}

func TestNamespacesShareByCostHoweverManyCallersTheyHave(t *testing.T) {
	for name, dear := range map[string]request{"in bytes": {bytes: 3 * unitBytes}, "in time": {costs: 3 * time.Second / capacityPerS}} {
		m := newModel()
		var small, large int
		m.callers(5000, func(i int) request { return request{namespace: "a", task: fmt.Sprint(i), done: func() { small++ }} })
		m.callers(500, func(i int) request {
			dear.namespace, dear.task, dear.done = "b", fmt.Sprint(i), func() { large++ }
			return dear
		})
		m.run(time.Second)
		if 10*small < 36*large || 10*small > 44*large {
			t.Errorf("%d calls of one unit passed, and %d of four %s", small, large, name)
		}
	}
}

func TestWideTasksTakeTurns(t *testing.T) {
	m := newModel()
	var widest, wide int
	m.callers(10_000, func(int) request { return request{task: "widest", done: func() { widest++ }} })
	m.callers(500, func(int) request { return request{task: "wide", done: func() { wide++ }} })
	m.run(time.Second)
	if 10*wide < 9*widest {
		t.Errorf("a task with 500 callers did %d calls, and one with 10,000 did %d", wide, widest)
	}
}

func TestTheWindowGrowsToKeepFarReplicasBusy(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 10 * ms, 60 * ms} {
		m := newModel()
		m.roundTrip = roundTrip
		m.callers(30_000, func(i int) request { return request{task: fmt.Sprint(i)} })
		m.run(time.Second)
		if used := m.usage(time.Second); used < 95 {
			t.Errorf("with a round trip of %v, %d%% of the capacity is used", roundTrip, used)
		}
	}
}

func TestALightNamespaceShortensTheQueueAtTheDiskAndLeavesItBusy(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 30 * ms} {
		m := newModel()
		m.roundTrip, m.slowDisk = roundTrip, true
		m.callers(10_000, func(i int) request { return request{namespace: "noisy", task: fmt.Sprint(i)} })
		m.bystanders("quiet", 2*time.Second)
		before, began := m.finished, m.now
		worst := m.bystanders("quiet", 500*ms)
		used := 100 * time.Duration(m.finished-before) * m.perUnit / (m.now - began)
		if used < 95 || worst > 4*(roundTrip*3/2+8*ms) {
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
	if !m.Overloaded() {
		t.Error("the surge is no overload")
	}
	m.every(5*ms, time.Minute, func(i int) { m.trip("", fmt.Sprint("steady", i), 1, nil) })
	m.run(2 * time.Second)
	before, began := m.finished, m.now
	worst := m.bystanders("", time.Second)
	draining := int(100 * time.Duration(m.finished-before) * m.perUnit / (m.now - began))
	t.Logf("%d%% used in the surge and %d%% after; fresh work took %v; %d shed", during, draining, worst, m.shed)
	if during < 95 || draining < 90 || worst > 15*ms {
		t.Errorf("%d%% was used in the surge and %d%% after it, when four fresh writes took %v", during, draining, worst)
	}
	if finished == begun {
		t.Error("there was no backlog left for fresh work to compete with")
	}
	m.run(3*surge*11/10 - m.now)
	if finished != begun {
		t.Errorf("%d of %d trips finished in a tenth more than the least time", finished, begun)
	}
	m.run(calmAfter)
	if m.Overloaded() {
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
		m.send(request{task: fmt.Sprint("crowd", i), class: call.NewTask, done: func() { finished++ }})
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
		m.send(request{task: fmt.Sprint(i), class: call.NewTask, done: func() { opened++ }})
	}
	m.run(longestWait + 100*ms)
	before := opened
	m.run(2 * time.Second)
	if perS := (opened - before) / 2; perS < leastRetriesPerS*9/10 || perS > leastRetriesPerS*12/10 {
		t.Errorf("%d a second were opened, though none went on", perS)
	}
}

func TestAStormTakesOnlySpareTimeAndIsNoOverload(t *testing.T) {
	const orphans = 8000
	m := newModel()
	m.every(200*us, time.Minute, func(i int) { m.trip("", fmt.Sprint("steady", i), 4, nil) })
	m.run(time.Second)
	expired, retried := 0, 0
	for i := range orphans {
		task := fmt.Sprint("orphan", i)
		m.send(request{task: task, partition: i % 4, class: call.Expiry, done: func() { expired++ }})
		m.send(request{task: task, partition: i % 4, class: call.Retry, done: func() {
			m.send(request{task: task, partition: i % 4, done: func() { retried++ }})
		}})
	}
	worst := m.bystanders("", 3*time.Second)
	if worst > 30*ms || expired != orphans || retried != orphans || m.OverloadedWithin(time.Minute) {
		t.Errorf("four fresh writes took %v, while %d expired and %d were retried; overloaded: %v", worst, expired, retried, m.OverloadedWithin(time.Minute))
	}
}

func TestOnlyNewWorkIsShed(t *testing.T) {
	m := newModel()
	m.perUnit = time.Second // The leaders all but stand still.
	classes := []call.Class{call.Ongoing, call.Background, call.Expiry, call.NextStep, call.NewTask}
	byClass := map[call.Class][]*request{}
	m.every(100*us, 3*time.Second, func(i int) {
		class := classes[i%len(classes)]
		byClass[class] = append(byClass[class], m.send(request{task: fmt.Sprint(i), class: class}))
	})
	shed := func(class call.Class) (n int) {
		for _, r := range byClass[class] {
			n += r.sheds
		}
		return n
	}
	m.run(shedAfter)
	if m.shed > 0 {
		t.Error("a burst was shed")
	}
	m.run(longestWait - shedAfter)
	if shed(call.NewTask) == 0 || shed(call.NextStep) > 0 {
		t.Errorf("%d new tasks and %d next steps were shed at first", shed(call.NewTask), shed(call.NextStep))
	}
	m.run(2 * time.Second)
	if others := shed(call.Ongoing) + shed(call.Background) + shed(call.Expiry); shed(call.NextStep) == 0 || others > 0 {
		t.Errorf("%d next steps were shed, and %d calls of work that had begun", shed(call.NextStep), others)
	}
}

func TestGrowthKeepsToTheRoomThatIsLeft(t *testing.T) {
	const size, perS = 3000, 1 << 20
	m := newModel()
	m.LimitGrowth(perS)
	m.callers(100, func(i int) request { return request{task: fmt.Sprint(i), class: call.Growth, bytes: size} })
	if worst := m.bystanders("", 2*time.Second); worst > 5*ms {
		t.Errorf("four other writes took %v", worst)
	}
	if grown := (m.finished - 400*4) * (size + grownPerCall); grown < 2*perS*9/10 || grown > 2*perS*11/10 {
		t.Errorf("the tasks grew by %d bytes in 2 s", grown)
	}
}

func pullAll(queue *Queue) (tasks string) {
	for r := queue.Pull(); r != nil; r = queue.Pull() {
		queue.Charge(us)
		tasks += r.Task.Name
	}
	return tasks
}

func TestATaskThatIsBeingFetchedHoldsUpNoOther(t *testing.T) {
	m := newModel()
	queue, slow := m.partitions[0], ledger.Key{Name: "a"}
	m.absent[slow.Name] = true
	for _, task := range "aabbc" {
		m.send(request{task: string(task)})
	}
	if got := pullAll(queue); got != "bcb" || queue.Len() != 2 || !queue.Has(slow) || queue.Ready() {
		t.Fatalf("the turns are %s, and %d are left", got, queue.Len())
	}
	clear(m.absent)
	queue.Resume(slow)
	if got := pullAll(queue); got != "aa" || queue.Has(slow) {
		t.Fatalf("the turns are then %s", got)
	}
}

func TestEachTaskKeepsItsOrderAndNothingIsLeftBehind(t *testing.T) {
	m, dice := newModel(), rand.New(rand.NewPCG(1, 2))
	queue, waiting := m.partitions[0], map[ledger.Key][]*request{}
	for range 50_000 {
		task := ledger.Key{Namespace: fmt.Sprint(dice.IntN(3)), Name: fmt.Sprint(dice.IntN(6))}
		switch choice := dice.IntN(20); {
		case choice < 8:
			class := []call.Class{call.Ongoing, call.Background, call.NextStep, call.NewTask}[dice.IntN(4)]
			waiting[task] = append(waiting[task], m.send(request{namespace: task.Namespace, task: task.Name, class: class}))
		case choice < 9 && len(waiting[task]) > 0:
			i := dice.IntN(len(waiting[task]))
			queue.Remove(&waiting[task][i].call)
			waiting[task] = slices.Delete(waiting[task], i, i+1)
		case choice < 10:
			m.absent[task.Name] = true
		case choice < 13:
			m.absent[task.Name] = false
			queue.Resume(task)
		case queue.Ready():
			next := queue.Pull()
			if next == nil {
				continue
			}
			queue.Charge(time.Duration(dice.IntN(10)/9) * 2 * slowCall)
			if next != &waiting[next.Task][0].call {
				t.Fatalf("a call of %v overtook another", next.Task)
			}
			waiting[next.Task] = waiting[next.Task][1:]
		}
	}
	left := 0
	for task, calls := range waiting {
		queue.Resume(task)
		left += len(calls)
	}
	if drained := queue.Drain(); len(drained) != left || m.Len() > 0 || queue.turns.First() != nil {
		t.Errorf("%d of %d were drained, and %d stay", len(drained), left, m.Len())
	}
}

func calmWrite(m *model, r *call.Request) {
	queue := m.partitions[0]
	r.Move(call.Routing)
	queue.Push(r)
	if queue.Pull() != r {
		panic("a calm queue held a write")
	}
	queue.Charge(us)
}

func TestACalmQueueAllocatesNothing(t *testing.T) {
	m, r := newModel(), &call.Request{}
	if allocations := testing.AllocsPerRun(1000, func() { calmWrite(m, r) }); allocations > 0 {
		t.Errorf("%v allocations a write", allocations)
	}
}

func BenchmarkCalmWrite(b *testing.B) {
	m, r := newModel(), &call.Request{}
	for b.Loop() {
		r.Hash++
		calmWrite(m, r)
	}
}
