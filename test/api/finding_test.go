package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// park leaves a claim in doubt, and returns its token.
func (k caller) park(task string) string {
	k.t.Helper()
	attempt := k.begin(task, "hotel", "first")
	token := k.claim(attempt, "room", 22037, 22040).get("claim.token")
	k.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	return token
}

func TestATokenLeadsToItsClaimAfterARestart(t *testing.T) {
	s, c := newShell(t), clustertest.Start(t, 1)
	k := callerOf(t, c, 0)
	at := " --addr " + k.addr
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	booked, parked := k.book("trip-1"), k.park("trip-2")
	s.want(0, "trip-1, attempt hotel/1", "claim show %s %s", booked, at)
	if c.Nodes[0].Kill() != nil || c.Nodes[0].Start() != nil {
		t.Fatal("the node did not restart")
	}
	s.awaitStatus(k.addr, 0, "can serve")

	s.want(0, booked+"  COMMITTED", "claim show %s-%s %s", strings.ToLower(booked[:10]), booked[10:], at)
	s.want(0, "lodging from 2030-05-03 to 2030-05-06 at hotels", "claim show %s %s", parked, at)
	s.want(0, "Found 2 in 100%", "task list --prefix trip %s", at)
	s.want(1, "no claim with the token", "claim show AAAAAAAAAAAAAA%s %s", booked[14:], at)
	s.want(1, "token must be 20 of", "claim show H-1234 %s", at)
}

func TestTasksAreListedByAPartOfTheirNames(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 3), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	var want []string
	for i := range 30 {
		want = append(want, fmt.Sprintf("trip/%02d", i))
		k.book(want[i])
	}
	k.book("Tour-Smith")
	s.want(1, "nothing is recorded", "task show trip/only-asked-about --addr %s", k.addr)

	var listed []string
	for cursor, more := "", true; more; more = cursor != "" {
		page := k.ok("Review/ListTasks", `{"prefix":"trip/","limit":2,"cursor":%q}`, cursor)
		listed, cursor = append(listed, page.get("tasks.0.name"), page.get("tasks.1.name")), page.get("nextCursor")
	}
	slices.Sort(listed)
	if !slices.Equal(listed, want) {
		t.Errorf("the pages have %v", listed)
	}
	s.want(0, "Found 10 in 100%", "task list --prefix trip/1 --addr %s", k.addr)
	s.want(0, "add --after", "task list --prefix trip/1 --limit 9 --addr %s", k.addr)
	s.want(0, "default    Tour-Smith", "task list --contains sMITH --addr %s", k.addr)
	k.call("Review/ListTasks", `{"cursor":"no cursor"}`).fails("invalid_argument", "cursor")
	k.call("Review/ListTasks", `{"prefix":%q}`, strings.Repeat("x", 300)).fails("invalid_argument", "prefix")
}

func TestWaitingClaimsAreCountedAndFilteredByState(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 3), 0)
	at := " --addr " + k.addr
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	found := k.park("trip-found")
	for i := range 9 {
		k.park(fmt.Sprint("trip-", i))
	}
	s.want(0, "is FOUND", "settle trip-found %s --outcome exists --note rang %s", found, at)

	k.ok("Review/CountWaiting", `{}`).has("backlogs.0.claims", "9", "backlogs.0.state", "CLAIM_STATE_IN_DOUBT", "backlogs.1.claims", "1", "backlogs.2", "")
	s.want(0, "1       FOUND     default    hotels", "claims --count %s", at)
	s.want(0, "Listed 9 of 9", "claims --state in-doubt %s", at)
	s.want(0, "settle it as KEPT", "claims --state found %s", at)
	s.want(2, "--state must be", "claims --state lost %s", at)
	s.want(0, "is COMMITTED.", "settle trip-found %s --outcome kept --note wanted %s", found, at)
	s.want(0, "Listed 0 of 0", "claims --state found %s", at)
}

func TestOnlyAnOperatorOfTheClusterReachesOtherNamespaces(t *testing.T) {
	s := newShell(t)
	c := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true})
	root := callerOf(t, c, 0)
	as := " --addr " + root.addr + " --ca " + c.Credentials.CAFile + " --key "
	acme, other := root.newKey("acme-operator", "acme", "OPERATOR"), root.newKey("other-operator", "other", "OPERATOR")
	acme.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	token := acme.park("trip-9")

	for _, outsider := range []caller{other, other.withKey(other.key + "@other"), root.withKey(root.key + "@other")} {
		outsider.ok("Review/FindClaim", `{"token":%q}`, token).has("claim", "")
		outsider.ok("Review/ListTasks", `{}`).has("tasks", "")
	}
	other.ok("Review/CountWaiting", `{}`).has("backlogs", "")
	other.withKey(other.key+"@acme").call("Review/ListWaiting", `{}`).fails("permission_denied", `only in the namespace "other"`)
	root.withKey(root.key+"@*").call("Review/ListWaiting", `{}`).fails("invalid_argument", "namespace")
	root.withKey(root.key+"@").call("Review/ListWaiting", `{}`).fails("invalid_argument", "namespace")
	root.newKey("acme-reader", "acme", "READER").ok("Review/FindClaim", `{"token":%q}`, token).has("claim.task", "trip-9")

	s.want(0, "IN_DOUBT  acme", "claims --count %s %s", as, root.key)
	s.want(0, "namespace  acme", "claim show %s %s %s", token, as, root.key)
	s.want(0, "acme       trip-9", "task list --prefix trip %s %s", as, root.key)
	s.want(0, "Listed 1 of 1", "claims --namespace acme %s %s", as, root.key)
	s.want(0, "is VOID", "settle trip-9 %s --outcome barred --note rang --namespace acme %s %s", token, as, root.key)
	s.want(0, "Listed 0 of 0", "claims %s %s", as, root.key)
}

func TestStandingKeepsPendingAmountsAndFeesApart(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	at := " --addr " + k.addr
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	room := k.park("trip-9")
	s.want(0, "is FOUND", "settle trip-9 %s --outcome exists --amount 300 --note rang %s", room, at)
	s.want(0, "is COMPENSATED", "settle trip-9 %s --outcome cancelled --amount 25 --note undone %s", room, at)
	s.want(0, "Imported", "import --task trip-9 --kind payment --subject ann --provider hotels --amount 100 %s", at)
	s.want(0, "Imported", "import --task trip-9 --kind payment --subject bob --provider hotels --amount 40 --pending yes %s", at)

	s.want(0, "in total: payment 100. Pending, and not spent yet: payment 40.", "task standing trip-9 %s", at)
	s.want(0, room+"  COMPENSATED", "task standing trip-9 %s", at)
	s.want(0, "Fees, besides what stands: lodging 25.", "task standing trip-9 %s", at)
}

func TestAMissingProviderIsNamedWithItsNamespace(t *testing.T) {
	root := callerOf(t, clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true}), 0)
	root.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	worker := root.newKey("worker", "travel", "AGENT")
	worker.claim(worker.begin("trip-9", "hotel", "first"), "room", 3, 6).fails("not_found", `has not been set in the namespace "travel"`)
}
