package wire

import v1 "intentledger/api/intentledger/v1"

// OpOf wraps a request of the Ledger service. Anything else gives an empty Op.
func OpOf(request any) *v1.Op {
	op := &v1.Op{}
	switch r := request.(type) {
	case *v1.BeginRequest:
		op.Request = &v1.Op_Begin{Begin: r}
	case *v1.RenewRequest:
		op.Request = &v1.Op_Renew{Renew: r}
	case *v1.DecideRequest:
		op.Request = &v1.Op_Decide{Decide: r}
	case *v1.FinishRequest:
		op.Request = &v1.Op_Finish{Finish: r}
	case *v1.ReleaseRequest:
		op.Request = &v1.Op_Release{Release: r}
	case *v1.ClaimRequest:
		op.Request = &v1.Op_Claim{Claim: r}
	case *v1.ClaimAllRequest:
		op.Request = &v1.Op_ClaimAll{ClaimAll: r}
	case *v1.ReportRequest:
		op.Request = &v1.Op_Report{Report: r}
	case *v1.GetStandingRequest:
		op.Request = &v1.Op_GetStanding{GetStanding: r}
	case *v1.MarkRequest:
		op.Request = &v1.Op_Mark{Mark: r}
	case *v1.CommitRequest:
		op.Request = &v1.Op_Commit{Commit: r}
	case *v1.FailRequest:
		op.Request = &v1.Op_Fail{Fail: r}
	case *v1.ResolveRequest:
		op.Request = &v1.Op_Resolve{Resolve: r}
	case *v1.SetTaskRequest:
		op.Request = &v1.Op_SetTask{SetTask: r}
	case *v1.GetTaskRequest:
		op.Request = &v1.Op_GetTask{GetTask: r}
	case *v1.ListEffectsRequest:
		op.Request = &v1.Op_ListEffects{ListEffects: r}
	case *v1.SetProviderRequest:
		op.Request = &v1.Op_SetProvider{SetProvider: r}
	case *v1.PollChoresRequest:
		op.Request = &v1.Op_PollChores{PollChores: r}
	case *v1.SettleRequest:
		op.Request = &v1.Op_Settle{Settle: r}
	}
	return op
}
