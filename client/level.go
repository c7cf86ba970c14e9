package client

import (
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// ridingLevel is the first cluster level at which a Finish takes decisions.
const ridingLevel = 5

// A node of this release refuses what its cluster's level does not allow yet. A node of 0.6.0 would ignore such a field,
// and so take a refund for a repeat of its charge. Its answer to a Begin has no level, so the SDK refuses in its place.
var errOldCluster = errorf(connect.CodeInvalidArgument,
	"a step's input, and a call's purpose or currency, need cluster level 5, and a node of 0.6.0 has answered: finish the upgrade first")

func statesTerms(op *v1.Op) bool {
	hasTerms := func(r *v1.ClaimRequest) bool { return r.GetTerms() != nil }
	return hasTerms(op.GetClaim()) || slices.ContainsFunc(op.GetClaimAll().GetClaims(), hasTerms)
}
