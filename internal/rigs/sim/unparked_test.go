package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestAPollThatMayNotWaitTakesAChoreOrIsToldWhenToReturn(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		poll := func() *v1.Result {
			command := s.command(&v1.PollChoresRequest{Provider: "fencing", WaitMs: 15_000})
			command.Unparked = true
			var reply *wire.Reply
			s.request("worker", pick(s.dice, s.machines...), command, patience, func(r *wire.Reply) { reply = r })
			s.within(time.Second, "it is answered", func() bool { return reply != nil })
			return reply.Result
		}
		got := poll()
		s.expect(got.GetError().GetRefusal().GetRetryAfterMs() > 14_000, "with no chore it gets %v", got)

		g := s.begin(s.tripIn(1), "hotel", time.Minute)
		s.claim(g, "fencing", night(1))
		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		g.gone = true
		s.sleep(5 * time.Second)
		got = poll()
		s.expect(len(got.GetPollChores().GetChores()) == 1, "with a chore it gets %v", got)
		s.openOffice()
	})
}
