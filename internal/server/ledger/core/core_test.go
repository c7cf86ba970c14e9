package core

import (
	"go/build"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestTheCoreImportsNothingOfTheProject(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil || len(pkg.Imports) == 0 {
		t.Fatal(pkg.Imports, err)
	}
	for _, path := range pkg.Imports {
		if strings.HasPrefix(path, "intentledger/") || strings.Contains(path, ".") {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestStatesHaveTheNumbersAndNamesOfTheAPI(t *testing.T) {
	for number, name := range v1.ClaimState_name {
		if got := "CLAIM_STATE_" + State(number).String(); got != name {
			t.Errorf("state %d is %s here, and %s in the API", number, got, name)
		}
	}
}

// Otherwise what a provider says could not be recorded, or a person could not put a claim right.
func TestEveryClaimThatHoldsASlotCanBeEndedByItsProviderOrAPerson(t *testing.T) {
	for s := Claimed; s <= Amended; s++ {
		for _, by := range []Mover{Provider, Person} {
			if v := new(Move{Claim: Claim{State: s}, To: Compensated, By: by}).Check(); s.Holds() && v != nil {
				t.Error(v)
			}
		}
	}
}
