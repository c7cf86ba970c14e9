package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// standingPerPage is how many entries of the list of effects one page looks at.
const standingPerPage = 500

// getStanding lists the effects in force, as they are now, in the order of their commits.
func (t presenter) getStanding(r *v1.GetStandingRequest) *v1.Result {
	page := &v1.GetStandingResponse{Version: cmp.Or(uint64(t.quietFrom), t.End())}
	if r.Preview != nil {
		page.Preview = rulebook{t}.preview(r.Preview)
		return &v1.Result{Response: &v1.Result_GetStanding{GetStanding: page}}
	}
	seq, room, needs := r.AfterSeq, limits.MaxPageBytes, 0
	var wanted []*slot
	if r.Overlapping != nil {
		for _, spelled := range spellings(slotOf(r.Overlapping)) {
			wanted = append(wanted, &spelled)
		}
	}
	for _, at := range t.effectsAfter(seq, standingPerPage) {
		if needs >= limits.MaxNeeds || t.env.chunks.HasRead(t.env.tuning().PageReads) {
			break
		}
		c := t.findClaim(t.claimAsOf(at).token)
		if c.commitSeq == seq+1 && c.state.holds() && (wanted == nil || slices.ContainsFunc(wanted, c.overlaps)) {
			effect := &v1.StandingEffect{Claim: t.show(c)}
			effect.Claim.Version = t.versionOf(c)
			for _, base := range t.standingNeeds(c) {
				effect.Needs = append(effect.Needs, base.tokenText())
			}
			needs += len(t.graph.at(c.at).needs)
			room -= effect.SizeVT()
			if room < 0 && len(page.Effects) > 0 {
				break
			}
			page.Effects = append(page.Effects, effect)
			page.TotalsByBudget = AddTotal(page.TotalsByBudget, t.showTotal(c))
		}
		seq++
	}
	if seq < t.lastEffect {
		page.NextSeq = seq
	}
	if r.AfterSeq == 0 && page.NextSeq == 0 { // A kind may be left out of one page's, so those of several cannot be added.
		page.Totals = TotalsByKind(page.TotalsByBudget)
	}
	page.Uncommitted, page.UncommittedTotals = uint64(t.active.uncommitted), t.active.money.show()
	return &v1.Result{Response: &v1.Result_GetStanding{GetStanding: page}}
}

// onlyNotesTime reports whether a fact logs what the clocks show of a claim in doubt, which changes no page of what stands.
func (f *fact) onlyNotesTime() bool {
	return f.kind == factMoved && f.cause == causeNoted && f.status.state == inDoubt
}

// AddTotal adds to the entry of a kind, budget and currency, in a list that it keeps in order. Two budgets may
// be in two currencies, so their amounts are never added.
func AddTotal(totals []*v1.Total, more *v1.Total) []*v1.Total {
	i, there := slices.BinarySearchFunc(totals, more, func(a, b *v1.Total) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Budget, b.Budget), cmp.Compare(a.Currency, b.Currency))
	})
	if !there {
		return slices.Insert(totals, i, more)
	}
	if totals[i].Amount < 0 || more.Amount < 0 { // What an amendment gave back. A Sum cannot show less than 0.
		totals[i].Amount += more.Amount
	} else {
		totals[i].Amount = plus(totals[i].Amount, more.Amount)
	}
	totals[i].Held, totals[i].Refunded = plus(totals[i].Held, more.Held), plus(totals[i].Refunded, more.Refunded)
	totals[i].Unknown += more.Unknown
	return totals
}

// TotalsByKind leaves out a kind that has two budgets or currencies, or an unknown amount.
func TotalsByKind(totals []*v1.Total) map[string]int64 {
	byKind := map[string]int64{}
	for i, total := range totals {
		if total.Unknown > 0 || i > 0 && totals[i-1].Kind == total.Kind {
			delete(byKind, total.Kind)
		} else {
			byKind[total.Kind] = total.Amount
		}
	}
	return byKind
}
