package ledger

import v1 "intentledger/api/intentledger/v1"

// ruleOnTurnsAccounts keeps a turn from booking a room whose charge the card has no room for. It returns a call that
// waits for the accounts' answer, or nil.
func (x *call) ruleOnTurnsAccounts(u *turn) *turnCall {
	var asking []*claimVerdict
	for i := range u.calls {
		c := &u.calls[i]
		if c.request != nil {
			x.ruleOnStakes(u.atItsPeak(c, u.atLikelyPrice(c)), &c.verdict)
		}
		if !c.verdict.asAsked() {
			return nil
		} else if c.verdict.accounts != nil {
			asking = append(asking, &c.verdict)
		}
	}
	for _, v := range asking {
		u.setOffWhatIsFreed(v)
	}
	stopped := x.askAccounts(asking...)
	for i := range u.calls {
		if &u.calls[i].verdict == stopped && stopped.accounts.unanswered() {
			return &u.calls[i]
		}
	}
	return nil
}

// atItsPeak has the first call of a sale ask for the most that the turn's later calls bring that sale to.
func (u *turn) atItsPeak(c *turnCall, r *v1.ClaimRequest) *v1.ClaimRequest {
	for _, p := range u.sales {
		if p.calls[0] == c.verdict.stated && p.peak > r.Amount {
			r = r.CloneVT()
			r.Amount = p.peak
		}
	}
	return r
}

// setOffWhatIsFreed tells a call's limits what the earlier calls give back there. Only a limit knows whether that is in the same period.
func (u *turn) setOffWhatIsFreed(v *claimVerdict) {
	asks := v.accounts.asks
	for _, gone := range v.dry.cancelled {
		if v.base != nil && gone.at == v.base.at {
			continue
		}
		for _, freed := range gone.stakes().counts(u.leftOf(gone), gone.amount) {
			for i := range asks {
				if asks[i].Account == freed.Account && !freed.IsSlot() {
					asks[i].Freed = append(asks[i].Freed, Freed{freed.From, freed.Amount})
				}
			}
		}
	}
}

// leftOf is how much of an effect's amount a turn does not free, since it has gone already, or a call takes it over without asking.
func (u *turn) leftOf(gone *claim) int64 {
	switch next := u.plannedFor(gone); {
	case !gone.state.holds():
		return gone.amount
	case next == nil || next.verdict.follows.GetHow() == v1.Succession_SUCCESSION_SWAP:
		return 0
	case next.verdict.follows.GetHow() == v1.Succession_SUCCESSION_AMEND && u.dry.removes(gone): // A later call cancels it.
		return 0
	default:
		return u.totalLeftBy(next)
	}
}
