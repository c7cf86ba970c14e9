package ledger

import (
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/ledger/taskstore"
)

// An imported follow-up is recorded like a reported one, so that a statement's line and a webhook count once.
// But it keeps the terms that only its step knew: its token, its span, its needs and its accounts.

func (x *call) importPart(r *v1.ImportRequest) *v1.Result {
	named := x.findClaimByText(r.Terms.Of)
	if named == nil {
		return x.unknownToken(r.Terms.Of)
	}
	if _, ok := taskstore.ParseToken(r.Token); r.Token != "" && !ok {
		return x.refuseBadToken()
	}
	if named.provider != r.Provider {
		return x.refuse(v1.Reason_REASON_CONFLICT, []*claim{named}, "%v, and is no sale of the provider %s; check the token in of", named, r.Provider)
	}
	report := &v1.ReportRequest{Outcome: v1.Report_REPORT_CONFIRMED, Receipt: r.Receipt, Terms: r.Terms}
	if !r.AmountUnknown && r.Terms.Purpose != purposeRelease {
		report.Amount = &r.Amount
	}
	answer := x.reportOn(named, report, r)
	if reported := answer.GetReport(); reported != nil {
		return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{Claim: reported.Claim}}}
	}
	return answer
}

// partTerms are those of a part that no step has claimed.
type partTerms struct {
	token  token
	slot   slot
	stakes stakes
	needs  importedNeeds
	told   *v1.ImportRequest // Nil unless it is imported.
}

// termsLike gives a part the slot of an earlier one, and its sale's needs.
func (x *call) termsLike(sale, like *claim, asked *v1.Terms) partTerms {
	return partTerms{token: x.tokenOfReported(sale, asked.Purpose, asked.Key), slot: like.heldSlot(), stakes: x.stakesOfReported(sale, like)}
}

func (t rulebook) tokenOfReported(sale *claim, purpose v1.Purpose, key string) token {
	return t.hashClaim(&v1.Attempt{Step: sale.tokenText()}, requests.PurposeName(purpose)+"/"+key).Routed(t.key.Name)
}

// hasMadeUpToken reports whether a part was recorded without the token that its call carried.
func (t rulebook) hasMadeUpToken(part *claim) bool {
	return part.madeOutside() && (!t.isSinceRestore(part) || part.token == t.tokenOfReported(t.baseOf(part), part.purpose(), part.stated.key))
}

// termsOfPart takes nil for r if the part is only reported. Its terms are nil if it is refused.
func (x *call) termsOfPart(sale *claim, asked *v1.Terms, r *v1.ImportRequest) (*partTerms, *v1.Result) {
	p := x.termsLike(sale, sale, asked)
	if r == nil {
		return &p, nil
	}
	if known := x.findClaimByText(r.Token); known != nil {
		return nil, x.refuseKnownToken(known)
	}
	if given, ok := taskstore.ParseToken(r.Token); ok {
		p.token = given
	}
	var why string
	if p.slot, why = slotOfPart(sale, r); why != "" {
		return nil, x.refuse(v1.Reason_REASON_CONFLICT, []*claim{sale}, "%v, and the add cannot be recorded: %s", sale, why)
	}
	if p.slot != sale.heldSlot() {
		if others := slices.DeleteFunc(x.holders(&p.slot), func(c *claim) bool { return c.at == sale.at }); len(others) > 0 {
			return nil, x.refuse(v1.Reason_REASON_CONFLICT, others, "the slot overlaps one that is held: %v", others[0])
		}
	}
	var unmet *unmetNeed
	if p.needs, unmet = x.needsOfImport(r, nil); unmet != nil {
		return nil, x.refuseUnmet(unmet)
	}
	limits := slices.Concat(sale.stakes().limits(), r.Accounts)
	slices.Sort(limits)
	exclusive := sale.stakes().exclusive() || r.Exclusive && p.slot.subject != ""
	s := staking{limits: slices.Compact(limits), exclusive: exclusive, slot: p.slot, unixMs: cmp.Or(r.MadeAtMs, x.unixMs), amended: sale}
	p.stakes, p.told = s.stakes(), r
	return &p, nil
}

// slotOfPart is what a sale holds after an imported follow-up. Only an addition can change that.
func slotOfPart(sale *claim, r *v1.ImportRequest) (s slot, whyNot string) {
	held, given := sale.heldSlot(), slotOf(r.Intent)
	given.subject = cmp.Or(given.subject, held.subject)
	switch {
	case r.Terms.Purpose != purposeAdd:
		return held, ""
	case given.kind != held.kind:
		return held, "it must have its sale's kind"
	case sale.spanned && r.Intent.Span == nil && keyToStore(r.Terms) != r.Terms.Key:
		return held, "its step may have changed the span; give from and to, as they are after the call"
	case sale.spanned && r.Intent.Span == nil:
		return held, ""
	case !given.includes(&held) && !r.Terms.ReleasesRest:
		return held, "its intent leaves out some of what the sale is for; give the whole new span, or releases-rest if the call gave the rest up"
	}
	return given, ""
}

// whyNotReleased is empty unless an import, which may be nil, releases another amount than is held.
func whyNotReleased(b *balance, r *v1.ImportRequest) string {
	if r.GetTerms().GetPurpose() != purposeRelease || r.Amount == 0 || r.Amount == b.held {
		return ""
	}
	return fmt.Sprintf("it is for %d, and a release gives up all that is held, which is %d", r.Amount, b.held)
}

// cameBeforeCancellation reports whether an import, which may be nil, goes past its sale's cancellation. The hotel's statement
// begins that of a charge with on_loss, before the bank's has told of the charge's refunds. No cancellation goes out during a hold.
// A line that gives everything back and names no step's key may be that very cancellation.
func (t rulebook) cameBeforeCancellation(sale *claim, r *v1.ImportRequest) bool {
	if r == nil || !t.env.Held || sale.state != cancelling || t.successorOf(sale) != nil {
		return false
	}
	mayBeIt := keyToStore(r.Terms) == r.Terms.Key && -moveOf(r.Terms.Purpose, r.Amount) == sale.totals().paid
	return sale.ends.has(endBaseLost) && sale.flags.has(flagCancelOnLoss) && !mayBeIt
}

// putOffCancellation lets a sale take one more part. That inherits the lost need, and so is cancelled in its turn.
func (x *call) putOffCancellation(sale *claim) {
	f := x.move(sale, committed, causeReport)
	if sale.commitSeq == 0 { // The part shows that a step had committed it.
		f = x.commitment(nil, sale, sale.amount, causeReport)
	}
	f.status.cancelledBy = 0
	x.record(&f, nil, sale)
}
