package api

import (
	"strings"
	"testing"
)

const inEuros = `"terms":{"purpose":"PURPOSE_BOOK","currency":"eur"}`

// claimRoom asks for a room of 300 at the hotel whose name is the request.
func (a *agency) claimRoom(attempt, hotelInBase64 string) answer {
	return a.root.call("Ledger/Claim", `{"attempt":%s,"claim_id":%[2]q,"provider":"hotels","intent":{"kind":"lodging"},"amount":300,`+
		inEuros+`,"request":%[2]q,"if_differs":"IF_DIFFERS_REFUSE"}`, attempt, hotelInBase64)
}

const ritz, savoy = "Uml0eg==", "U2F2b3k="

func TestSpendingCountsAFoundSaleAndMarksPendingMoney(t *testing.T) {
	a := newAgency(t)
	lost := a.root.begin("found", "room", "a1")
	token := a.claimRoom(lost, ritz).get("claim.token")
	a.root.ok("Ledger/Release", `{"attempt":%s}`, lost)
	a.root.ok("Ledger/Settle", `{"findings":[{"task":"found","token":%q,"outcome":"OUTCOME_EXISTS","manual":true,"note":"seen"}]}`, token)
	slow := a.root.begin("pending", "room", "a1")
	a.root.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"pending":true,"amount":320}`, slow, a.claimRoom(slow, ritz).get("claim.token"))

	a.want(0, "hotels,eur,620,", "spending --from 1h --csv")
	if said := a.want(0, "Z,0,0,320\n", "spending --from 1h --csv"); strings.Contains(said, "Warning") {
		t.Error(said)
	}
}

func TestOnlyAPersonSettlesACallThatHasNoCheck(t *testing.T) {
	a := newAgency(t)
	attempt := a.root.begin("trip", "room", "a1")
	token := a.claimRoom(attempt, ritz).get("claim.token")
	a.root.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	chore := a.root.ok("Ledger/PollChores", `{"provider":"hotels","wait_ms":20000}`).get("chores.0.id")
	a.root.ok("Ledger/Settle", `{"findings":[{"task":"trip","token":%q,"chore_id":%q,"outcome":"OUTCOME_UNKNOWN","no_check":true}]}`, token, chore)
	if said := a.want(0, "Only a person can settle this", "claims"); strings.Contains(said, "repeated") || strings.Contains(said, "look the token up") {
		t.Error(said)
	}
}

func TestARefusedRetryIsInTheHistory(t *testing.T) {
	a := newAgency(t)
	first := a.root.begin("trip", "room", "a1")
	token := a.claimRoom(first, ritz).get("claim.token")
	a.root.ok("Ledger/Commit", `{"attempt":%s,"token":%q}`, first, token)
	a.root.ok("Ledger/Release", `{"attempt":%s}`, first)
	retry := a.root.begin("trip", "room", "a2")
	a.claimRoom(retry, savoy).fails("failed_precondition", "DIFFERS")
	a.root.ok("Ledger/Release", `{"attempt":%s}`, retry)

	a.want(0, "no retry has finished it", "claims")
	a.want(0, "was refused as DIFFERS, since it asked for something other than the lodging at hotels ("+token, "task history trip")
}
