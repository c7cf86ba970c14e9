package sim

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// auditTours waits for the tours to settle, has a person look at the disputes, and holds the ledger to the vendors' books.
func (a *actor) auditTours() {
	for _, t := range a.tours {
		t.dropDeadlineIfPutOff(a)
	}
	a.demand(healWithin, a.unsettledTour)
	for _, t := range a.tours {
		t.settleDisputes(a)
	}
	a.demand(healWithin, a.unsettledTour)
	for _, t := range a.tours {
		standing := a.askOnTour(&v1.GetStandingRequest{Task: t.task}).GetGetStanding()
		state := a.askOnTour(&v1.GetTaskRequest{Task: t.task}).GetGetTask()
		for _, c := range state.Open {
			t.auditLooseEnds(a, c)
			c.Why, c.Remedy, c.StoppedStep = "", "", "" // No other answer has them.
		}
		t.auditBooks(standing, state)
		t.auditFailedRefunds(state.Open)
		t.auditDeadline(standing, state)
		for _, e := range standing.Effects {
			t.auditNeeds(e.Claim, state.Open)
		}
	}
}

func (w *world) unsettledTour() string {
	for _, t := range w.tours {
		task := w.model.task(t.task)
		if t.awaitsDeadline() {
			return sprintf("the deadline of %s has not passed", t.task)
		}
		for _, c := range task.Read(wire.OpOf(&v1.GetTaskRequest{Task: t.task})).GetGetTask().GetOpen() {
			if c.State != v1.ClaimState_CLAIM_STATE_DUPLICATE && !isSettled(c.State) {
				return sprintf("%v is not settled", c)
			}
		}
		if what := w.unfinishedClosure(task); what != "" {
			return what
		}
	}
	return ""
}

// settleDisputes is a person who rings the vendor about each effect that is listed as disputed.
func (t *tour) settleDisputes(a *actor) {
	for _, c := range a.askOnTour(&v1.GetTaskRequest{Task: t.task}).GetGetTask().GetOpen() {
		doubtful := c.Disputed || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE && len(c.Amended) > 0
		if doubtful && t.deal(c.Token).sale.ended {
			t.count("tour: a dispute settled")
			a.askOnTour(&v1.SettleRequest{Findings: []*v1.Finding{{
				Task: t.task, Token: c.Token, Outcome: v1.Outcome_OUTCOME_CANCELLED, Manual: true, Note: "all of it has ended",
			}}})
		}
	}
}

// auditBooks demands that what stands, and the budget, are as the vendors have them. The one excuse
// is an amendment that failed after its commit, and that is listed for a person.
func (t *tour) auditBooks(standing *v1.GetStandingResponse, state *v1.GetTaskResponse) {
	listed := map[*sale]*v1.Claim{}
	var committed, uncommitted, fees int64
	list := func(c *v1.Claim) {
		d := t.deal(c.Token)
		if d == nil || listed[d.sale] != nil {
			t.fail(checkStanding, "%v stands, but its vendor has made no such effect, or another claim stands for it", c)
		}
		listed[d.sale] = c
	}
	for _, e := range standing.Effects {
		list(e.Claim)
		committed += e.Claim.Amount
	}
	for _, c := range state.Open {
		if c.CommitSeq == 0 && holdsSlot(c) {
			list(c)
			uncommitted += c.Amount
		}
	}
	for _, s := range t.sales {
		c, d := listed[s], s.current()
		fees += s.fee
		forPerson := c != nil && slices.ContainsFunc(state.Open, c.EqualVT) && (c.Disputed || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE)
		// A part of a charge that has failed still stands for its sale, and is out of the total.
		lastFailed := d.vendor == t.bank && t.lastCommitted(s).failed
		switch {
		case s.stands() != (c != nil):
			t.fail(checkStanding, "%s of %s stands at %v: %v; the ledger has %v", d.token, t.task, d.vendor, s.stands(), c)
		case c == nil:
		case forPerson && s.partlyFailed():
			t.count("tour: a failed amendment listed")
		case lastFailed && (c.Token != t.lastCommitted(s).token || c.Amount != d.price):
			t.fail(checkStanding, "%v has %s at %d, since a later part has failed; the ledger has %v", d.vendor, d.token, d.price, c)
		case !lastFailed && (c.Token != d.token || c.Amount != d.price || !slices.Equal(c.Receipt, d.receipt()) || c.Pending != d.pending):
			t.fail(checkStanding, "%v has %s at %d, pending: %v; the ledger has %v, pending: %v", d.vendor, d.token, d.price, d.pending, c, c.Pending)
		case t.closure.GetCancel() && !s.firm && !t.needsStand(d):
			t.fail(checkClosing, "%s was closed with cancellation, and %v still stands", t.task, c)
		case t.swappedFor(d) && !forPerson && t.successorCommitted(d, standing):
			t.fail(checkSwap, "%v stands beside its swap, and is not listed", c)
		}
	}
	if standing.Totals[tourKind] != committed {
		t.fail(checkStanding, "the effects of %s come to %d, and their total reads %d", t.task, committed, standing.Totals[tourKind])
	}
	want := &v1.Budget{Name: budgetName, Currency: "usd", Limit: t.limit, Spent: committed + fees, Reserved: uncommitted}
	if len(state.Budgets) != 1 || !state.Budgets[0].EqualVT(want) {
		t.fail(checkBudget, "%s reads %v, but the vendors' books come to %v", t.task, state, want)
	}
	t.count("tour: audited")
}

