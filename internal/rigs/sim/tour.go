package sim

import (
	"cmp"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A tour is a task whose effects need, replace, swap and amend each other, go in groups, and are
// answered late. Its checks know only what clients have sent and heard, and what vendors have done.
type tour struct {
	*world
	task    string
	limit   int64
	sales   []*sale
	tokens  map[string]*tokenRecord
	closure *v1.CloseTaskRequest // once it has been sent, or its deadline is seen to have closed it

	deadline *v1.Deadline
	began    time.Duration
}

// tourism is the part of the firm that runs tours.
type tourism struct {
	tours        []*tour
	inn, bank    *vendor
	wishes       map[string]*wish // by request
	cancelChores map[string]bool  // the ids of those that vendors have done
	heard        int              // counts the answers, so it orders them
}

type tokenRecord struct {
	cancelAsked bool
	replacers   []*v1.Attempt // Those that asked to replace it.
	// pricedOn are the needs of an amendment that brought a charge to their price.
	pricedOn []string
	// When a Resolve to cancel it was first sent, and when it was first seen committed, by tourism.heard. 0 if never.
	cancelSentAt, committedAt int
	commitLanded              bool
	// undoFailures counts the reports of a failed cancellation that were acknowledged.
	undoFailures int
	// shownFailed says that one of them was answered DUPLICATE, and failedAgain that a later one was answered CANCELLING.
	shownFailed, failedAgain bool
	// bases has the tokens that it was granted on, and then those of each rebase that was sent.
	bases [][]string
	// lostSome says that it was already unfounded when its grant was heard.
	lostSome bool
	// seenFinal says that some answer has shown it committed, and not pending.
	seenFinal bool
	// seenCancelled says that one has shown it cancelled after a commit, with no word yet that it had ended.
	seenCancelled bool
	// When a report was first acknowledged, or the claim seen gone, by tourism.heard. 0 if never.
	confirmedAt, endedAt, goneAt int
}

func (t *tour) token(token string) *tokenRecord {
	return ensure(t.tokens, token, func() *tokenRecord { return &tokenRecord{} })
}

// deal returns nil if no call has been made with the token.
func (t *tour) deal(token string) *deal {
	for _, v := range []*vendor{t.inn, t.bank} {
		if d := v.deals[token]; d != nil && d.sale != nil {
			return d
		}
	}
	return nil
}

// planTours runs one tour after another, each in a few rounds of steps that race.
func (a *actor) planTours() {
	a.inn, a.bank = a.newVendor("inn"), a.newVendor("bank")
	a.wishes, a.cancelChores = map[string]*wish{}, map[string]bool{}
	for _, v := range []*vendor{a.inn, a.bank} {
		a.ask(v.settings)
		a.spawn("worker "+v.settings.Name, v.work)
		a.spawn("worker "+v.settings.Name, v.work)
	}
	for !a.healed {
		t := &tour{world: a.world, task: a.unique("tour"), limit: pick[int64](a.dice, 200, 400, 2000), tokens: map[string]*tokenRecord{}}
		t.deadline, t.began = deadlineOf(a.result.Seed, len(a.tours)), a.now
		a.ask(&v1.SetTaskRequest{
			Task: t.task, Gate: pick(a.dice, v1.Gate_GATE_TASK, v1.Gate_GATE_STEP), Deadline: t.deadline,
			Budgets: map[string]int64{budgetName: t.limit}, Currencies: map[string]string{budgetName: "usd"},
		})
		a.tours = append(a.tours, t)
		if a.closes && a.chance(0.5) && !t.cancelsWhenOverdue() {
			a.employ("closer", t.closeLater)
		}
		for round := 0; round < 6 && !a.healed && t.closure == nil; round++ {
			var steps []*stepRun
			for range 1 + a.IntN(3) {
				steps = append(steps, &stepRun{trip: &trip{task: t.task}, tour: t, step: a.unique("s")})
			}
			a.deliverUntilDone(steps...)
		}
	}
}

func (t *tour) closeLater(a *actor) {
	a.sleep(a.between(time.Second, 4*time.Second))
	t.closure = &v1.CloseTaskRequest{Task: t.task, Cancel: a.chance(0.6), Note: "the tour is off"}
	a.insist(a.reviewCommand(&wire.Review{Kind: &wire.Review_Close{Close: t.closure}}))
}

// askOnTour performs an operation, and holds its result to all that was heard before it was sent.
func (a *actor) askOnTour(request any) *v1.Result {
	sentAt := a.heard
	before := func(at int) bool { return at != 0 && at <= sentAt }
	if r, ok := request.(*v1.ResolveRequest); ok && r.Resolution == v1.Resolution_RESOLUTION_CANCEL {
		record := a.tourOf(&v1.Claim{Task: r.Attempt.Task}).token(r.Token)
		record.cancelSentAt = cmp.Or(record.cancelSentAt, sentAt+1)
	}
	result := a.ask(request)
	a.heard++
	if c := result.GetCommit().GetClaim(); c != nil {
		a.tourOf(c).token(c.Token).commitLanded = true
	}
	claims := append(claimsIn(result), result.GetReport().GetClaim())
	for _, e := range result.GetGetStanding().GetEffects() {
		claims = append(claims, e.Claim)
	}
	for _, c := range claims {
		if c != nil {
			a.tourOf(c).judgeClaim(c, before)
		}
	}
	for _, grant := range append(result.GetClaimAll().GetClaims(), result.GetClaim()) {
		if grant.GetGranted() {
			a.tourOf(grant.Claim).judgeNeeds(grant, before)
		}
	}
	return result
}

func (w *world) tourOf(c *v1.Claim) *tour {
	return w.tours[slices.IndexFunc(w.tours, func(t *tour) bool { return t.task == c.Task })]
}

func holdsSlot(c *v1.Claim) bool {
	return c.State != v1.ClaimState_CLAIM_STATE_VOID && c.State != v1.ClaimState_CLAIM_STATE_COMPENSATED && c.State != v1.ClaimState_CLAIM_STATE_AMENDED
}

// judgeClaim demands that a claim shows the reports that were acknowledged before it was asked for.
func (t *tour) judgeClaim(c *v1.Claim, before func(at int) bool) {
	record := t.token(c.Token)
	t.judgeShown(c, before(record.confirmedAt), before(record.endedAt))
	if c.CommitSeq != 0 {
		record.committedAt = cmp.Or(record.committedAt, t.heard)
	}
	record.seenFinal = record.seenFinal || c.State == v1.ClaimState_CLAIM_STATE_COMMITTED && !c.Pending
	record.seenCancelled = record.seenCancelled || c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED && c.CommitSeq != 0 && !c.Ended
	if c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED && record.goneAt == 0 {
		record.goneAt = t.heard
	}
}

func (t *tour) judgeShown(c *v1.Claim, confirmed, ended bool) {
	unknown := c.Pending || c.State == v1.ClaimState_CLAIM_STATE_IN_DOUBT || c.State == v1.ClaimState_CLAIM_STATE_VOID
	if confirmed && unknown {
		t.fail(checkReport, "%v was reported as confirmed, and does not show it; pending: %v", c, c.Pending)
	}
	if ended && holdsSlot(c) && !c.Ended {
		t.fail(checkReport, "%v was reported as ended, and does not show it", c)
	}
}

func (t *tour) judgeReport(r *v1.ReportRequest, result *v1.Result) {
	c, record := result.GetReport().GetClaim(), t.token(r.Token)
	if c.GetToken() != r.Token {
		t.fail(checkReport, "%v is answered %v", r, result)
	}
	t.count("tour: " + r.Outcome.String())
	switch {
	case r.Outcome == v1.Report_REPORT_CONFIRMED && record.confirmedAt == 0:
		record.confirmedAt = t.heard
	case r.Outcome == v1.Report_REPORT_ENDED && record.endedAt == 0:
		record.endedAt = t.heard
	case r.Outcome == v1.Report_REPORT_UNDO_FAILED:
		record.undoFailures++
		record.failedAgain = record.failedAgain || record.shownFailed && c.State == v1.ClaimState_CLAIM_STATE_CANCELLING
		record.shownFailed = record.shownFailed || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE
	}
	if c.State == v1.ClaimState_CLAIM_STATE_CLAIMED {
		t.count("tour: a report before the commit")
	}
	t.judgeShown(c, r.Outcome == v1.Report_REPORT_CONFIRMED, r.Outcome == v1.Report_REPORT_ENDED)
}

// judgeNeeds demands that a claim is granted only on effects that were final, and not known to be gone.
func (t *tour) judgeNeeds(grant *v1.ClaimResponse, before func(at int) bool) {
	var bases []string
	for _, base := range grant.Needs {
		bases = append(bases, base.Token)
	}
	for _, need := range t.wishes[string(grant.Claim.Request)].needs {
		if need.Token != "" {
			bases = append(bases, need.Token)
		}
	}
	inherited := grant.Claim.Follows != nil // An amendment keeps bases, and is not judged by them.
	for _, token := range bases {
		d := t.deal(token)
		if !inherited && (d == nil || !d.confirmed && !d.sale.undoFailed || before(t.token(token).goneAt)) {
			t.fail(checkNeeds, "%v is granted, though it needs %s, which is not final or has gone", grant.Claim, token)
		}
	}
	record := t.token(grant.Claim.Token)
	record.bases, record.lostSome = append(record.bases, bases), grant.Claim.Unfounded
	if followsPrice(grant) {
		record.pricedOn = bases
	}
}

// judgeFollowUp demands that an addition or a refund is granted on the sale that it named. If it named a call
// that the bank never made, it goes to the part on which it is granted.
func (t *tour) judgeFollowUp(w *wish, c *v1.Claim) {
	base := t.deal(c.Follows.GetToken())
	if base == nil || base.slot != w.slot {
		t.fail(checkAmend, "%v names %s, and is granted on %v, which is no part of that sale", c, w.base, c.Follows)
	}
	if t.deal(w.base) == nil {
		w.base = base.token
	}
}

// followsPrice reports whether an amendment brings a charge to the price of its needs, less its earlier refunds.
func followsPrice(grant *v1.ClaimResponse) bool {
	var price int64
	for _, base := range grant.Needs {
		price += base.Amount
	}
	c := grant.Claim
	// Refunded has a refund's own amount too, and that is no earlier one.
	passesFallOn := c.Part.GetPurpose() == v1.Purpose_PURPOSE_REFUND && c.Amount == price-(c.Refunded-c.Part.Amount)
	return c.Follows.GetHow() == v1.Succession_SUCCESSION_AMEND && !c.Unfounded && (c.Amount == price-c.Refunded || passesFallOn)
}

// judgeGroup takes the open claims as they were before any call of the group was made.
func (t *tour) judgeGroup(members []*wish, granted *v1.ClaimAllResponse, open []*v1.Claim) {
	claimed := func(w *wish) bool {
		return slices.ContainsFunc(open, func(c *v1.Claim) bool {
			return string(c.Request) == w.request && c.State == v1.ClaimState_CLAIM_STATE_CLAIMED
		})
	}
	if granted == nil {
		t.count("tour: a group refused")
	} else if t.count("tour: a group granted"); len(granted.Claims) != len(members) {
		t.fail(checkGroup, "a group of %d is answered %v", len(members), granted)
	}
	for _, w := range members {
		handed := slices.ContainsFunc(t.sales, func(s *sale) bool {
			return slices.ContainsFunc(s.deals, func(d *deal) bool { return d.slot == w.slot })
		})
		if slices.ContainsFunc(members, claimed) && !claimed(w) && !handed {
			t.fail(checkGroup, "a group of %s is granted without its member for %v", t.task, w.slot)
		}
	}
}

// judgeDeal judges an effect at the moment that a vendor makes or amends it.
func (t *tour) judgeDeal(d *deal) {
	t.count("tour: made with " + d.how.String())
	var total int64
	wentBack := false // A vendor has gone back on its word, so more may stand than the ledger allowed.
	for _, s := range t.sales {
		wentBack = wentBack || s.undoFailed || s.partlyFailed()
		if !s.stands() {
			continue
		}
		other := s.current()
		total += other.price
		swapped := d.how == v1.Succession_SUCCESSION_SWAP && t.deal(d.base).sale == s
		replaced := d.how == v1.Succession_SUCCESSION_REPLACE && t.deal(d.base).sale == s
		if s != d.sale && !s.undoFailed && !swapped && (replaced || other.slot.overlaps(d.slot)) {
			t.fail(checkOneEffect, "%s has both %s for %v, and %s for %v", t.task, other.token, other.slot, d.token, d.slot)
		}
	}
	if total > t.limit && !wentBack {
		t.fail(checkBudget, "with %s, the effects of %s cost %d of %d", d.token, t.task, total, t.limit)
	}
}

// judgeCancel demands that a cancellation names the whole sale, and that somebody wanted it.
func (t *tour) judgeCancel(d *deal, c *v1.Claim) {
	t.noticeDeadline()
	s := d.sale
	place := slices.Index(s.deals, d)
	// A stale chore may come after the vendor has said KEPT, and does no harm then.
	if s.stands() && !s.firm && slices.Index(s.deals, s.current()) > place {
		t.fail(checkAmend, "%v is cancelled, though %s has amended it", c, s.current().token)
	}
	for _, earlier := range s.deals[:place] {
		carried := slices.ContainsFunc(c.Amended, func(a *v1.Amended) bool {
			return a.Token == earlier.token && slices.Equal(a.Receipt, earlier.receipt())
		})
		if !earlier.failed && !carried {
			t.fail(checkAmend, "the cancellation of %v does not carry %s, which it amended", c, earlier.token)
		}
		t.count("tour: a chain cancelled")
	}
	switch {
	case t.token(d.token).cancelAsked || t.closure.GetCancel():
	case t.askedByEarlierPart(d):
		t.count("tour: cancelled by an earlier part's token")
	case t.swappedFor(d):
		t.count("tour: cancelled after its swap")
	case s.deals[0].cancelOnLoss && t.anyBase(d, t.shaken):
		t.count("tour: cancelled on the loss of its base")
	case s.deals[0].cancelOnLoss:
		t.fail(checkNeeds, "%v is cancelled unasked, though all that it needs stands", c)
	default:
		t.fail(checkSwap, "%v is cancelled unasked, and no swap for it has been confirmed", c)
	}
}

// askedByEarlierPart reports whether a cancel of an earlier part of a sale reaches a deal. It goes through a charge's additions and refunds,
// and through the one amendment that it adopts: one whose Commit never landed, and that nobody had seen committed when the cancel was sent.
func (t *tour) askedByEarlierPart(d *deal) bool {
	for adopted := d; d.how == v1.Succession_SUCCESSION_AMEND; d = t.deal(d.base) {
		record := t.token(d.token)
		askedAt := t.token(d.base).cancelSentAt
		settles := d.vendor == t.bank
		wasFound := d == adopted && !record.commitLanded && (record.committedAt == 0 || record.committedAt >= askedAt)
		if !settles && !wasFound {
			return false
		}
		if askedAt != 0 {
			return true
		}
	}
	return false
}

// swappedFor reports whether a vendor has confirmed a booking that was to take a deal's place.
func (t *tour) swappedFor(old *deal) bool {
	return slices.ContainsFunc(t.sales, func(s *sale) bool {
		d := s.deals[0]
		return d.how == v1.Succession_SUCCESSION_SWAP && d.base == old.token && (d.confirmed || s.undoFailed)
	})
}

// anyBase tests every effect that a deal, or one that it amends, may have been made to need.
func (t *tour) anyBase(d *deal, test func(*deal) bool) bool {
	return slices.ContainsFunc(d.sale.deals, func(part *deal) bool {
		tokens := slices.Concat(t.token(part.token).bases...)
		// A grant that is heard late lists only the bases that are left.
		for _, need := range part.needs {
			for _, s := range t.sales {
				if need.Intent != nil && s.deals[0].slot.subject == need.Intent.Subject && t.token(part.token).lostSome {
					tokens = append(tokens, s.deals[0].token)
				}
			}
		}
		return slices.ContainsFunc(tokens, func(token string) bool { return test(t.deal(token)) })
	})
}

// lost reports whether an effect is no longer what it was when a deal was made.
func (d *deal) lost() bool {
	now := d.sale.current()
	return !d.sale.stands() || now.price != d.price || now.slot != d.slot
}

// shaken reports whether the ledger may have had cause, at any time, to take a deal for lost.
func (t *tour) shaken(d *deal) bool {
	s := d.sale
	changed := slices.ContainsFunc(s.deals, func(part *deal) bool {
		return part.price != d.price || part.slot != d.slot || s.firm && t.swappedFor(part)
	})
	return changed || !s.stands() || s.undoFailed
}
