package sim

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestALateCallIsFoundThoughTheLeaderThatVoidedItHadASlowClock(t *testing.T) {
	shape := set(3, 3, 1)
	shape.lateCalls = true
	play(t, shape, func(s scene) {
		leader, _, _ := s.trio()
		leader.wallMs -= (2 * time.Hour).Milliseconds()
		g := s.begin(s.tripIn(1), "hotel", time.Minute)
		call := s.claim(g, "lookup", night(0))
		s.do(&v1.ReleaseRequest{Attempt: g.attempt})
		g.gone = true
		s.openOffice()
		s.within(time.Minute, "the claim is voided", func() bool { return s.counted("claim: IN_DOUBT to VOID") > 0 })
		leader.kill()
		s.sleep(time.Second)
		s.expect(call.send() != nil, "the late call had no effect")
		s.within(time.Minute, "a recheck finds it", func() bool { return s.counted("claim: VOID to STRAY") > 0 })
		leader.start()
	})
}
