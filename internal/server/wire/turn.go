package wire

import v1 "intentledger/api/intentledger/v1"

// namesTurn reports whether an operation rests on a stored turn, which an earlier leader would ignore.
func namesTurn(op *v1.Op) bool {
	switch r := op.GetRequest().(type) {
	case *v1.Op_Begin:
		return r.Begin.GetApproval() != "" || r.Begin.GetResumesTurn() != ""
	case *v1.Op_Claim:
		return r.Claim.GetTurn() != nil
	case *v1.Op_ClaimAll:
		return len(r.ClaimAll.GetClaims()) > 0 && r.ClaimAll.Claims[0].GetTurn() != nil
	case *v1.Op_Resolve:
		return r.Resolve.GetTurn() != nil
	}
	return false
}
