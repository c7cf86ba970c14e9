package sim

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

func TestOverloadShedsNewTasksAndNothingElse(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		agent := s.begin(trip, "hotel", time.Minute)
		commit := s.claim(agent, "fencing", night(1)).send()

		leader, b, c := s.trio()
		results := map[string]*v1.Result{}
		ask := func(name string, request any) {
			s.request("crowd", leader, s.command(request), 5*time.Second, func(r *wire.Reply) { results[name] = r.GetResult() })
		}
		open := func(task, step string) *v1.BeginRequest {
			return &v1.BeginRequest{Task: task, Step: step, AttemptId: "a", LeaseMs: 1000}
		}
		b.hang(node.LogLane)
		c.hang(node.LogLane)
		for i := range 1500 {
			ask(fmt.Sprint(i), open(fmt.Sprint("crowd", i), "s"))
		}
		s.sleep(300 * ms)
		s.expect(len(results) == 0, "a burst was shed")
		ask("new task", open("late", "s"))
		ask("next step", open(commit.Attempt.Task, "flight"))
		ask("commit", commit)
		s.sleep(200 * ms)
		b.unhang(node.LogLane)
		c.unhang(node.LogLane)
		s.within(5*time.Second, "all are answered", func() bool { return len(results) == 1503 })

		shed := results["new task"].GetError()
		s.expect(shed.GetCode() == uint32(connect.CodeResourceExhausted) && shed.Refusal.GetRetryAfterMs() > 0, "a new task got %v", results["new task"])
		s.expect(results["next step"].GetBegin() != nil, "a task under way got %v", results["next step"])
		s.expect(results["commit"].GetCommit() != nil, "a commit got %v", results["commit"])
		s.expect(s.via(leader, patience, open("late", "s")).GetBegin() != nil, "the task that was shed is not let in afterwards")
		agent.finish()
	})
}

func TestALeaderThatIsSlowButGetsWritesThroughKeepsServing(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		leader, b, c := s.trio()
		asked, answered := 0, 0
		b.hang(node.LogLane)
		c.hang(node.LogLane)
		// Each sync of the followers takes 1.5 s, so a write that just misses one takes 3.
		for range 4 {
			for range 15 {
				asked++
				s.request("crowd", leader, s.command(&v1.SetTaskRequest{Task: s.tripIn(1).task}), 10*time.Second, func(r *wire.Reply) {
					s.expect(r.GetResult().GetSetTask() != nil, "a write got %v", r)
					answered++
				})
				s.sleep(100 * ms)
			}
			for _, m := range []*machine{b, c} {
				m.unhang(node.LogLane)
				for log := &m.process.lanes[node.LogLane]; len(log.jobs) > 0 && !log.jobs[0].ran; {
					s.sleep(10 * us)
				}
				m.hang(node.LogLane)
			}
		}
		b.unhang(node.LogLane)
		c.unhang(node.LogLane)
		s.within(time.Second, "all are answered", func() bool { return answered == asked })
	})
}

func TestAnAttemptWhoseGrantWasLostIsNeitherShedNorLeftToExpire(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 1), func(s scene) {
		begin := &v1.BeginRequest{Task: "lost", Step: "s", AttemptId: "a", LeaseMs: 2000}
		attempt := &v1.Attempt{Task: "lost", Step: "s", Epoch: 1}
		leader, b, c := s.trio()
		s.request("agent", leader, s.command(begin), ms, func(*wire.Reply) {})
		s.sleep(time.Second)

		b.hang(node.LogLane)
		c.hang(node.LogLane)
		crowd := &v1.SetTaskRequest{Task: s.tripIn(1).task}
		for range 4000 {
			s.request("crowd", leader, s.command(crowd), 5*time.Second, func(*wire.Reply) {})
		}
		s.sleep(300 * ms)
		var repeat *v1.Result
		s.post(leader, s.command(begin), 5*time.Second, func(r *v1.Result) { repeat = r })
		s.sleep(100 * ms)
		b.unhang(node.LogLane)
		c.unhang(node.LogLane)
		s.within(time.Second, "the repeat is answered", func() bool { return repeat != nil })
		s.expect(repeat.GetBegin().GetAttempt().EqualVT(attempt), "the repeat got %v", repeat)
		s.sleep(1500 * ms)
		finished := s.do(&v1.FinishRequest{Attempt: attempt})
		s.expect(finished.GetFinish() != nil, "within a lease of the repeat, Finish got %v", finished)
	})
}

