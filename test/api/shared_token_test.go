package api

import (
	"fmt"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func anImportHidesNoClaimOfAnotherNamespace(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 0)
	live, staging := root.newKey("shared-l", "shared-live", "OPERATOR"), root.newKey("shared-s", "shared-staging", "OPERATOR")
	live.ok("Ledger/SetProvider", `{"name":"cards"}`)
	staging.ok("Ledger/SetProvider", `{"name":"cards"}`)
	token := live.doubt("trip", "cards")
	staging.ok("Review/Import", `{"task":"trip","intent":{"kind":"payment"},"provider":"cards","token":%q}`, token)
	live.ok("Review/ListWaiting", `{}`).has("total", "1", "claims.0.claim.token", token)
}

func TestEveryTaskThatHasATokenIsListed(t *testing.T) {
	t.Parallel()
	const tasks, token = 40, "ABCDEFGHIJKLMNOPQRST"
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"cards"}`)
	t.Run("imports", func(t *testing.T) { // Together, so that some are made in the same millisecond.
		for n := range tasks {
			t.Run(fmt.Sprint(n), func(t *testing.T) {
				t.Parallel()
				k := k
				k.t = t
				k.ok("Review/Import", `{"task":"trip-%d","intent":{"kind":"payment"},"provider":"cards","token":%q,"amount_unknown":true}`, n, token)
			})
		}
	})
	listed, cursor := map[string]int{}, ""
	for range tasks {
		page := k.ok("Review/ListWaiting", `{"limit":1,"cursor":%q}`, cursor)
		listed[page.get("claims.0.claim.task")]++
		cursor = page.get("nextCursor")
	}
	if len(listed) != tasks || listed[""] > 0 || cursor != "" {
		t.Errorf("of %d tasks, the pages have %v, and end with the cursor %q", tasks, listed, cursor)
	}
}
