//go:build known

package chores_test

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// A node that has lost one of its two peers leads half of a million claims.
func TestKnownL201ClaimsInDoubtTakeLittleMemory(t *testing.T) {
	weighClaims(t, ledger.ClaimView{State: v1.ClaimState_CLAIM_STATE_IN_DOUBT})
}

func TestKnownOU3CallsThatHangPauseAProviderWithNoStatedCapacity(t *testing.T) {
	const callsPerTick, usual = 5, 200 * ms
	c := newCallers()
	offer := func(lasts time.Duration) func() {
		return func() {
			c.tracker.WeighPiles(c.now, 1<<40, 0)
			for range callsPerTick {
				c.call(lasts, v1.ClaimState_CLAIM_STATE_COMMITTED, false)
			}
		}
	}
	c.run(10*time.Second, offer(usual))
	before := c.calls
	c.run(time.Minute, offer(time.Hour))
	if hanging := c.calls - before; hanging > before {
		t.Errorf("%d claims were granted while no call ended", hanging)
	}
}
