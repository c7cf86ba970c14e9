package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A node hears of a change to the directory up to a heartbeat after it was acknowledged. A
// hand-over is quicker, so the successor takes over with no settings for the provider, or old ones.
func TestAWorkerKeepsItsChoreAtASuccessorThatLacksTheProvidersSettings(t *testing.T) {
	t.Parallel()
	for name, earlierTimeoutMs := range map[string]uint32{"a new provider": 0, "a longer timeout": 500} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				w := newWorld(seed, Options{})
				w.shape = set(3, 3, 1)
				result := w.play(func(a *actor) {
					a.createCluster()
					handOverJustAfterSetProvider(scene{a}, earlierTimeoutMs)
				})
				if result.Failure != nil {
					t.Errorf("seed %d: %v", seed, result.Failure)
				}
			}
		})
	}
}

func handOverJustAfterSetProvider(s scene, earlierTimeoutMs uint32) {
	settings := s.provider("fencing").settings.CloneVT()
	if earlierTimeoutMs > 0 {
		settings.ChoreTimeoutMs = earlierTimeoutMs
		s.do(settings)
	}
	s.settle()
	s.sleep(s.between(time.Second, 2*time.Second))
	leader, _, _ := s.trio()
	g := s.begin(s.tripIn(1), "s", time.Minute)

	// Nodes tell each other of one change at once, and of the next only a ping later.
	s.via(leader, patience, s.provider("lookup").settings)
	s.sleep(10 * ms)
	// Only the leader is asked, since a node that is asked about a provider looks it up.
	settings.ChoreTimeoutMs = 10_000
	s.via(leader, patience, settings)
	s.via(leader, patience, s.claimFor(g.attempt, s.newOrder(g.trip, g.step, night(0), s.provider("fencing"))))
	s.via(leader, patience, &v1.ReleaseRequest{Attempt: g.attempt})
	g.gone = true
	poll := &v1.PollChoresRequest{Provider: "fencing", WaitMs: 500}
	s.expect(len(s.via(leader, time.Second, poll).GetPollChores().GetChores()) == 1, "the check does not go out")

	stopping := leader.process
	leader.terminate()
	s.within(3*time.Second, "it has stopped", func() bool { return stopping.ended })
	for until := s.now + 3*time.Second; s.now < until; {
		again := s.do(poll).GetPollChores().GetChores()
		s.expect(len(again) == 0, "%v goes out while a worker has it", again)
	}
	leader.start()
	for _, p := range s.providers {
		s.do(p.settings)
	}
	s.openOffice()
}
