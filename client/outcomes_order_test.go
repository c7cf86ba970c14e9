package client

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAFailureKeepsItsPlaceBeforeTheCallThatTookItsSlot(t *testing.T) {
	var o outcomes
	slow, quick, found := &Effect{Intent: &Intent{Kind: "room"}}, &Effect{Intent: &Intent{Kind: "room"}}, &Effect{Intent: &Intent{Kind: "car"}}
	o.callFailed(slow)
	o.callFailed(found)
	o.performed(quick, Performed{Claim: &Claim{Token: "Q"}}, nil, nil)
	o.performed(slow, Performed{}, ErrNotPerformed, nil)
	o.performed(found, Performed{Claim: &Claim{Token: "F"}}, nil, nil)
	if all := o.all(); len(all) != 3 || all[0].End != v1.CallEnd_CALL_END_FAILED || all[1].Token != "Q" || all[2].Token != "F" {
		t.Errorf("the outcomes are %v", all)
	}
}
