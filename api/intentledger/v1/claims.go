package ledgerv1

import "iter"

// Claims yields the claims that an operation asks for, alone or within it. The operation may be nil.
func (x *Op) Claims() iter.Seq[*ClaimRequest] {
	return func(yield func(*ClaimRequest) bool) { x.eachClaim(yield) }
}

func (x *Op) eachClaim(yield func(*ClaimRequest) bool) {
	var one *ClaimRequest
	var calls []*TurnCall
	switch r := x.GetRequest().(type) {
	case *Op_Claim:
		one = r.Claim
	case *Op_Begin:
		one = r.Begin.GetClaim()
	case *Op_CheckTurn:
		calls = r.CheckTurn.GetCalls()
	case *Op_OpenTurn:
		calls = r.OpenTurn.GetCalls()
	case *Op_PauseTurn:
		calls = r.PauseTurn.GetCalls()
	case *Op_ClaimAll:
		for _, member := range r.ClaimAll.GetClaims() {
			if member != nil && !yield(member) {
				return
			}
		}
	}
	if one != nil {
		yield(one)
	}
	for _, call := range calls {
		if call.GetClaim() != nil && !yield(call.Claim) {
			return
		}
	}
}
