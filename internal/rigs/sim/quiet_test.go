package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestAnAttemptThatOnlyRenewsItsLeaseIsListed(t *testing.T) {
	play(t, set(3, 3, 1), func(s scene) {
		g := s.begin(s.tripIn(1), "hotel", 10*time.Minute)
		renewFor := func(minutes int) {
			for range minutes {
				s.sleep(time.Minute)
				s.do(&v1.RenewRequest{Attempts: []*v1.Attempt{g.attempt}})
			}
		}
		renewFor(9)
		s.expect(len(s.listWaiting()) == 0, "it is listed early")
		renewFor(2)
		listed := s.listWaiting()
		s.expect(len(listed) == 1 && listed[0].Claim.Claim.Step == "hotel" && listed[0].Claim.Claim.Epoch == g.attempt.Epoch, "the list is %v", listed)

		s.do(&v1.DecideRequest{Attempt: g.attempt, Decision: g.decision()})
		renewFor(9)
		s.expect(len(s.listWaiting()) == 0, "it is listed though it has gone on")
		renewFor(2)
		s.expect(len(s.listWaiting()) == 1, "it is not listed again")

		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		s.within(time.Second, "its end takes it off the list", func() bool { return len(s.listWaiting()) == 0 })
		g.gone = true
	})
}
