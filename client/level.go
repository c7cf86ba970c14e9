package client

import (
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// fullLevel is the first cluster level at which every node knows all that this SDK can send.
const fullLevel = 5

// strictLevel is the first at which a question can hold a claim that no tool call makes.
const strictLevel = 6

// A node of this release refuses what its cluster's level does not allow yet. A node of 0.6.0 would ignore such a field,
// and so take a refund for a repeat of its charge. So below fullLevel, the SDK refuses in its place.
var errOldCluster = errorf(connect.CodeInvalidArgument,
	"a step's input, and a call's purpose, currency or accounts, need cluster level 5: finish the upgrade first")

func statesTerms(op *v1.Op) bool {
	hasTerms := func(r *v1.ClaimRequest) bool {
		return r.GetTerms() != nil || len(r.GetAccounts()) > 0 || r.GetExclusive()
	}
	return hasTerms(op.GetClaim()) || slices.ContainsFunc(op.GetClaimAll().GetClaims(), hasTerms)
}
