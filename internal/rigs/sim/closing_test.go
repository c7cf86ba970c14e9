package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// One command walks past 128 entries of the list of effects. The rest is up to whoever leads.
func TestALongCancellationOutlivesItsLeaders(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		s.openOffice()
		trip := s.tripIn(1)
		s.book(trip)
		g := s.begin(trip, "dither", time.Minute)
		for range 140 {
			commit := s.claim(g, "fencing", night(0)).send()
			s.do(commit)
			g.seq++
			cancel := &v1.ResolveRequest{Attempt: g.attempt, Token: commit.Token, Seq: g.seq, Resolution: v1.Resolution_RESOLUTION_CANCEL, WaitMs: 5000}
			s.expect(s.do(cancel).GetResolve() != nil, "the effect is not cancelled")
		}
		s.employ("closer", func(a *actor) { a.close(trip, true, 500*ms) })
		task := s.model.task(trip.task)
		for !task.Closed() {
			s.sleep(100 * us)
		}
		s.expect(task.Stalled() && trip.bookings[0].stands(), "the close has ended at once")
		for _, m := range s.machines {
			m.cutPower()
			m.start()
		}
		s.within(20*time.Second, "it is a tombstone", task.Shrunk)
	})
}