func TestAFollowerThatIsShortOfMemoryStopsNewTasksAndNothingElse(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 1), func(s scene) {
		agent := s.begin(s.tripIn(1), "hotel", time.Minute)
		commit := s.claim(agent, "fencing", night(1)).send()
		leader, follower, _ := s.trio()
		ask := func(request any) (result *v1.Result) {
			s.request("agent", leader, s.command(request), 5*time.Second, func(r *wire.Reply) { result = r.GetResult() })
			s.within(5*time.Second, "it is answered", func() bool { return result != nil })
			return result
		}
		open := func(task string) *v1.Result {
			return ask(&v1.BeginRequest{Task: task, Step: "flight", AttemptId: "a", LeaseMs: 1000})
		}

		follower.memoryShort = true
		s.sleep(time.Second)
		shed := open("late").GetError()
		s.expect(shed.GetCode() == uint32(connect.CodeResourceExhausted) && shed.Refusal.GetRetryAfterMs() > 0, "a new task got %v", shed)
		s.expect(open(commit.Attempt.Task).GetBegin() != nil, "a task under way was shed")
		s.expect(ask(commit).GetCommit() != nil, "a commit was shed")

		follower.memoryShort = false
		s.sleep(time.Second)
		s.expect(open("late").GetBegin() != nil, "the task that was shed is not let in afterwards")
		agent.finish()
	})
}

func TestClaimsKeepToTheRoomThatIsLeftWhileMemoryIsFull(t *testing.T) {
	t.Parallel()
	claimsKeepToTheRoomOf(t, func(leader, _ *machine) *machine { return leader })
}

func TestClaimsKeepToTheRoomThatAFollowerHasLeft(t *testing.T) {
	t.Parallel()
	claimsKeepToTheRoomOf(t, func(_, follower *machine) *machine { return follower })
}

func claimsKeepToTheRoomOf(t *testing.T, full func(leader, follower *machine) *machine) {
	take(t, 1, set(3, 3, 1), func(s scene) {
		const tasks = 24
		var agents []*agent
		for range tasks {
			agents = append(agents, s.begin(s.tripIn(1), "hotel", 10*time.Minute))
		}
		leader, follower, _ := s.trio()
		full(leader, follower).growthPerS = 4000 // Three claims or so.
		s.sleep(time.Second)
		granted, finishAt := 0, s.now+2*time.Second
		for _, g := range agents {
			s.busy++
			s.spawn("agent", func(a *actor) {
				c := &call{order: s.newOrder(g.trip, g.step, night(1), s.provider("fencing")), by: g}
				claim := s.command(s.claimFor(g.attempt, c.order))
				result := a.try(leader, claim, 3*time.Second).GetResult()
				for !result.GetClaim().GetGranted() {
					s.expect(result.GetError().GetRefusal().GetRetryAfterMs() > 0, "a claim that had to wait got %v", result)
					result = a.try(leader, claim, 3*time.Second).GetResult()
				}
				granted++
				c.token = result.GetClaim().Claim.Token
				commit := c.send()
				s.expect(a.try(leader, s.command(commit), 100*ms).GetResult().GetCommit() != nil, "a commit had to wait")
				a.sleep(max(finishAt-a.now, 0))
				s.expect(a.try(leader, s.command(&v1.FinishRequest{Attempt: g.attempt}), 100*ms).GetResult().GetFinish() != nil, "a Finish had to wait")
				s.busy--
			})
		}
		s.sleep(2 * time.Second)
		s.expect(granted > 0 && granted < tasks/2, "%d of %d claims were granted in 2 s", granted, tasks)
		s.within(2*time.Second, "those that have finished have made room for all", func() bool { return granted == tasks })
		s.sleep(time.Second)
	})
}
