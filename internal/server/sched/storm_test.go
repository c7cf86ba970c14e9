package sched

import (
	"fmt"
	"testing"
	"time"

	"intentledger/internal/server/call"
)

func TestRetriesStopOnceWhileTheirStormArrivesAndFreshWorkIsDelayed(t *testing.T) {
	m := newModel()
	m.every(200*us, time.Minute, func(i int) { m.trip("", fmt.Sprint("steady", i), 4, nil) })
	m.run(time.Second)
	m.roundTrip = 10 * ms // As when the node's other goroutines have its cores.
	m.run(50 * ms)
	retried := 0
	for i := range 8000 {
		m.send(request{task: fmt.Sprint("orphan", i), partition: i % 4, class: call.Retry, done: func() { retried++ }})
	}
	m.run(700 * ms)
	atFirst := retried
	m.run(2200 * ms) // They are all shed after a second, and come back as a new storm.
	if atFirst > 100 || retried < leastRetriesPerS {
		t.Errorf("%d retries went at first, and %d in the end", atFirst, retried)
	}
}

func TestRetriesAreCappedOnlyBesideFreshTasks(t *testing.T) {
	retriedIn2s := func(fresh bool) (retried int) {
		m := newModel()
		if fresh {
			m.every(5*ms, time.Minute, func(i int) { m.trip("", fmt.Sprint("steady", i), 1, nil) })
		}
		m.run(time.Second)
		m.every(100*us, time.Minute, func(i int) {
			task := fmt.Sprint("orphan", i)
			m.send(request{task: task, partition: i % 4, class: call.Retry, done: func() {
				retried++
				m.send(request{task: task, partition: i % 4, class: call.Ongoing})
			}})
		})
		m.run(2 * time.Second)
		return retried
	}
	if beside, alone := retriedIn2s(true), retriedIn2s(false); beside > 2*cappedRetriesPerS || beside < 2*leastRetriesPerS || alone < 4*cappedRetriesPerS {
		t.Errorf("%d retries went beside fresh tasks, and %d alone", beside, alone)
	}
}
