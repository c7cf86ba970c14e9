package api

import (
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

// VE6. A room waits for an overlapping call, and is given up. That call then fails.
func TestALateCopyOfAClaimThatWaitedInVainIsRefused(t *testing.T) {
	t.Parallel()
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	first, second := k.begin("trip", "first", "a"), k.begin("trip", "second", "b")
	token := k.claim(first, "c1", 1, 3).has("granted", "true").get("claim.token")
	ask := func(seq int) answer {
		return k.call("Ledger/Claim", `{"attempt":%s,"claim_id":"c2","seq":%d,"raises_seq":true,"wait_ms":50,"provider":"hotels",`+
			`"intent":{"kind":"lodging","span":{"from":2,"to":4}}}`, second, seq)
	}
	ask(1).fails("failed_precondition", "overlaps")
	k.ok("Ledger/Fail", `{"attempt":%s,"token":%q,"declined":true}`, first, token)
	ask(1).fails("failed_precondition", "raise its seq")
	ask(2).has("granted", "true")
}