func (t *tour) successorCommitted(old *deal, standing *v1.GetStandingResponse) bool {
	return slices.ContainsFunc(standing.Effects, func(e *v1.StandingEffect) bool { return t.deal(e.Claim.Token).base == old.token })
}

// auditNeeds demands that a charge which stands has all its bases, or is listed, and that no step
// has walked away from one that it left unfounded.
func (t *tour) auditNeeds(c *v1.Claim, open []*v1.Claim) {
	d := t.deal(c.Token)
	founded := slices.ContainsFunc(t.token(c.Token).bases, func(bases []string) bool {
		return !slices.ContainsFunc(bases, func(token string) bool { return t.deal(token).lost() && !t.deal(token).sale.partlyFailed() })
	})
	listed := slices.ContainsFunc(open, c.EqualVT)
	byVendor := func(base *deal) bool { return base.sale.ended || base.sale.undoFailed }
	switch {
	case !founded && !listed:
		t.fail(checkNeeds, "%v stands and is not listed, though it has lost one of %v", c, t.token(c.Token).bases)
	case !listed && t.outgrown(d, func(part *deal) bool { return tookEffect(part) && !t.pricedIn(d, part.sale) }) && !t.rebased(d):
		t.fail(checkNeeds, "%v stands and is not listed, though its needs match a booking that was added", c)
	case !c.Unfounded:
	case founded && t.outgrown(d, anyPart):
		t.count("tour: a charge with added bookings listed")
	case !t.anyBase(d, t.shaken):
		t.fail(checkNeeds, "%v is listed as unfounded, though all that it needs stands", c)
	case d.sale.firm, t.closure.GetCancel() && t.needsStand(d): // A close refunds no charge whose booking stands.
		t.count("tour: an unfounded charge listed")
	case d.sale.deals[0].cancelOnLoss:
		t.fail(checkNeeds, "%v is unfounded, and has not been cancelled as it asked", c)
	case t.closure == nil && !t.anyBase(d, byVendor) && !t.anyCovered(d, byVendor):
		t.fail(checkNeeds, "%v is unfounded, and the step that ended its base has finished", c)
	default:
		t.count("tour: an unfounded charge listed")
	}
}

// anyCovered tests the bookings that a kept charge needs unasked. Each has taken the place of one of its bases,
// and costs exactly what the charge pays beyond the booking on which it was kept.
func (t *tour) anyCovered(d *deal, test func(*deal) bool) bool {
	bases := t.token(d.token).bases
	for i := 1; i < len(bases); i++ {
		rest := d.price - t.deal(bases[i][0]).price
		covered := func(heir *deal) bool {
			return heir.price == rest && t.descends(heir, slices.Concat(bases[:i]...)) && test(heir)
		}
		if slices.ContainsFunc(t.sales, func(s *sale) bool { return slices.ContainsFunc(s.deals, covered) }) {
			return true
		}
	}
	return false
}

// descends reports whether a deal follows one of some tokens, directly or through others.
func (t *tour) descends(d *deal, from []string) bool {
	return d != nil && (slices.Contains(from, d.base) || t.descends(t.deal(d.base), from))
}

