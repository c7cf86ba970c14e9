package api

import (
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestALostRoomIsListedByANewLeaderUntilAPersonAcceptsIt(t *testing.T) {
	s, c := newShell(t), clustertest.Start(t, 1)
	k := callerOf(t, c, 0)
	at := " --addr " + k.addr
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	room := k.book("trip-9")
	s.want(0, "COMPENSATED (ended, lost)", "report %s --outcome ended %s", room, at)
	if c.Nodes[0].Kill() != nil || c.Nodes[0].Start() != nil {
		t.Fatal("the node did not restart")
	}
	eventually(t, "the room is listed", func() bool { return k.call("Review/ListWaiting", `{}`).get("claims.0.wait") == "WAIT_LOOSE_END" })
	s.want(0, "settle it as CANCELLED", "claims %s", at)
	k.ok("Ledger/GetTask", `{"task":"trip-9"}`).has("open.0.looseEnds.0", "LOOSE_END_LOST")
	s.want(1, "add --state compensated", "settle trip-9 %s --outcome cancelled --note accepted %s", room, at)
	s.want(0, "is COMPENSATED (ended).", "settle trip-9 %s --outcome cancelled --state compensated --note accepted %s", room, at)
	s.want(0, "Listed 0 of 0", "claims %s", at)
}

func TestACloseThatIsLeftWithARefusedCancellationSaysSo(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	at := " --addr " + k.addr
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	room := k.book("trip-9")
	attempt := k.begin("trip-9", "pay", "first")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"finish":true}`, attempt, k.charge(attempt, "card").get("claim.token"))
	s.want(0, "is closed", "task close trip-9 --cancel --note ill --no-wait %s", at)
	chore := k.ok("Ledger/PollChores", `{"provider":"hotels","wait_ms":30000}`).has("chores.0.claim.token", room).get("chores.0.id")
	k.ok("Ledger/Settle", `{"findings":[{"task":"trip-9","token":%q,"chore_id":%q,"outcome":"OUTCOME_KEPT"}]}`, room, chore)

	s.want(1, "claims that wait for a person: 1", "task close trip-9 --cancel --note ill %s", at)
	s.want(0, "payment 300", "task standing trip-9 %s", at)
	s.want(0, room+"  COMMITTED (cancel refused)", "claims %s", at)
	s.want(1, "would write the effect off", "settle trip-9 %s --outcome kept --note lost %s", room, at)
	s.want(1, "not CANCELLING, so nothing was settled", "settle trip-9 %s --outcome kept --state cancelling --note lost %s", room, at)
	s.want(2, "--state must be", "settle trip-9 %s --outcome kept --state lost --note lost %s", room, at)
	s.want(0, "COMMITTED (written off)", "settle trip-9 %s --outcome kept --state committed --note lost %s", room, at)
	s.want(0, "It is settled.", "task close trip-9 --cancel --note ill %s", at)
}

func TestAnImportWithAnotherTasksTokenIsRefusedOrListed(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 3), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt := k.begin("trip-1", "hotel", "first")
	room := k.claim(attempt, "room", 3, 6).get("claim.token")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"receipt":"SC0x"}`, attempt, room) // H-1
	row := "import --task trip-2 --kind lodging --provider hotels --amount 300 --token " + room + " --addr " + k.addr
	s.want(1, "a claim of the task trip-1", "%s", row)
	s.want(1, "a claim of the task trip-1", "%s --receipt H-1", row)
	s.want(1, "--as-typed", "%s --receipt 482913", row)
	s.want(0, "COMMITTED (contradicted)", "%s --receipt 482913 --as-typed", row)
}

func TestTotalsOfTwoBudgetsAreShownApart(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	row := "import --task trip-9 --kind lodging --provider hotels --addr " + k.addr
	s.want(0, "Imported", "%s --subject ann --budget yen --amount 30000", row)
	s.want(0, "Imported", "%s --subject bob --budget euro --amount 9000", row)
	s.want(0, "COMMITTED (amount unknown)", "%s --subject eve --budget euro", row)
	s.want(0, "lodging 9000 in budget euro (and 1 of unknown amount), lodging 30000 in budget yen.", "task standing trip-9 --addr %s", k.addr)
}
