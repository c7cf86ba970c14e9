package sched

import (
	"fmt"
	"testing"
	"time"

	"intentledger/internal/server/call"
)

func TestASlowDisksBacklogWaitsInTheQueueAndNotInTheLog(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 10 * ms, 60 * ms} {
		m := newModel()
		m.roundTrip, m.slowDisk = roundTrip, true
		m.callers(30_000, func(i int) request { return request{task: fmt.Sprint(i)} })
		m.run(time.Second)
		used := m.usage(time.Second)
		if queued := m.diskUntil - m.now; used < 95 || queued > roundTrip/2+110*ms {
			t.Errorf("with a round trip of %v, %d%% of the capacity is used, and %v is queued at the disk", roundTrip, used, queued)
		}
	}
}

func TestWritesThatNeverLandGiveTheirPlacesUpWithTheLeadership(t *testing.T) {
	m := newModel()
	for range leastWindow {
		m.send(request{hangs: true})
	}
	m.run(100 * ms)
	next := m.send(request{task: "next"})
	m.run(100 * ms)
	if next.started {
		t.Fatal("the window was not full")
	}
	m.partitions[0].Deposed()
	m.run(2 * ms)
	if !next.started {
		t.Error("it is still held")
	}
}

func TestABacklogOfReadsIsNoOverloadAndHasNothingShed(t *testing.T) {
	m := newModel()
	m.partitions[1] = m.NewReadQueue(func(*call.Request) bool { return true })
	m.callers(50_000, func(i int) request { return request{partition: 1, task: fmt.Sprint(i)} })
	if worst := m.bystanders("", 2*time.Second); worst > 50*ms || m.shed > 0 || m.OverloadedWithin(time.Minute) {
		t.Errorf("four writes in a row took %v, and %d calls were shed; overloaded: %v", worst, m.shed, m.OverloadedWithin(time.Minute))
	}
}

func TestNamespacesWithNoCallsLeftAreForgotten(t *testing.T) {
	m := newModel()
	for i := range 1000 {
		m.send(request{namespace: fmt.Sprint(i), task: "t"})
	}
	m.run(costlyFor + time.Second)
	m.send(request{task: "last"})
	m.run(10 * ms)
	if left := len(m.partitions[0].namespaces); m.finished != 1001 || left > 1 {
		t.Errorf("%d calls have finished, and %d namespaces are left", m.finished, left)
	}
}
