package sim

import (
	"cmp"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// vendor is a fencing provider that also changes its sales in place, answers late, and sends webhooks.
type vendor struct {
	*world
	settings *v1.SetProviderRequest
	deals    map[string]*deal // by token
}

// A deal is what became of a token.
type deal struct {
	*wish
	token     string
	sale      *sale // nil if the token is declined or barred, for good
	price     int64
	pending   bool
	confirmed bool // it has been final at some time
	failed    bool // it was pending, and came to nothing

	wasPending bool
}

// A sale is one effect, with the calls that made and amended it.
type sale struct {
	deals            []*deal
	ended, cancelled bool
	firm             bool // it cannot be cancelled
	undoFailed       bool // it was cancelled, and stands again
	askedAgain       bool // after that, the vendor was asked to cancel it once more
	fee              int64
}

func (s *sale) stands() bool { return !s.ended && !s.cancelled }

// current is the last deal that has not failed, or else the first.
func (s *sale) current() *deal {
	for _, d := range slices.Backward(s.deals) {
		if !d.failed {
			return d
		}
	}
	return s.deals[0]
}

// partlyFailed reports whether an amendment was accepted, and then came to nothing.
func (s *sale) partlyFailed() bool {
	return slices.ContainsFunc(s.deals[1:], func(d *deal) bool { return d.failed })
}

func (d *deal) receipt() []byte { return []byte("for " + d.token) }

// said is the amount by which the vendor knows a call. For an addition or a refund that is not the sale's total.
func (d *deal) said() *int64 { return new(cmp.Or(max(d.change, -d.change), d.price)) }

func (w *world) newVendor(name string) *vendor {
	return &vendor{world: w, deals: map[string]*deal{}, settings: &v1.SetProviderRequest{
		Name: name, BatchSize: pick[uint32](w.dice, 1, 4), ChoreTimeoutMs: 600, KeysPerItem: w.chance(0.5),
		// With no check for an hour, only its webhooks can tell the ledger.
		PendingCheckMs: pick[uint32](w.dice, 200, 3_600_000),
	}}
}

func (v *vendor) String() string { return v.settings.Name }

// sell is a call's arrival.
func (v *vendor) sell(token string, wish *wish) *deal {
	if d := v.deals[token]; d != nil {
		return d
	}
	d := &deal{wish: wish, token: token, price: wish.amount}
	v.deals[token] = d
	base := v.deals[wish.base]
	amends := wish.how == v1.Succession_SUCCESSION_AMEND
	if v.chance(v.declines) || amends && (!base.sale.stands() || base.sale.current() != base) {
		v.tracef(v, "declines %s", token)
		return d
	}
	if wish.change != 0 {
		d.price = base.price + wish.change
	}
	if amends {
		d.sale = base.sale
	} else {
		d.sale, d.price = &sale{firm: v.chance(v.firmness / 2)}, d.price-v.Int64N(3)
		wish.tour.sales = append(wish.tour.sales, d.sale)
	}
	d.sale.deals = append(d.sale.deals, d)
	d.pending = v.chance(0.3)
	d.confirmed, d.wasPending = !d.pending, d.pending
	v.tracef(v, "makes %s for %v at %d: pending %v, firm %v, %v %s", token, wish.slot, d.price, d.pending, d.sale.firm, wish.how, wish.base)
	wish.tour.judgeDeal(d)
	v.employ("webhook", func(a *actor) { v.followUp(a, d) })
	return d
}

// followUp decides a pending deal, and may let a sale lapse. Its word may overtake the call's answer.
func (v *vendor) followUp(a *actor, d *deal) {
	a.sleep(a.between(0, pick(a.dice, 5*ms, 300*ms, 1500*ms)))
	s := d.sale
	switch {
	case !s.stands():
	case d.pending && a.chance(0.35):
		v.tracef(v, "fails %s", d.token)
		d.pending, d.failed, s.ended = false, true, d == s.deals[0]
		for _, later := range s.deals[slices.Index(s.deals, d)+1:] {
			later.price -= d.change
		}
		v.report(d, v1.Report_REPORT_ENDED)
	case d.pending || a.chance(0.2):
		v.tracef(v, "confirms %s", d.token)
		d.pending, d.confirmed = false, true
		v.report(d, v1.Report_REPORT_CONFIRMED)
	}
	if !a.chance(0.12) {
		return
	}
	a.sleep(a.between(0, pick(a.dice, 20*ms, 1500*ms)))
	if s.stands() {
		v.tracef(v, "ends the whole of %s", s.deals[0].token)
		s.ended = true
		v.report(s.deals[0], v1.Report_REPORT_ENDED)
	}
}

// report sends a webhook once or twice, each copy in its own time.
func (v *vendor) report(d *deal, outcome v1.Report) {
	for range pick(v.dice, 1, 1, 2) {
		v.employ("webhook", func(a *actor) {
			a.sleep(a.between(0, pick(a.dice, ms, 100*ms, time.Second)))
			request := &v1.ReportRequest{Token: d.token, Outcome: outcome}
			if outcome == v1.Report_REPORT_CONFIRMED {
				request.Receipt, request.Amount = d.receipt(), d.said()
			}
			d.tour.judgeReport(request, a.askOnTour(request))
		})
	}
}

// check finds a claim's effect, or bars its token.
func (v *vendor) check(c *v1.Claim) *v1.Finding {
	d := ensure(v.deals, c.Token, func() *deal { return &deal{token: c.Token} })
	switch {
	case d.sale == nil:
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_BARRED}
	case d.failed || d.sale.ended:
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_ENDED}
	}
	return &v1.Finding{Outcome: v1.Outcome_OUTCOME_EXISTS, Receipt: d.receipt(), Amount: d.said(), Pending: d.pending}
}

