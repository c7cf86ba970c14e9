package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestALateConfirmationPassesNoNewerRead(t *testing.T) {
	readAfterLateAnswers(t, func(_ scene, trip *trip) any { return &v1.ListEffectsRequest{Task: trip.task} })
}

func TestALateConfirmationOfAnEntryPassesNoNewerRead(t *testing.T) {
	readAfterLateAnswers(t, func(s scene, _ *trip) any {
		return &v1.BeginRequest{Task: s.tripIn(1).task, Step: "s", AttemptId: s.unique("a"), LeaseMs: 1000}
	})
}

func readAfterLateAnswers(t *testing.T, first func(scene, *trip) any) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		leader, b, c := s.trio()
		// The followers confirm a first request, but their answers are held up until the leader has been replaced.
		arrival := s.now + 30*time.Second
		s.link(b, leader).lastAt, s.link(c, leader).lastAt = arrival, arrival
		s.post(leader, s.command(first(s, trip)), time.Second, func(*v1.Result) {})
		s.sleep(10 * ms)
		s.drops = func(_, to *machine, _ *wire.GroupMessage) bool { return to == leader }
		leader.pause()
		tokens := []string{s.book(trip)}
		s.expect(s.now < arrival-10*ms, "the booking outlasted the answers")

		s.sleep(arrival - 10*ms - s.now)
		read := s.readAt(leader, trip)
		s.after(5*ms, leader.resume)
		s.after(100*ms, func() { s.drops = nil })
		read(tokens)
	})
}