// auditLooseEnds demands that the vendors' books bear out each reason for which a claim is listed.
func (t *tour) auditLooseEnds(a *actor, c *v1.Claim) {
	d := t.deal(c.Token)
	for _, end := range c.LooseEnds {
		var right bool
		switch end {
		case v1.LooseEnd_LOOSE_END_LOST, v1.LooseEnd_LOOSE_END_UNPAID:
			right = !d.sale.stands() && !t.closure.GetCancel()
		case v1.LooseEnd_LOOSE_END_CANCEL_REFUSED:
			right = d.sale.firm || len(d.sale.deals) > 1 || t.closeStoppedReplacement(a, d) // A stray amendment cannot be cancelled.
		case v1.LooseEnd_LOOSE_END_CONTRADICTED:
			right = d.sale.ended || d.sale.partlyFailed()
		case v1.LooseEnd_LOOSE_END_CANCEL_UNPROVEN:
			right = d.how == v1.Succession_SUCCESSION_AMEND && d.sale.ended || t.isFailedRefund(d) || t.endedUnconfirmed(d) || d.change != 0 && d.sale.cancelled && d.sale.partlyFailed() ||
				d.sale.askedAgain && t.token(d.token).undoFailures > 1 || // A copy may be word that the second cancellation has failed too.
				d.sale.undoFailed && d.sale.ended && t.token(d.token).failedAgain // The sale ended before the second reached its vendor.
		case v1.LooseEnd_LOOSE_END_PART_FAILED:
			right = d.vendor == t.bank && d.sale.partlyFailed()
		case v1.LooseEnd_LOOSE_END_REFUND_UNCLEAR: // The charge may have taken the place of one with refunds.
			isRefund := func(part *deal) bool { return part.change < 0 }
			right = d.vendor == t.bank && slices.ContainsFunc(t.sales, func(s *sale) bool { return s != d.sale && slices.ContainsFunc(s.deals, isRefund) })
		case v1.LooseEnd_LOOSE_END_LEFT_OUT: // Each part of a sale passes that on to the next.
			right = d.sale != nil && slices.ContainsFunc(d.sale.deals, func(part *deal) bool { return t.loopWentPast(t.model.task(t.task).Claim(part.token), part.slot) })
		case v1.LooseEnd_LOOSE_END_OVERDUE:
			right = c.State == v1.ClaimState_CLAIM_STATE_COMMITTED // auditDeadline judges those.
		case v1.LooseEnd_LOOSE_END_UNFOUNDED, v1.LooseEnd_LOOSE_END_DISPUTED:
			right = true // auditNeeds and auditBooks judge these.
		}
		if !right || c.Why == "" || c.Remedy == "" {
			t.fail(checkStanding, "%v is listed as %v, for no cause or with no remedy", c, end)
		}
		t.count("tour: listed as " + end.String())
	}
}

// closeStoppedReplacement reports whether a sale stands that was being cancelled when its tour was closed keeping its effects,
// by an attempt that had asked to replace it. A replacement's answer may be lost, so only the history shows whether it began.
func (t *tour) closeStoppedReplacement(a *actor, d *deal) bool {
	if t.closure == nil || t.closure.Cancel || !d.sale.stands() {
		return false
	}
	var began *v1.Event
	for _, e := range a.historyOf(t.task) {
		switch {
		case e.Kind == v1.EventKind_EVENT_KIND_CLOSED:
			return began != nil && slices.ContainsFunc(t.token(d.token).replacers, func(by *v1.Attempt) bool { return by.Step == began.Step && by.Epoch == began.Epoch })
		case e.Kind != v1.EventKind_EVENT_KIND_MOVED || e.Claim.Token != d.token:
		case e.Claim.State == v1.ClaimState_CLAIM_STATE_CANCELLING:
			began = cmp.Or(began, e)
		default:
			began = nil
		}
	}
	return false
}

func (a *actor) historyOf(task string) (events []*v1.Event) {
	for cursor := uint64(0); ; {
		request := &wire.Review{Kind: &wire.Review_History{History: &v1.GetHistoryRequest{Task: task, Cursor: cursor}}}
		page := a.insist(a.reviewCommand(request)).GetReview().GetHistory()
		if events, cursor = append(events, page.GetEvents()...), page.GetNextCursor(); cursor == 0 {
			return events
		}
	}
}

// isFailedRefund reports whether a deal is a refund that came to nothing, of a sale that was then cancelled.
func (t *tour) isFailedRefund(d *deal) bool {
	return d.how == v1.Succession_SUCCESSION_AMEND && d.failed && d.sale.cancelled && d.price < t.deal(d.base).price
}

