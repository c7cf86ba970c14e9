package chores

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// Grants count as proof of a provider's capacity.
func TestACallThatIsHeardOfTwiceIsOneGrant(t *testing.T) {
	c := newCalls(0)
	c.began(0, "trip", "token", 0)
	c.began(0, "trip", "token", 0)
	if c.grants != 1 {
		t.Errorf("%v grants", c.grants)
	}
}

func TestAReportCountsTheCallsWithinTheHorizon(t *testing.T) {
	c := newCalls(0)
	const now = 2 * defaultHorizon
	for i := range 1000 {
		c.began(0, "trip", fmt.Sprint("dead", i), 0)
		c.began(now, "trip", fmt.Sprint("live", i), 0)
	}
	c.ended(now, "live0", v1.ClaimState_CLAIM_STATE_COMMITTED)
	if load := c.report(now); load.InFlight != 999 || len(c.beganIn) != 2 {
		t.Errorf("%d calls are in flight, by %d counts", load.InFlight, len(c.beganIn))
	}
}
