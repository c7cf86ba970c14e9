package ledger

import (
	v1 "intentledger/api/intentledger/v1"
)

// standingPerPage is how many entries of the list of effects one page looks at.
const standingPerPage = 500

// getStanding lists the effects in force, as they are now, in the order of their commits.
func (t *Task) getStanding(r *v1.GetStandingRequest) *v1.Result {
	page := &v1.GetStandingResponse{Version: t.End(), Totals: map[string]int64{}}
	totals := map[string]sum{}
	seq, room, needs := r.AfterSeq, MaxPageBytes, 0
	for _, at := range t.effectsAfter(seq, standingPerPage) {
		if needs >= MaxNeeds || t.history.hasRead(t.env.tuning().PageReads) {
			break
		}
		c := t.findClaim(t.claimAsOf(at).token)
		if c.commitSeq == seq+1 && c.state.holds() {
			effect := &v1.StandingEffect{Claim: t.show(c)}
			for _, base := range t.standingNeeds(c) {
				effect.Needs = append(effect.Needs, base.tokenText())
			}
			needs += len(t.graph.at(c.at).needs)
			room -= effect.SizeVT()
			if room < 0 && len(page.Effects) > 0 {
				break
			}
			page.Effects = append(page.Effects, effect)
			kind := c.heldSlot().kind
			total := totals[kind]
			total.add(sumOf(c.amount))
			totals[kind], page.Totals[kind] = total, total.shown()
		}
		seq++
	}
	if seq < t.lastEffect {
		page.NextSeq = seq
	}
	page.Uncommitted = uint64(t.active.uncommitted)
	return &v1.Result{Response: &v1.Result_GetStanding{GetStanding: page}}
}
