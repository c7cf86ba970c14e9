package ledger_test

import (
	"cmp"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// The witness's rulings on Claim, and on Begin at a finished step.

func (w *witness) expectClaim(r *v1.ClaimRequest) string {
	if !w.runs(r.Attempt) {
		return "FENCED"
	}
	if r.Dry != nil {
		return w.expectDryClaim(r)
	}
	switch repeat := w.granted[claimKey(r)]; {
	case repeat == "":
		return w.expectNewClaim(r, nil, nil)
	case in(w.Claim(repeat), "CLAIMED"):
		return "granted"
	case in(w.Claim(repeat), "COMMITTED"):
		return "exists"
	}
	return "CONFLICT"
}

// expectDryClaim takes the cancelled claims out of the record while it rules.
func (w *witness) expectDryClaim(r *v1.ClaimRequest) string {
	var cancelled []*v1.Claim
	for _, token := range r.Dry.Cancelled {
		c := w.Claim(token)
		if in(c, "DUPLICATE") || holds(c) && w.kept[token] {
			return "KEPT"
		}
		cancelled = append(cancelled, c)
	}
	var beside []*v1.PlannedClaim
	for _, p := range r.Dry.Beside {
		if !p.Intent.EqualVT(r.Intent) && !slices.ContainsFunc(beside, func(q *v1.PlannedClaim) bool { return q.Intent.EqualVT(p.Intent) }) {
			beside = append(beside, p)
		}
	}
	all := w.claims
	defer func() { w.claims = all }()
	w.claims = slices.DeleteFunc(slices.Clone(all), func(c *v1.Claim) bool { return slices.Contains(r.Dry.Cancelled, c.Token) })
	return w.expectNewClaim(r, cancelled, beside)
}

func (w *witness) expectNewClaim(r *v1.ClaimRequest, cancelled []*v1.Claim, beside []*v1.PlannedClaim) string {
	a := r.Attempt
	_, known := w.settings.GetBudgets()[r.Budget]
	b := w.budget(r.Budget)
	fills := func(intent *v1.Intent) func(*v1.Claim) bool {
		return func(c *v1.Claim) bool { return in(c, "COMMITTED") && c.Intent.EqualVT(intent) }
	}
	for _, p := range beside {
		if p.Budget == r.Budget && !w.any(fills(p.Intent)) {
			b.Reserved += p.Amount
		}
	}
	succeeded := func(c *v1.Claim) bool { return w.succeededByOther(c, a.Step) && w.maySucceed(c, r.Intent) }
	isBeside := func(c *v1.Claim) bool {
		return slices.ContainsFunc(beside, func(p *v1.PlannedClaim) bool { return p.Intent.EqualVT(c.Intent) })
	}
	switch {
	case w.any(func(c *v1.Claim) bool {
		return unresolved(c) && (w.settings.GetGate() != v1.Gate_GATE_STEP || w.concerns(c, a) || overlap(c.Intent, r.Intent))
	}):
		return "UNRESOLVED"
	case w.any(fills(r.Intent)):
		w.refusedOver(r, func(c *v1.Claim) bool { return fills(r.Intent)(c) && w.differs(c, r) })
		return "exists"
	case w.refusedOver(r, func(c *v1.Claim) bool { return holdsSlot(c) && overlap(c.Intent, r.Intent) }),
		slices.ContainsFunc(beside, func(p *v1.PlannedClaim) bool { return overlap(p.Intent, r.Intent) }):
		return "CONFLICT"
	case slices.ContainsFunc(cancelled, succeeded),
		w.any(func(c *v1.Claim) bool { return w.rivals[stepAndToken{a.Step, c.Token}] && succeeded(c) }):
		w.seen["lost a succession"]++
		return "CONFLICT"
	case w.refusedOver(r, func(c *v1.Claim) bool { return w.owes(c, a) && c.Intent.Kind == r.Intent.Kind && !isBeside(c) }):
		return "DRIFT"
	case w.refusedOver(r, func(c *v1.Claim) bool { return w.owesImport(c, a) && c.Intent.Kind == r.Intent.Kind && !isBeside(c) }):
		w.seen["owes an import"]++
		return "DRIFT"
	case r.Strict && w.any(func(c *v1.Claim) bool {
		return w.owesAnyhow(c, a) && w.atOdds[stepAndToken{a.Step, c.Token}] == a.Epoch
	}):
		w.seen["at odds"]++
		return "DRIFT"
	case r.Budget != "" && !known:
		return "not_found"
	case r.Budget != "" && b.Reserved+b.Spent+r.Amount > b.Limit:
		return "OVER_BUDGET"
	}
	return "granted"
}

func (w *witness) differs(c *v1.Claim, r *v1.ClaimRequest) bool {
	return c.Provider != r.Provider || string(c.Request) != string(r.Request) || w.claimedAmounts[c.Token] != r.Amount
}

// refusedOver reports whether any claim is in the way, and holds a strict attempt to those that it owes.
func (w *witness) refusedOver(r *v1.ClaimRequest, inTheWay func(*v1.Claim) bool) bool {
	for _, c := range w.claims {
		if inTheWay(c) && (r.Strict && w.owes(c, r.Attempt) || w.owesImport(c, r.Attempt) && (r.Strict || c.Step != r.Attempt.Step && !c.Intent.EqualVT(r.Intent))) {
			w.atOdds[stepAndToken{r.Attempt.Step, c.Token}] = r.Attempt.Epoch
		}
	}
	return w.any(inTheWay)
}

func (w *witness) owesAnyhow(c *v1.Claim, a *v1.Attempt) bool {
	return w.owes(c, a) || w.owesImport(c, a)
}

func (w *witness) succeededByOther(c *v1.Claim, step string) bool {
	return in(c, "CANCELLING", "COMPENSATED") && c.CommitSeq != 0 && w.canceller[c.Token] != "" && w.canceller[c.Token] != step
}

// maySucceed is false for another kind, and for another subject if the step that cancelled c has finished with no claim of that kind.
func (w *witness) maySucceed(c *v1.Claim, want *v1.Intent) bool {
	owner := w.canceller[c.Token]
	made := w.any(func(o *v1.Claim) bool { return o.Step == owner && o.Intent.Kind == want.Kind })
	return c.Intent.Kind == want.Kind && (overlap(c.Intent, &v1.Intent{Kind: want.Kind, Subject: want.Subject}) || !w.done[owner] || made)
}

// expectAtFinishedStep also reopens the step in the witness's record, if the request must.
func (w *witness) expectAtFinishedStep(r *v1.BeginRequest) string {
	lost := func(state string) bool {
		return w.any(func(c *v1.Claim) bool {
			countsOnIt := w.counted[stepAndToken{r.Step, c.Token}] == w.epochs[r.Step] && w.canceller[c.Token] != r.Step
			return countsOnIt && c.CommitSeq != 0 && in(c, state)
		})
	}
	switch {
	case lost("CANCELLING"):
		w.seen["waits for a cancellation"]++
		return "UNRESOLVED"
	case !lost("COMPENSATED"):
		return "ok"
	case r.Reopen != w.epochs[r.Step]:
		return "UNDONE"
	}
	w.seen["reopened"]++
	w.done[r.Step] = false
	for _, c := range w.claims {
		if c.Step == r.Step {
			w.leftBehind[c.Token] = !holds(c)
		}
	}
	return "ok"
}

// learnOfSettings takes in an acknowledged SetTask. What it asked for holds from then on, whatever the ledger
// has done with it, unless it is a retried job's repeat of the first settings.
func (w *witness) learnOfSettings(r *v1.SetTaskRequest, version uint64) {
	asksFor := func(s *v1.SetTaskRequest) bool { return r.Gate == s.Gate && maps.Equal(r.Budgets, s.Budgets) }
	if r.SettingsVersion == w.settingsVersion {
		w.settings, w.firstSettings = r, cmp.Or(w.firstSettings, r)
		w.settingsVersion++
	}
	w.require(asksFor(w.settings) || r.SettingsVersion == 0 && asksFor(w.firstSettings), "%v was acknowledged, and dropped", r)
	w.require(version == w.settingsVersion, "the settings are at version %d, want %d", version, w.settingsVersion)
}

// learnOfCorrection takes in a correction, of which no observer hears.
func (w *witness) learnOfCorrection(f *v1.Finding, was *v1.Claim) {
	c := w.claims[was.Fence-1].CloneVT()
	if len(f.Receipt) > 0 {
		c.Receipt = f.Receipt
	}
	if f.Amount != nil {
		c.Amount = *f.Amount
	}
	w.claims[c.Fence-1] = c
	w.seen["corrected"]++
}
