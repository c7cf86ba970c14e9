package api

import (
	"testing"
	"time"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestACancellationThatHasWaitedInItsQueueIsToldWhatIsPaidNow(t *testing.T) {
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"bank"}`)
	attempt := k.begin("trip", "pay", "first")
	const claim = `{"attempt":%s,"claim_id":%q,"provider":"bank","intent":{"kind":"payment"},"amount":%d,"terms":%s}`
	charge := k.ok("Ledger/Claim", claim, attempt, "charge", 300, `{"purpose":"PURPOSE_CHARGE","currency":"usd"}`).get("claim.token")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q}`, attempt, charge)
	refund := k.ok("Ledger/Claim", claim, attempt, "refund", 80, `{"purpose":"PURPOSE_REFUND","key":"noise"}`).get("claim.token")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q}`, attempt, refund)
	k.call("Ledger/Resolve", `{"attempt":%s,"token":%q,"resolution":"RESOLUTION_CANCEL"}`, attempt, refund)
	time.Sleep(500 * time.Millisecond) // So that the offer is in the queue.
	k.ok("Ledger/Report", `{"task":"trip","token":%q,"outcome":"REPORT_ENDED"}`, refund)
	k.ok("Ledger/PollChores", `{"provider":"bank","wait_ms":30000}`).has("chores.0.claim.part.paid", "300")
}
