package ledger

import (
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/advice"
)

// A follow-up names its sale and its own amount. These rules find the sale, hand out the part that has the key already,
// and otherwise turn the request into the amendment that it comes to: a refund of 80 from 300 into a total of 220.

// A misstatement is why a claim cannot be made as it is stated.
type misstatement struct {
	reason v1.Reason
	text   string
}

func (v *claimVerdict) misstated(reason v1.Reason, inTheWay []*claim, format string, args ...any) claimRuling {
	v.others, v.misstatement = inTheWay, &misstatement{reason, fmt.Sprintf(format, args...)}
	return claimMisstated
}

func (x *call) refuseMisstated(v *claimVerdict) *v1.Result {
	result := x.refuse(v.misstatement.reason, v.others, "%s", v.misstatement.text)
	if refusal := result.GetError().GetRefusal(); refusal != nil {
		refusal.Advice = advice.Misstated(v.misstatement.text)
	}
	return result
}

func (t rulebook) ruleOnFollowUp(r *v1.ClaimRequest, v *claimVerdict) claimRuling {
	if t.gated(v) {
		return claimGated
	}
	if v.dry.overlaps(&v.slot) {
		return claimGranted // An earlier call of the turn opens or changes the sale, so this one is judged when it is made.
	}
	v.request = r.CloneVT()
	v.request.IfDiffers = v1.IfDiffers_IF_DIFFERS_REFUSE
	sale, ruling := t.saleOf(r, v)
	if (ruling == claimUnmet || sale != nil && sale.state == compensated) && t.repeatsPartOfCancelled(sale, r, v) {
		return claimExists
	}
	if sale == nil {
		return ruling
	}
	if r.Terms.Purpose != purposeAdd || r.Terms.Of == "" {
		v.slot = sale.heldSlot()
	}
	if sale.state == compensated && r.Terms.Purpose == purposeRelease && t.onlyHeld(sale) {
		v.claim, v.repeated, v.others = sale, sale, nil // Nothing is held any more, which is what was asked.
		return claimExists
	}
	if part := t.repeatedFollowUp(sale, v); part != nil {
		v.claim, v.repeated, v.others = sale, part, []*claim{sale}
		return t.ruleOnHanding(v)
	}
	if part := t.partWithKey(sale, r.Terms); part != nil && !part.failed() && sale.state == committed {
		if !sameCurrency(part.currency(), r.Terms.Currency) {
			return v.misstated(v1.Reason_REASON_DIFFERS, []*claim{part}, "the %s with the key %q was in %s, and not in %s",
				nameOf(r.Terms.Purpose), r.Terms.Key, part.currency(), r.Terms.Currency)
		}
		if !v.unpriced && !part.wasAskedFor(r) {
			return v.misstated(v1.Reason_REASON_DIFFERS, []*claim{part}, "the %s with the key %q was for %d, and not %d; give a new call a new key",
				nameOf(r.Terms.Purpose), r.Terms.Key, part.stated.asked, r.Amount)
		}
		v.claim, v.repeated, v.others = sale, part, []*claim{sale}
		return t.ruleOnHanding(v)
	}
	if t.mayMeanReplacedSale(sale, v) {
		v.others = []*claim{sale}
		return claimDrifts
	}
	if next := t.openSuccessor(sale); next != nil {
		v.others = []*claim{next}
		return claimBaseUnsettled
	}
	if sale.state == committed && sale.flags.has(flagPending) {
		v.unmet = &unmetNeed{inTheWay: sale}
		return claimUnmet
	}
	if why := t.whyNotFollowUp(sale, r.Terms, r.Amount); why != "" && sale.state == committed && !v.unpriced {
		return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{sale}, "%s", why)
	}
	if r.Amount == 0 && !r.AmountIsZero && !v.unpriced && (r.Terms.Purpose == purposeCapture || r.Terms.Purpose == purposeRefund) {
		return v.misstated(v1.Reason_REASON_CONFLICT, []*claim{sale}, "a %s needs an amount", nameOf(r.Terms.Purpose))
	}
	if v.objection = t.followedUpUnseen(sale, r, v.step); v.objection != nil {
		return claimObjected
	}
	if ruling := t.ruleOnNeedsOfHold(sale, r, v); ruling != claimGranted {
		return ruling
	}
	v.stated, v.atGrant = t.followUpOf(sale, r.Terms, r.Amount)
	v.follows = &v1.Follows{Token: sale.tokenText(), How: v1.Succession_SUCCESSION_AMEND}
	v.request.Follows, v.request.Budget = v.follows, cmp.Or(r.Budget, sale.budget)
	v.request.Amount, v.request.AmountIsZero = v.atGrant.amount, true
	return t.ruleOnSlot(v.request, v)
}

