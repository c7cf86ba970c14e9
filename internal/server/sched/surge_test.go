package sched

import (
	"fmt"
	"testing"
	"time"

	"intentledger/internal/server/call"
)

// longTrip makes 40 writes in 3 s, so most of a task's cost comes long after it was let in.
func (m *model) longTrip(task string, done func()) {
	left := 40
	var write func(class call.Class)
	write = func(class call.Class) {
		m.send(request{task: task, class: class, done: func() {
			switch left--; {
			case left == 0:
				done()
			case left%8 == 0:
				m.after(750*ms, func() { write(call.NextStep) })
			default:
				write(call.Ongoing)
			}
		}})
	}
	write(call.NewTask)
}

func TestABacklogOfLongTasksDelaysNoFreshWorkAndEnds(t *testing.T) {
	t.Parallel()
	const tasksPerS, surge = capacityPerS / 40, 8 * time.Second
	m := newModel()
	open := 0
	m.every(time.Second/(3*tasksPerS), surge, func(i int) {
		open++
		m.longTrip(fmt.Sprint(i), func() { open-- })
	})
	m.every(10*time.Second/tasksPerS, time.Minute, func(i int) { m.longTrip(fmt.Sprint("steady", i), func() {}) })
	m.run(surge + 5*time.Second)
	backlog, shed := open, m.shed
	worst := m.bystanders("", 10*time.Second)
	t.Logf("beside a backlog of %d, four fresh writes took %v, and %d calls were shed", backlog, worst, m.shed-shed)
	if backlog < 5000 || worst > 50*ms {
		t.Fail()
	}
	if m.run(20 * time.Second); open > 0 {
		t.Errorf("%d tasks are left", open)
	}
}

func TestALargerBacklogComesBackNoFaster(t *testing.T) {
	t.Parallel()
	m := newModel()
	m.partitions[0].MemoryShort = true
	for i := range 20_000 {
		m.send(request{task: fmt.Sprint(i), class: call.NewTask})
	}
	before := m.shed
	if m.run(10 * time.Second); m.shed-before > 11*leastCalledBackPerS {
		t.Errorf("%d came back in 10 s", m.shed-before)
	}
}
