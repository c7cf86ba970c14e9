package api

import (
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAnAgentsKeyMustStateItsRights(t *testing.T) {
	a := newAgency(t)
	a.want(2, "needs --allow", "key create careless --role agent")
	a.want(2, "--allow all", "key create mixed --role agent --allow all --allow claim:hotels")
	a.want(2, "raise the budget", "key create thrifty --role agent --allow all --must-use-budget")
	a.want(2, "--allow", "key narrow hotel-agent --allow all")

	trusted := a.key("careless --role agent --allow all")
	trusted.ok("Ledger/Report", `{"token":%q,"outcome":"REPORT_ENDED"}`, a.pay("trip")).has("claim.receipt", cardInJSON)
}

func TestACheckRepeatsOnlyACallThatItsClientHasSaidMayBeSent(t *testing.T) {
	t.Parallel()
	k := callerOf(t, clustertest.StartWith(t, localcluster.Options{Nodes: 1}), 0)
	for name, c := range map[string]struct{ method, fields, searchOnly string }{
		"silent": {searchOnly: "true"},
		"marked": {method: "Ledger/Mark", fields: `,"read":true`},
		"failed": {method: "Ledger/Fail"},
	} {
		k.ok("Ledger/SetProvider", `{"name":%q,"needs_token":true}`, name)
		attempt := k.begin(name, "pay", "a")
		token := k.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":%q,"intent":{"kind":"payment"},"amount":300,`+
			`"terms":{"purpose":"PURPOSE_CHARGE","currency":"usd"}}`, attempt, name).get("claim.token")
		if c.method != "" {
			k.ok(c.method, `{"attempt":%s,"token":%q%s}`, attempt, token, c.fields)
		}
		k.ok("Ledger/Release", `{"attempt":%s}`, attempt)
		k.ok("Ledger/PollChores", `{"provider":%q,"wait_ms":30000,"heeds_search_only":true}`, name).
			has("chores.0.claim.token", token, "chores.0.claim.searchOnly", c.searchOnly)
	}
}
