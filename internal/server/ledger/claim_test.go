package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestManyInheritedHoldsDoNotHideAnOwedBooking(t *testing.T) {
	var calls []string
	for n := range 40 {
		calls = append(calls, fmt.Sprintf("deposit%d for=hold amount=50 if=refuse", n))
	}
	calls = append(calls, "room amount=300 if=refuse")
	trip := playSteps(t, nil)
	trip.attempt("s", calls, 3*len(calls)-1)
	trip.do("begin s again")
	if got := verdict(trip.do("claim s/2 P payment for=charge amount=900 if=refuse")); got != "DRIFT" {
		t.Errorf("a charge of 900 for the owed room of 300 is %s", got)
	}
}

func TestADryClaimThatIsUndoneLeavesNoTrace(t *testing.T) {
	trip := playSteps(t, [][]string{{"room for=book amount=300 if=refuse"}})
	trip.do("begin compare a")
	trip.attempt("extend", []string{"room for=add key=night amount=100 if=refuse"}, noDeath)
	before := trip.Digest()
	if got := verdict(trip.do("claim compare/1 R room for=book amount=250 if=replace dry")); got != "UNDONE" || trip.Digest() != before {
		t.Errorf("it is %s, and %v are listed", got, trip.getTask().Open)
	}
}

func TestAClaimIDCannotGainAccountsOrAnExclusiveSlot(t *testing.T) {
	const line = "claim s/1 R room amount=300"
	for name, change := range map[string]func(*v1.ClaimRequest){
		"an account":        func(r *v1.ClaimRequest) { r.Accounts = []string{"card"} },
		"an exclusive slot": func(r *v1.ClaimRequest) { r.Exclusive = true },
	} {
		trip := playSteps(t, nil)
		trip.do("begin s a")
		r := trip.request(strings.Fields(line)).(*v1.ClaimRequest)
		r.Intent.Subject = "ann"
		trip.must(r.CloneVT())
		if change(r); verdict(trip.run(r)) != "CONFLICT" {
			t.Errorf("with %s it is %s", name, verdict(trip.run(r)))
		}
	}
}
