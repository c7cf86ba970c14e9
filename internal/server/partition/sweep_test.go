package partition

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/wire"
)

func TestTasksThatFallDueTogetherAreShrunkAPageAtATime(t *testing.T) {
	const due = 500
	g := newGroup(t)
	for i := range due {
		task := fmt.Sprint("trip ", i)
		g.do(&v1.FinishRequest{Attempt: g.begin(task, "s", testLease)})
		c := &asked{leader: g.leader()}
		c.Request = call.Request{Owner: c}
		c.Describe(wire.ForReview(namespace, &wire.Review{Kind: &wire.Review_Close{Close: &v1.CloseTaskRequest{Task: task, RetentionMs: 60_000}}}))
		g.leader().replica.Serve(&c.Request)
		g.until("the task is closed", func() bool { return c.replied })
	}
	g.emptyCaches()
	g.paused += time.Hour
	leader := g.leader()
	g.until("the sweep has begun", func() bool { return leader.judged > 0 })

	leader.cutOff = true // Nothing commits, as if the disks had fallen behind.
	g.run(200 * time.Millisecond)
	if underWay := leader.judged + leader.scheduler.Len(); underWay > sweepPage {
		t.Errorf("%d tasks are under way at once", underWay)
	}
	leader.cutOff = false
	g.until("every task has had its turn", func() bool { return leader.judged >= due })
}

func (partitionHost) Retentions() []*v1.StoredRetention { return nil }