// followedUpUnseen is nil unless a sale has had a follow-up of the same purpose since the view of a resumed run. Otherwise a yes
// to "capture 300?" would take 300 more, after support had captured 150 by hand.
func (t rulebook) followedUpUnseen(sale *claim, r *v1.ClaimRequest, s *step) *objection {
	o := objection{kind: viewStale, view: t.viewOf(s, r.Seen)}
	if o.view.position >= s.began {
		return nil
	}
	for _, part := range t.partsOf(sale)[1:] {
		if part.purpose() != r.Terms.Purpose || part.failed() || part.commitSeq == 0 || len(o.claims) == MaxRefusalClaims {
			continue
		}
		known := slices.Contains(o.view.known, part.at) || o.view.knowsWorkOf(t.attemptOf(part.at), s, part.stepName == s.name)
		if !known && t.effectsAfter(part.commitSeq-1, 1)[0] > o.view.position {
			o.claims, o.shown = append(o.claims, part), append(o.shown, part.at)
		}
	}
	return o.ifAny()
}

// saleOf returns the last part of the sale that a follow-up means, or else nil and a ruling.
func (t rulebook) saleOf(r *v1.ClaimRequest, v *claimVerdict) (*claim, claimRuling) {
	if of := r.Terms.Of; of != "" {
		named := t.findClaimByText(of)
		if named == nil {
			v.unknownToken = of
			return nil, claimCancelsUnknown
		}
		if at := t.graph.amendedBy(named.at); at != 0 && named.commitSeq == 0 {
			named = t.claimAt(at)
		}
		return t.asLeftBy(v.step, named), claimGranted
	}
	holders := slices.DeleteFunc(t.holders(&v.slot), v.dry.removes)
	if i := slices.IndexFunc(holders, func(c *claim) bool { return c.state.pending() }); i >= 0 {
		v.others = holders[i : i+1]
		return nil, claimBaseUnsettled
	}
	if standing := slices.DeleteFunc(slices.Clone(holders), func(c *claim) bool { return c.state != committed }); len(standing) > 0 {
		holders = standing
	}
	switch len(holders) {
	case 0:
		if hold := t.lastEndedHold(&v.slot); hold != nil && r.Terms.Purpose == purposeRelease {
			return hold, claimGranted
		}
		v.unmet = &unmetNeed{intent: r.Intent.CloneVT()}
		return nil, claimUnmet
	case 1:
		return holders[0], claimGranted
	}
	return nil, v.misstated(v1.Reason_REASON_CONFLICT, holders, "several sales match the intent; name the one that is meant, with of")
}

// lastEndedHold returns the latest effect of a slot to change, if that is a hold which has gone with nothing captured.
func (t rulebook) lastEndedHold(s *slot) *claim {
	if t.changeLog == nil {
		return nil
	}
	for _, changes := range t.changesAround(s, 0) {
		for _, ch := range slices.Backward(changes) {
			if c := t.claimAt(ch.claim); c.overlaps(s) {
				if c.state == compensated && t.onlyHeld(c) {
					return c
				}
				break
			}
		}
	}
	return nil
}

// salesSearched bounds the search for a refund's key.
const salesSearched = 64

// partWithKey returns the latest part of a sale that has a purpose and a key, or nil. A refund is also found in
// the earlier sales, as far as this one has left their refunds out of its price.
func (t rulebook) partWithKey(sale *claim, terms *v1.Terms) *claim {
	honoured := t.refundedOf(sale)
	for n := 0; n < salesSearched; n++ {
		parts := t.partsOf(sale)
		for _, part := range slices.Backward(parts[1:]) {
			if part.hasKey(terms) && (n == 0 || t.refundedOf(part) <= honoured) {
				return part
			}
		}
		first := parts[0]
		earlier := t.graph.at(first.at).follows
		if first.stated != nil {
			earlier = cmp.Or(first.stated.refundsFrom, earlier)
		}
		if honoured = t.refundedOf(first); terms.Purpose != purposeRefund || honoured == 0 || earlier == 0 {
			break
		}
		sale = t.claimAt(earlier)
	}
	return nil
}

func (c *claim) hasKey(followUp *v1.Terms) bool {
	return c.purpose() == followUp.Purpose && c.stated.key == followUp.Key
}

