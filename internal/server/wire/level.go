package wire

import (
	"math"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
)

// UnknownLevel is that of a command from a later release, whose kind this one cannot decode.
const UnknownLevel = math.MaxUint32

// SpreadLevel is the first at which partitions log the settings of providers.
const SpreadLevel = 2

// RulesLevel is the first at which leaders judge views, if_differs and what a step requires.
const RulesLevel = 2

// MoneyLevel is the first at which tasks keep stated money, lineages and turns.
const MoneyLevel = 5

// Level is the part of ledger.LevelFor that the table of operations cannot say. A release adds a
// case here for a new field that an earlier leader must not ignore, or for a command of the nodes' own.
func (x *Command) Level() uint32 {
	switch {
	case x.Kind == nil, x.GetOp() != nil && x.GetOp().Request == nil, x.GetReview() != nil && x.GetReview().Kind == nil:
		return UnknownLevel
	case x.GetLogProvider() != nil, x.GetProviderSpread() != nil:
		return SpreadLevel
	case restsOnRules(x.GetOp()), ImportRestsOnRules(x.GetReview().GetImport()), x.GetReview().GetWaiting().GetState() != v1.ClaimState_CLAIM_STATE_UNSPECIFIED:
		return RulesLevel
	}
	return release.FirstLevel
}

// restsOnRules reports whether an operation has a field that only the rules of RulesLevel heed.
func restsOnRules(op *v1.Op) bool {
	switch r := op.GetRequest().(type) {
	case *v1.Op_Claim:
		return claimRestsOnRules(r.Claim)
	case *v1.Op_ClaimAll:
		return slices.ContainsFunc(r.ClaimAll.GetClaims(), claimRestsOnRules)
	case *v1.Op_Finish:
		return r.Finish.GetSeen() != "" || len(r.Finish.GetRequires())+len(r.Finish.GetCalls()) > 0
	case *v1.Op_Commit:
		return r.Commit.GetSeen() != "" || len(r.Commit.GetRequires()) > 0
	case *v1.Op_Resolve:
		return r.Resolve.GetSeen() != ""
	case *v1.Op_Mark:
		return r.Mark != nil && r.Mark.Amount != nil
	case *v1.Op_GetStanding:
		return r.GetStanding.GetOverlapping() != nil
	}
	return false
}

// ImportRestsOnRules reports whether an import has terms that a node of level 1 would drop.
func ImportRestsOnRules(r *v1.ImportRequest) bool {
	unknown := r.GetAmountUnknown() || r.GetRequestUnknown()
	return unknown || len(r.GetNeeds()) > 0 || r.GetCancelOnLoss() || r.GetFollows() != nil || r.GetObserved() || r.GetPending()
}

func claimRestsOnRules(r *v1.ClaimRequest) bool {
	return r.GetIfDiffers() != v1.IfDiffers_IF_DIFFERS_UNSPECIFIED || r.GetSeen() != "" || len(r.GetPricedOn()) > 0 || r.GetDry().GetNeedsOnly()
}
