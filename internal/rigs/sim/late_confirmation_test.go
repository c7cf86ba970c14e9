package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestALateConfirmationPassesNoNewerRead(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		trip := s.tripIn(1)
		leader, b, c := s.trio()
		// The followers confirm a first read, but their answers are held up until the leader has been replaced.
		arrival := s.now + 30*time.Second
		s.link(b, leader).lastAt, s.link(c, leader).lastAt = arrival, arrival
		s.post(leader, s.command(&v1.ListEffectsRequest{Task: trip.task}), time.Second, func(*v1.Result) {})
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
