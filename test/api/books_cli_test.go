package api

import (
	"fmt"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

// spend claims a room of trip-9 in a step of its own, and returns the attempt and the token.
func (k caller) spend(step string, amount int, more string) (attempt, token string) {
	attempt = k.begin("trip-9", step, step)
	granted := k.ok("Ledger/Claim", `{"attempt":%s,"claim_id":%q,"provider":"hotels","intent":{"kind":"lodging"},"amount":%d%s}`, attempt, step, amount, more)
	return attempt, granted.get("claim.token")
}

// landLate bars a claim, whose call then lands all the same.
func (k caller) landLate(s *shell, attempt, token string) {
	k.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	s.want(0, "VOID", "settle trip-9 %s --outcome barred --note unseen --addr %s", token, k.addr)
	k.ok("Ledger/Report", `{"token":%q,"outcome":"REPORT_CONFIRMED"}`, token)
}

func TestAWrittenOffDuplicateIsAddedUp(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	at := " --addr " + k.addr
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt, late := k.spend("first", 300, "")
	k.landLate(s, attempt, late)
	s.want(0, "DUPLICATE", "settle trip-9 %s --outcome kept --state stray --note refused %s", late, at)
	s.want(0, "written off", "settle trip-9 %s --outcome kept --state duplicate --note accepted %s", late, at)
	s.want(0, "What stands, in total: lodging 300.", "task standing trip-9 %s", at)

	attempt, room := k.spend("second", 200, "")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"finish":true}`, attempt, room)
	s.want(0, late+"  DUPLICATE (written off)", "task standing trip-9 %s", at)
	s.want(0, "What stands, in total: lodging 500.", "task show trip-9 %s", at)
	s.want(0, late, "task standing trip-9 --json %s", at)
}

func TestWrittenOffAmendmentsAddWhatTheyChanged(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt, room := k.spend("hotel", 300, `,"terms":{"purpose":"PURPOSE_BOOK","currency":"usd"}`)
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"finish":true}`, attempt, room)
	for i, want := range []string{"lodging 250 usd.", "lodging 200 usd."} {
		attempt, refund := k.spend(fmt.Sprint("refund-", i), 250, `,"request":"bGVzcw==","follows":{"token":"`+room+`","how":"SUCCESSION_AMEND"}`)
		k.landLate(s, attempt, refund)
		s.want(0, "written off", "settle trip-9 %s --outcome kept --state duplicate --note accepted --addr %s", refund, k.addr)
		s.want(0, "What stands, in total: "+want, "task standing trip-9 --addr %s", k.addr)
	}
}

func TestAnEffectWhoseCancellationHasFailedIsNotListedAsCancelled(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	room := k.book("trip-9")
	s.want(0, "is closed", "task close trip-9 --cancel --note ill --no-wait --addr %s", k.addr)
	s.want(0, "COMPENSATED", "settle trip-9 %s --outcome cancelled --note refunded --addr %s", room, k.addr)
	s.want(0, "CANCELLED OR ENDED", "task standing trip-9 --addr %s", k.addr)
	k.ok("Ledger/Report", `{"token":%q,"outcome":"REPORT_UNDO_FAILED"}`, room)
	if said := s.want(0, room, "task standing trip-9 --addr %s", k.addr); strings.Contains(said, "CANCELLED OR ENDED") {
		t.Errorf("the room both stands and is cancelled:\n%s", said)
	}
}

func TestACorrectedAmountIsReplacedOnlyByOneWhoHasSeenIt(t *testing.T) {
	s := newShell(t)
	k := callerOf(t, clustertest.Start(t, 1), 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	attempt, room := k.spend("hotel", 300, "")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"receipt":"SC0x","finish":true}`, attempt, room) // H-1
	correct := "settle trip-9 " + room + " --addr " + k.addr + " --outcome exists --correct "
	s.want(0, "with the amount 250", "%s H-1 --amount 250 --note ann", correct)
	s.want(1, "has corrected its amount to 250 (ann)", "%s H-1 --amount 310 --note bob", correct)
	s.want(1, "has the amount 250, not 300", "%s H-1 --amount 310 --correct-amount 300 --note bob", correct)
	s.want(0, "with the amount 310", "%s H-1 --amount 310 --correct-amount 250 --note bob", correct)
	s.want(1, "has corrected its amount to 310 (bob)", "%s H-1 --amount 250 --note ann", correct)
	s.want(0, "COMMITTED", "%s H-1 --receipt H-2 --note typo", correct)
	s.want(0, "with the amount 320", "%s H-2 --amount 320 --note invoice", correct)
}
