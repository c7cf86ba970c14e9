package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

func TestAGrantThatDiesWithAnOverloadedLeaderOutlastsItsLease(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		b.hang(node.LogLane)
		c.hang(node.LogLane)
		crowd := &v1.SetTaskRequest{Task: s.tripIn(1).task}
		for range 4000 {
			s.request("crowd", leader, s.command(crowd), 5*time.Second, func(*wire.Reply) {})
		}
		s.sleep(400 * ms)
		b.unhang(node.LogLane)
		c.unhang(node.LogLane)

		begin := &v1.BeginRequest{Task: "lost", Step: "s", AttemptId: "a", LeaseMs: 2000}
		s.request("agent", leader, s.command(begin), time.Second, func(*wire.Reply) {})
		s.sleep(time.Second)
		attempt := &v1.Attempt{Task: "lost", Step: "s", Epoch: 1}
		s.expect(s.model.leases[keyOf(attempt)] != nil, "the attempt has not begun")
		leader.cutPower()
		s.sleep(5 * time.Second)
		repeat := s.via(b, patience, begin)
		s.expect(repeat.GetBegin().GetAttempt().EqualVT(attempt), "the repeat got %v", repeat)
		leader.start()
	})
}