// auditFailedRefunds demands that such a refund is listed if the report of its failure came after the cancellation. That gave back only the rest.
func (t *tour) auditFailedRefunds(open []*v1.Claim) {
	for _, s := range t.sales {
		for _, d := range s.deals {
			if !t.isFailedRefund(d) || !t.token(d.token).seenCancelled {
				continue
			}
			t.count("tour: a refund failed after its cancellation")
			unproven := func(c *v1.Claim) bool {
				return c.Token == d.token && slices.Contains(c.LooseEnds, v1.LooseEnd_LOOSE_END_CANCEL_UNPROVEN)
			}
			if !slices.ContainsFunc(open, unproven) {
				t.fail(checkStanding, "the refund %s of %s failed after its cancellation, and is not listed", d.token, t.task)
			}
		}
	}
}

// wantedBy returns the sales that have at some time matched an intent among the needs of a deal, or of one that it amends.
func (t *tour) wantedBy(d *deal) []*sale { return t.matchingSales(d, anyPart) }

func anyPart(*deal) bool { return true }

// tookEffect is false for an amendment that came to nothing.
func tookEffect(part *deal) bool { return !part.failed || part == part.sale.deals[0] }

// matchingSales is wantedBy, for those of each sale's parts that count.
func (t *tour) matchingSales(d *deal, counts func(part *deal) bool) (wanted []*sale) {
	for _, s := range t.sales {
		matches := func(need *v1.Need) bool {
			in := need.Intent
			return in != nil && slices.ContainsFunc(s.deals, func(part *deal) bool {
				return counts(part) && part.slot.overlaps(slot{in.Kind, in.Subject, in.Span.GetFrom(), in.Span.GetTo()})
			})
		}
		if slices.ContainsFunc(d.sale.deals[0].needs, matches) {
			wanted = append(wanted, s)
		}
	}
	return wanted
}

// outgrown reports whether a deal's needs match a part that counts of a sale that stands, and that it was not made for.
func (t *tour) outgrown(d *deal, counts func(part *deal) bool) bool {
	return slices.ContainsFunc(t.matchingSales(d, counts), func(s *sale) bool {
		// A sale whose cancellation has failed is listed itself.
		return s.stands() && !s.undoFailed && !slices.ContainsFunc(t.token(d.sale.deals[0].token).bases[0], func(token string) bool { return t.deal(token).sale == s })
	})
}

// pricedIn reports whether an amendment of a charge has come to a price that includes a booking.
func (t *tour) pricedIn(charge *deal, booking *sale) bool {
	return slices.ContainsFunc(charge.sale.deals, func(part *deal) bool {
		return slices.ContainsFunc(t.token(part.token).pricedOn, func(token string) bool { return t.deal(token).sale == booking })
	})
}

// rebased reports whether a step has asked to keep any part of a deal's sale on other bases.
func (t *tour) rebased(d *deal) bool {
	return slices.ContainsFunc(d.sale.deals, func(part *deal) bool { return len(t.token(part.token).bases) > 1 })
}

// needsStand reports whether a sale stands that a deal was made for, or that its needs match now. A need by token
// goes on to the slot of the amendment that changed its effect.
func (t *tour) needsStand(d *deal) bool {
	isOnRecord := func(part *deal) bool { return part == t.lastCommitted(part.sale) }
	wanted := t.wantedBy(d)
	return slices.ContainsFunc(t.matchingSales(d, isOnRecord), (*sale).stands) || t.anyBase(d, func(base *deal) bool {
		byToken := !slices.Contains(wanted, base.sale) || t.rebased(d)
		if change := t.changeOf(base); change != nil {
			return byToken && slices.ContainsFunc(t.sales, func(s *sale) bool { return s.stands() && t.lastCommitted(s).slot.overlaps(change.slot) })
		}
		return base.sale.stands()
	})
}

// wasCommitted is the one thing that the vendors' books cannot tell of a part that has failed.
func (t *tour) wasCommitted(part *deal) bool {
	return !part.failed || t.model.task(t.task).Claim(part.token).GetCommitSeq() != 0
}

func (t *tour) lastCommitted(s *sale) *deal {
	for _, part := range slices.Backward(s.deals) {
		if t.wasCommitted(part) {
			return part
		}
	}
	return s.deals[0]
}

// changeOf returns the first amendment that gave a deal another price or slot, or nil.
func (t *tour) changeOf(d *deal) *deal {
	for _, part := range d.sale.deals[slices.Index(d.sale.deals, d)+1:] {
		if t.wasCommitted(part) && (part.price != d.price || part.slot != d.slot) {
			return part
		}
	}
	return nil
}
