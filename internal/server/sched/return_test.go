package sched

import (
	"fmt"
	"testing"
	"time"

	"intentledger/internal/server/call"
)

// Each caller opens a new task as soon as its last has ended, so the overload lasts.
func TestInALastingOverloadNoTaskIsShedFarMoreOftenThanTheOthers(t *testing.T) {
	for _, callers := range []int{5000, 12_000, 30_000} {
		t.Run(fmt.Sprint(callers), func(t *testing.T) {
			t.Parallel()
			m := newModel()
			var openings []*request
			var open func()
			var write func(task string, partition, left int)
			write = func(task string, partition, left int) {
				if left == 0 {
					open()
					return
				}
				m.send(request{task: task, partition: partition, done: func() { write(task, partition, left-1) }})
			}
			opened := 0
			open = func() {
				opened++
				task, partition := fmt.Sprint(opened), opened%len(m.partitions)
				openings = append(openings, m.send(request{task: task, partition: partition, class: call.NewTask, done: func() { write(task, partition, 2) }}))
			}
			for range callers {
				open()
			}
			used := m.usage(40 * time.Second)
			most, tasks := 0, 0
			for _, r := range openings {
				most, tasks = max(most, r.sheds), tasks+min(r.sheds, 1)
			}
			mean := m.shed / max(tasks, 1)
			t.Logf("%d tasks were shed: %d times on average, and one %d times; %d%% of the leaders' time was used", tasks, mean, most, used)
			if most > mean+4 || used < 95 {
				t.Fail()
			}
		})
	}
}
