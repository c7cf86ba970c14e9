//go:build known

package chores_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// A node that has lost one of its two peers leads half of a million claims.
func TestKnownL201ClaimsInDoubtTakeLittleMemory(t *testing.T) {
	weighClaims(t, ledger.ClaimView{State: v1.ClaimState_CLAIM_STATE_IN_DOUBT})
}