// cancel undoes a whole sale.
func (v *vendor) cancel(c *v1.Claim) *v1.Finding {
	d := v.deals[c.Token]
	if d == nil || d.sale == nil {
		v.fail(checkNoGuess, "%v is asked to cancel %v, which it never made", v, c)
	}
	d.tour.judgeCancel(d, c)
	s := d.sale
	s.askedAgain = s.undoFailed
	switch {
	case s.ended:
		return &v1.Finding{Outcome: pick(v.dice, v1.Outcome_OUTCOME_ENDED, v1.Outcome_OUTCOME_CANCELLED)}
	case s.firm:
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_KEPT}
	case s.cancelled:
	case !v.healed && v.chance(0.1):
		s.cancelled = true
		v.employ("webhook", func(a *actor) {
			a.sleep(a.between(0, pick(a.dice, 10*ms, time.Second)))
			v.tracef(v, "fails to undo %s", c.Token)
			s.cancelled, s.firm, s.undoFailed, d.pending = false, true, true, false
			v.report(d, v1.Report_REPORT_UNDO_FAILED)
			if !d.failed {
				v.report(d, v1.Report_REPORT_CONFIRMED)
			}
		})
	default:
		s.cancelled = true
		// Word that a part has ended may overtake this answer, and no report carries a fee.
		if len(s.deals) == 1 {
			s.fee = v.Int64N(3)
		}
	}
	v.tracef(v, "cancels %s", c.Token)
	return &v1.Finding{Outcome: v1.Outcome_OUTCOME_CANCELLED, Amount: new(s.fee), CoversAmendments: new(true)}
}

// work does the vendor's chores until the office closes.
func (v *vendor) work(a *actor) {
	for !a.closed {
		chores := a.ask(&v1.PollChoresRequest{Provider: v.settings.Name, WaitMs: 1500, HeedsSearchOnly: true}).GetPollChores().GetChores()
		if len(chores) == 0 {
			a.sleep(a.around(10 * ms))
			continue
		}
		settle := &v1.SettleRequest{}
		for _, chore := range chores {
			a.sleep(a.between(ms, 20*ms))
			f := v.doChore(chore)
			f.Task, f.Token, f.ChoreId = chore.Claim.Task, chore.Claim.Token, chore.Id
			settle.Findings = append(settle.Findings, f)
		}
		if !a.healed && a.chance(a.agentPause) {
			a.sleep(a.between(100*ms, time.Second)) // So its findings are stale when they land.
		}
		if a.healed || !a.chance(a.agentCrash) {
			a.askOnTour(settle)
		}
	}
}

func (v *vendor) doChore(chore *v1.Chore) *v1.Finding {
	c := chore.Claim
	switch {
	case !v.healed && v.chance(v.flakiness):
		return &v1.Finding{Outcome: v1.Outcome_OUTCOME_UNKNOWN}
	case chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL:
		v.cancelChores[chore.Id] = true
		return v.cancel(c)
	case v.wishes[string(c.Request)].grouped && !v.settings.KeysPerItem && !c.SearchOnly:
		v.fail(checkGroup, "a check may repeat %v, though %v takes one key for a whole batch", c, v)
	}
	return v.check(c)
}
