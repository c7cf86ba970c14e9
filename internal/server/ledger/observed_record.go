package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// An observed call has been made, so no rule can refuse it. It is stored as a claim, unless an effect that stands keeps a protected
// retry from making it again. If it can be neither stored nor left out, it stops its slot or its sale until a person has looked.

// endedUnclearly is false unless the import says what was sent, since a claim in doubt needs its amount.
func endedUnclearly(r *v1.ImportRequest) bool {
	return r.AmountUnknown && len(r.Receipt) == 0 && r.SentAmount != nil
}

func (x *call) importObserved(r *v1.ImportRequest, k token) *v1.Result {
	asked := requests.ClaimFor(r)
	v := x.judgeObserved(asked)
	if x.scope != nil && x.scope.MustUseBudget && v.addsWithoutBudget() {
		v.ruling = claimBaseUnfit
	}
	inTheWay := slices.Clone(v.others)
	if v.base != nil && !hasClaim(inTheWay, v.base) {
		inTheWay = append(inTheWay, v.base)
	}
	stakes, waits := x.stakesOfObserved(asked, &v)
	if waits {
		return x.refuseAtAccount(&claimVerdict{accounts: &accountVerdict{}})
	}
	if x.settleEarlierTries(r, inTheWay) {
		v = x.judgeObserved(asked)
	}
	stands := func(c *claim) bool {
		return c.state == committed || c.state == found || c.state == duplicate || isObservedDoubt(c)
	}
	meantAsChange := r.IfDiffers >= v1.IfDiffers_IF_DIFFERS_REPLACE && v.ruling != claimExists
	switch {
	case v.ruling == claimGranted, v.ruling == claimMisstated:
		return x.imported(x.recordObserved(r, k, &v, stakes, false))
	case v.ruling == claimUnmet:
		return &v1.Result{Response: &v1.Result_Resolve{Resolve: &v1.ResolveResponse{}}}
	case v.base != nil:
		if v.ruling != claimExists && !slices.ContainsFunc(v.others, func(c *claim) bool { return x.isEarlierTry(c, r) }) {
			x.disputeSale(x.heir(x.firstPart(v.base)))
		}
		return x.imported(x.claimAt(v.base.at))
	case meantAsChange || !slices.ContainsFunc(v.others, stands):
		return x.imported(x.recordObserved(r, k, &v, stakes, true))
	}
	return x.imported(v.others[0])
}

func isObservedDoubt(c *claim) bool {
	return c.state == inDoubt && c.imported() && !c.flags.has(flagPending)
}

// isEarlierTry reports whether a claim in an observed call's way is an observed call too, which ended unclearly, and was meant to do the same.
func (t rulebook) isEarlierTry(c *claim, r *v1.ImportRequest) bool {
	if requests.IsFollowUp(r.Terms.GetPurpose()) {
		return isObservedDoubt(c) && c.hasKey(r.Terms)
	}
	return isObservedDoubt(c) && t.graph.amendedBy(c.at) == 0
}

// settleEarlierTries does for an observer what an attempt does with the claims that it inherits. It reports whether any has changed.
func (x *call) settleEarlierTries(r *v1.ImportRequest, inTheWay []*claim) bool {
	before := x.history.End()
	for _, c := range inTheWay {
		switch c = x.claimAt(c.at); {
		case c.state == found && c.imported():
			x.resolveByHand(c, &v1.Finding{Outcome: v1.Outcome_OUTCOME_KEPT, Manual: true, Note: "an observed call went on from it"})
		case !x.isEarlierTry(c, r):
		case endedUnclearly(r): // It now stands for two calls, and no check has the second's token.
			x.setFlags(c, c.flags|flagUnread)
		default:
			// The provider may have taken both for one call, by a key of the worker's. So this is never cancelled as a stray, but listed.
			f := x.move(c, void, causeFail)
			f.status.flags = f.status.flags&^flagUnread | flagEnded
			x.record(&f, nil, c)
			x.contradict(c, c.flags)
			x.followMoves()
		}
	}
	return x.history.End() != before
}

// disputeSale is for a sale that has had a follow-up which is not on record.
func (x *call) disputeSale(sale *claim) {
	if sale.state.holds() {
		x.setFlags(sale, sale.flags|flagDisputed)
	} else {
		x.setFlags(sale, sale.flags|flagUnproven|flagRefundUnclear)
	}
	x.followMoves()
}