// wasAskedFor reports whether a stated part has the amount and the currency of a request.
func (c *claim) wasAskedFor(r *v1.ClaimRequest) bool {
	return c.stated.asked == r.Amount && sameCurrency(c.currency(), r.Terms.GetCurrency())
}

// whyNotFollowUp is empty if a sale that stands can have a follow-up of an amount.
func (t rulebook) whyNotFollowUp(sale *claim, terms *v1.Terms, amount int64) string {
	totals, purpose := sale.totals(), terms.Purpose
	switch {
	case !sameCurrency(sale.currency(), terms.Currency):
		return fmt.Sprintf("the sale is in %s, and not in %s", sale.currency(), terms.Currency)
	case sale.flags.has(flagAmountUnknown):
		return "the sale's amount is unknown, until a person settles it as EXISTS with one"
	case (purpose == purposeCapture || purpose == purposeRelease) && t.firstPart(sale).purpose() != purposeHold:
		return "the sale is no hold, so there is nothing to " + nameOf(purpose)
	case purpose == purposeCapture && t.netCapture(sale, terms, amount) > totals.held:
		return fmt.Sprintf("%d is more than is held, which is %d", amount, totals.held)
	case purpose == purposeAdd && t.onlyHeld(sale):
		return "nothing of the hold has been captured; to hold another amount, replace it"
	case purpose == purposeRefund && amount > totals.paid, purpose == purposeAdd && amount < -totals.paid:
		return fmt.Sprintf("%d is more than has been paid, which is %d", uint64(max(amount, -amount)), totals.paid)
	}
	return ""
}

// netCapture takes the refunds of earlier sales off a hold's captures, until all are taken. With 80 refunded, captures of 50 and 400 become 0 and 370.
func (t rulebook) netCapture(hold *claim, terms *v1.Terms, amount int64) int64 {
	left := t.refundedOf(t.firstPart(hold))
	if terms.Net || left == 0 {
		return amount
	}
	for _, part := range t.partsOf(hold) {
		switch {
		case part.purpose() != purposeCapture || part.failed():
		case part.stated.net:
			return amount
		default:
			var granted fact
			t.readKind(part.at, factGranted, &granted)
			left = plus(left, granted.status.details().own-part.stated.asked)
		}
	}
	return plus(amount, -left)
}

// followUpOf returns the terms and the first status of a sale's next part.
func (t rulebook) followUpOf(sale *claim, terms *v1.Terms, amount int64) (*stated, status) {
	call := &stated{purpose: terms.Purpose, releasesRest: terms.ReleasesRest, net: terms.Net, asked: amount, key: terms.Key}
	call.currency = cmp.Or(sale.currency(), terms.Currency)
	switch terms.Purpose {
	case purposeCapture:
		amount = t.netCapture(sale, terms, amount)
	case purposeRelease:
		amount = sale.totals().held
	}
	return call, statusOf(call, sale.totals(), amount)
}

// statusOf is that of a stated call at its grant.
func statusOf(call *stated, before saleTotals, amount int64) (s status) {
	s.editDetails(func(d *details) { d.own = amount })
	s.setTotals(before.after(call, amount))
	return s
}

// endIfReleased frees the slot of a hold that has just been released with nothing captured. That counts as its step's cancellation.
func (x *call) endIfReleased(c *claim) {
	if c.state != committed || c.purpose() != purposeRelease || c.failed() || !x.onlyHeld(c) {
		return
	}
	for _, to := range [...]state{cancelling, compensated} {
		f := x.move(c, to, causeNoted)
		if f.status.cancelledBy = x.attemptOf(c.at); to == compensated {
			f.cause = causeReleasedHold
		} else {
			f.status.want = x.wantOnCancel(c, &v1.ResolveRequest{})
		}
		x.record(&f, nil, c)
	}
}

// repeatRelease follows the handing out of a hold that has gone. If its step released it, the retry too does without it.
func (x *call) repeatRelease(s *step, hold *claim) {
	if hold = x.claimAt(hold.at); hold.state == compensated && x.onlyHeld(hold) && x.cancellerOf(hold) == s.name {
		x.askToDoWithout(s, hold, &v1.ResolveRequest{})
	}
}

// changesPlan is false for a follow-up that only moves a payment's money along, which any step may do, whatever later ones have done.
func (t rulebook) changesPlan(r *v1.ClaimRequest, v *claimVerdict) bool {
	purpose := r.Terms.GetPurpose()
	endsHold := purpose == purposeRelease && t.onlyHeld(v.base)
	return !isFollowUp(purpose) || purpose == purposeAdd || endsHold || !t.isPayment(v.base)
}
