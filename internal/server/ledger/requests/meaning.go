package requests

import (
	"cmp"
	"math"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/core"
)

// IsFollowUp reports whether a purpose belongs to an earlier sale.
func IsFollowUp(purpose v1.Purpose) bool { return purpose >= v1.Purpose_PURPOSE_CAPTURE }

// FollowsUp reports whether a request states a capture, a release, an addition or a refund.
func FollowsUp(r *v1.ClaimRequest) bool { return IsFollowUp(r.GetTerms().GetPurpose()) }

// Amends reports whether a claim changes an effect in place.
func Amends(r *v1.ClaimRequest) bool { return r.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND }

// Cancels reports whether a Resolve undoes its effect.
func Cancels(r *v1.ResolveRequest) bool { return r.Resolution == v1.Resolution_RESOLUTION_CANCEL }

// PurposeName is like "refund".
func PurposeName(purpose v1.Purpose) string {
	return strings.ToLower(strings.TrimPrefix(purpose.String(), "PURPOSE_"))
}

// SameCurrency is true if either is not named.
func SameCurrency(a, b string) bool { return a == b || a == "" || b == "" }

// Overlap reports whether effects with these intents would double each other.
func Overlap(a, b *v1.Intent) bool { return coreSlot(a).Overlaps(coreSlot(b)) }

func coreSlot(in *v1.Intent) core.Slot {
	if in.Span == nil {
		return core.Slot{Kind: in.Kind, Subject: in.Subject, From: math.MinInt64, To: math.MaxInt64}
	}
	return core.Slot{Kind: in.Kind, Subject: in.Subject, From: in.Span.From, To: in.Span.To}
}

// AsksForVerdict reports whether an import has all that a claim for its call would have had.
func AsksForVerdict(r *v1.ImportRequest) bool {
	return r.Observed && r.Token != "" && r.ClaimedAmount != nil && r.Follows == nil
}

// ClaimFor returns what a protected worker would have asked.
func ClaimFor(r *v1.ImportRequest) *v1.ClaimRequest {
	return &v1.ClaimRequest{
		Intent: r.Intent, Provider: r.Provider, Request: r.Request, Budget: r.Budget, Amount: r.GetClaimedAmount(), AmountIsZero: r.AmountIsZero,
		Needs: r.Needs, Tool: r.Tool, ToolVariant: r.ToolVariant, OtherVariants: r.OtherVariants, Decimals: r.Decimals, Terms: r.Terms,
		Accounts: r.Accounts, Exclusive: r.Exclusive,
	}
}

// AmountSent has no sign, like that of a Commit.
func AmountSent(r *v1.ImportRequest) int64 {
	sent := r.Amount
	if r.AmountUnknown {
		sent = *cmp.Or(r.SentAmount, r.ClaimedAmount)
	}
	return max(sent, -sent)
}
