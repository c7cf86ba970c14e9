package api

import (
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

// charge claims a payment of 300 for the lodging.
func (k caller) charge(attempt, id string) answer {
	return k.call("Ledger/Claim", `{"attempt":%s,"claim_id":%q,"provider":"hotels","amount":300,
		"terms":{"purpose":"PURPOSE_CHARGE","currency":"usd"},
		"intent":{"kind":"payment"},"needs":[{"intent":{"kind":"lodging"}}]}`, attempt, id)
}

func TestATripIsFollowedFromTheCommandLine(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	at := " --addr " + k.addr
	s.want(0, "10m0s", "provider set hotels --pending-check 10m --keys-per-item %s", at)
	k.ok("Review/ListProviders", `{}`).has("providers.0.pendingCheckMs", "600000", "providers.0.keysPerItem", "true")
	room := k.book("trip-9")
	attempt := k.begin("trip-9", "pay", "first")
	debit := k.charge(attempt, "debit").get("claim.token")
	s.want(0, "may have acted too: 1.", "task standing trip-9 %s", at)
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"pending":true}`, attempt, debit)

	s.want(0, "Listed 0 of 0", "claims %s", at)
	s.want(0, debit+"  COMMITTED (pending)", "claims --pending %s", at)
	s.want(0, "is COMMITTED, with the amount 290", "report %s --outcome confirmed --amount 290 %s", debit, at)
	s.want(0, "Listed 0 of 0", "claims --pending %s", at)
	s.want(0, "in total: lodging 0, payment 290 usd.", "task show trip-9 %s", at)
	s.want(0, "290 usd  "+room, "task standing trip-9 %s", at)
	s.want(1, "nothing to undo", "report %s --outcome undo-failed %s", debit, at)

	s.want(0, "COMPENSATED (ended, lost)", "settle trip-9 %s --outcome ended --note closed %s", room, at)
	s.want(1, "does not change", "settle trip-9 %s --outcome ended --note again %s", room, at)
	s.want(0, debit+"  COMMITTED (unfounded)", "claims %s", at)
	s.want(0, "is COMMITTED.", "settle trip-9 %s --outcome kept --note fee %s", debit, at)
	s.want(0, "is COMPENSATED (ended).", "settle trip-9 %s --outcome cancelled --state compensated --note accepted %s", room, at)
	s.want(0, "Listed 0 of 0", "claims %s", at)
	s.want(0, "COMPENSATED (ended)", "report %s --outcome ended %s", debit, at)
	s.want(0, "Nothing stands.", "task standing trip-9 %s", at)

	s.want(1, "nothing is recorded", "task standing trip-8 %s", at)
	s.want(1, "not_found", "report %s --outcome ended %s", strings.Repeat("A", 20), at)
	s.want(2, "--outcome must be", "report %s --outcome unspecified", debit)
	s.want(2, "only with confirmed", "report %s --outcome ended --amount 5", debit)
}

func TestAnOperatorFencesACallThatHangs(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt := k.begin("trip-9", "hotel/ann", "first")
	token := k.claim(attempt, "room", 3, 6).get("claim.token")
	s.want(2, "--note is needed", "fence trip-9 hotel/ann/1")
	s.want(2, "not STEP/EPOCH", "fence trip-9 hotel/ann --note hung")
	s.want(1, "", "fence trip-9 hotel/ann/2 --note hung --addr %s", k.addr)
	k.ok("Ledger/GetTask", `{"task":"trip-9"}`).has("open.0.state", "CLAIM_STATE_CLAIMED")
	for range 2 {
		s.want(0, "has ended", "fence trip-9 hotel/ann/1 --note hung --addr %s", k.addr)
	}
	s.want(0, token+"  IN_DOUBT", "claims --addr %s", k.addr)
	s.want(0, "hung", "task history trip-9 --addr %s", k.addr)
	k.call("Ledger/Commit", `{"attempt":%s,"token":%q}`, attempt, token).fails("failed_precondition", "FENCED")
}