// recordObserved stores the call as a DUPLICATE if it is beside another holder of its slot.
func (x *call) recordObserved(r *v1.ImportRequest, k token, v *claimVerdict, stakes stakes, beside bool) *claim {
	granted := fact{status: v.atGrant, terms: terms{token: k, slot: v.slot, provider: r.Provider, budget: x.budgetOfObserved(r, v)}}
	granted.terms.stated = withStakes(v.stated, stakes, r.GetClaimedAmount())
	needs, _ := x.needsOfImport(r, nil)
	s := x.stepOfObserved(r)
	c, inherited := x.grantImport(r, s, &granted, v.follows, needs)
	if s.name == limits.DefaultImportStep && v.base == nil {
		x.note(0, c.at, &wire.Note{Unowned: true})
	}
	sent := requests.AmountSent(r)
	doubts := x.doubtsOfAmount(r, c, v, sent)
	var f fact
	switch exists := causeFinding + cause(v1.Outcome_OUTCOME_EXISTS); {
	case beside:
		f = x.move(c, duplicate, exists)
	case endedUnclearly(r):
		f = x.moveBy(s, c, inDoubt, causeFail)
		if f.status.flags |= flagFuture; !r.TokenRead { // Its idempotency key may not have been its token, so no check may repeat it.
			f.status.flags |= flagUnread
		}
	default:
		f = x.commitment(s, c, x.totalAt(c, sent), exists)
		f.attempt = 0
	}
	inherited.giveTo(&f.status)
	x.learn(&f, c, r.Receipt, &sent)
	f.status.flags, f.status.origin = f.status.flags|doubts|flagsOfImport(r)&flagPending, importedWhole
	x.giveImportedTerms(&f, c, r, needs)
	f.manual = f.status.state != inDoubt
	x.record(&f, nil, c)
	x.followMoves()
	x.end(s, causeImported, nil)
	return x.claimAt(c.at)
}

// doubtsOfAmount lists a call that was sent without the amount that the ledger works out, as in an outage.
func (t rulebook) doubtsOfAmount(r *v1.ImportRequest, c *claim, v *claimVerdict, sent int64) flags {
	switch due := c.details().own; {
	case c.purpose() == purposeRelease && sent != due:
		return flagUnproven
	case v.ruling == claimMisstated, c.purpose() != unstated && due < c.stated.asked && sent != due:
		return flagRefundUnclear
	case !endedUnclearly(r):
		return flagsOfImport(r) & flagAmountUnknown
	case sent == 0 && v.base == nil:
		return t.flagsAskedBy(requests.ClaimFor(r), v.needs)
	}
	return 0
}

// budgetOfObserved is empty if the budget that the call names cannot count its currency.
func (t rulebook) budgetOfObserved(r *v1.ImportRequest, v *claimVerdict) string {
	if v.base != nil {
		return v.base.budget
	}
	if b := t.budgets.Find(r.Budget); b != nil && !requests.SameCurrency(b.Currency, r.Terms.GetCurrency()) {
		return ""
	}
	return r.Budget
}

// stepOfObserved is the call's own, unless an import may not enter that.
func (x *call) stepOfObserved(r *v1.ImportRequest) *step {
	for _, name := range []string{r.Step, limits.DefaultImportStep} {
		if s := x.findStep(name); s == nil {
			return x.newStep(name)
		} else if !s.live() && !s.done() && (name == limits.DefaultImportStep || x.mayEnter(s)) {
			return s
		}
	}
	return x.newStep(limits.DefaultImportStep + "-" + r.Token)
}

// verdictOnObserved says what protection would have done with a call, as far as its task can tell.
// own is the call's record if an earlier copy of its import has landed, and otherwise nil.
func (t rulebook) verdictOnObserved(r *v1.ImportRequest, own *claim) string {
	if s := t.findStep(r.Step); s != nil && s.done() && (own == nil || own.stepName != s.name) {
		return "finished"
	}
	if own != nil && own.state != duplicate {
		return t.verdictOnBudget(r.Budget, r.GetClaimedAmount(), own.amount)
	}
	asked := requests.ClaimFor(r)
	v := t.judgeObserved(asked)
	if asked.Amount = r.Amount; v.ruling == claimDiffers && v.base == nil { // An earlier call may be on record with only what it was charged.
		v = t.judgeObserved(asked)
	}
	switch budget := t.budgetOfObserved(r, &v); {
	case own != nil:
	case v.ruling == claimExists, v.ruling == claimBaseUnsettled && len(v.others) > 0 && v.others[0].hasKey(r.Terms):
		return "repeat"
	case v.ruling == claimDiffers:
		return "differs"
	case v.ruling == claimUnmet:
		return "unjudged"
	case v.ruling != claimGranted:
	case v.base == nil && budget == r.Budget:
		return t.verdictOnBudget(budget, v.atGrant.amount, 0)
	case v.base != nil && v.atGrant.amount > v.base.amount:
		return t.verdictOnBudget(budget, v.atGrant.amount, v.base.amount)
	case v.base != nil:
		return "granted"
	}
	return "conflict"
}

// verdictOnBudget leaves out what the call, or its sale, has already spent.
func (t rulebook) verdictOnBudget(budget string, amount, spent int64) string {
	switch b := t.budgets.Find(budget); {
	case budget == "":
	case b == nil:
		return "unknown_budget"
	case !b.Allows(amount, budgets.SumOf(-spent)):
		return "over_budget"
	}
	return "granted"
}
