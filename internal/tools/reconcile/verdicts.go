package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/backup"
)

// These judge one line. A line earns a Fix only if it is final, and nothing else on either side could be meant.

var match = Finding{Verdict: Matches}

func (c *call) finding(verdict Verdict, fix Fix, format string, args ...any) Finding {
	f := Finding{Verdict: verdict, Fix: fix, Why: fmt.Sprintf(format, args...)}
	if c != nil {
		f.Call = c.ProviderCall
	}
	return f
}

// otherThan returns another of some lines that took effect, or nil.
func otherThan(l *Line, lines []*Line) *Line {
	if i := slices.IndexFunc(lines, func(other *Line) bool { return other != l && other.tookEffect() }); i >= 0 {
		return lines[i]
	}
	return nil
}

// contrary returns a line that has the same id as failed, if l has it as made, or the reverse. Either may be the later.
func contrary(l *Line, lines []*Line) *Line {
	for _, other := range lines {
		if l.ID != "" && other.ID == l.ID && min(l.status, other.status) == made && max(l.status, other.status) == failed {
			return other
		}
	}
	return nil
}

// judgePair is for a line and the one call that it fits.
func (c *Comparison) judgePair(l *Line, one *call) Finding {
	other, otherID := otherThan(l, one.lines), l.ID != "" && one.Id != "" && l.ID != one.Id && !one.awaitsID()
	reversal, givenBack := contrary(l, one.lines), c.givenBack(one)
	leftOut := one.Sale != "" && givenBack != nil && !one.isCountedIn(sumReturned(givenBack))
	switch {
	case !l.mayBeIn(one.Currency):
		return one.inOtherCurrency(l)
	case l.Token != "" && len(c.by(l.Token).calls) == 0 && one.ClaimedAtMs < c.options.Since.UnixMilli():
		return one.finding(Ambiguous, NoFix, "the call with its id has another token, and is from before --since")
	case l.Token != one.Token && c.otherTerm(l, one) != "":
		return one.finding(Ambiguous, NoFix, "the call with its id has another %s; if the line is another call, import it", c.otherTerm(l, one))
	case reversal != nil && !one.Ended:
		return one.finding(Ambiguous, NoFix, "line %d has its id as %v", reversal.Number, reversal.status)
	case l.status == failed && !otherID && (other == nil || reversal != nil) && givenBack != nil && (one.Sale == "" || one.wasMade() && one.isCountedIn(sumReturned(givenBack))):
		return one.finding(Differs, NoFix, "the statement has it as failed, and line %d gives the sale back as if it had not", givenBack[0].Number)
	case other != nil && !l.tookEffect(), otherID && l.status == failed: // It is an earlier stage, or an earlier try.
		return match
	case other != nil && other.ID == l.ID && l.status == made && other.status == cancelled:
		return match
	case otherID:
		return one.finding(Differs, NoFix, "the ledger has the id %s for this token, so the call may have been made twice", one.Id)
	case other != nil && (other.ID == l.ID && other.status == l.status || other.ID != l.ID && l.ID != one.Id):
		return one.finding(Ambiguous, NoFix, "line %d has this call too, so it may have been made twice", other.Number)
	case l.tookEffect() && givenBack != nil && one.saleIsCancelled() && one.Amount != nil && !one.hasAmount(l):
		return one.withOtherAmount(l)
	case one.Ended && (reversal != nil || one.Sale == "" && c.cancellations[one.sale()] != nil): // The statement shows its end too.
		return match
	case l.status == made:
		return judgeMade(l, one)
	case l.status == pending && (one.State == void || one.Ended):
		return one.finding(Differs, NoFix, "the statement has it as pending, and the ledger as never made or ended")
	case l.status == pending && one.Amount != nil && !one.hasAmount(l):
		return one.withOtherAmount(l)
	case l.status == pending && c.isHeld(l) && one.Pending && one.Sale == "" && sumReturned(givenBack) > 0:
		return one.finding(Differs, Confirm, "the ledger has it as pending, and line %d gives its money back", givenBack[0].Number)
	case l.status == pending && c.isHeld(l) && one.isOpen() && one.isStatedFollowUp() && one.GetAmount() < 0: // Later calls may have passed it.
		return one.finding(Differs, Confirm, "the ledger has yet to hear that it is pending")
	case l.status == pending, one.State == void, one.Ended, one.saleIsCancelled() && !leftOut && (l.status == cancelled || !l.givesBack()):
		return match
	case l.status == cancelled && one.Sale == "" && (one.isOpen() || one.Pending) && len(c.finalFollowUps(l)) > 0:
		f := one.finding(Differs, Confirm, "the ledger has yet to hear that it was made, and then cancelled")
		f.thenCancel = true
		return f
	case l.status == cancelled && one.Sale == "":
		return one.finding(Differs, Cancel, "the statement has it as cancelled, and the ledger has not")
	case one.Amount != nil && !one.hasAmount(l):
		return one.finding(Ambiguous, NoFix, "a call of %d has %v, and the ledger's was for %d", *l.Amount, l.status, *one.Amount)
	case one.Id != "" && one.Id == l.ID, c.failedInDoubt(one): // By its token alone, it may be a try that another has made good.
		return one.finding(Differs, End, "the statement has it as %v, and the ledger has not", l.status)
	}
	return one.finding(Differs, NoFix, "the statement has a call with its token as %v, and the ledger has not", l.status)
}

// failedInDoubt reports whether a held ledger has a call in doubt that has failed, and was followed by another. Only that shows that no later try had its token.
func (c *Comparison) failedInDoubt(one *call) bool {
	mayStand := func(l *Line) bool { return l.status != failed || l.Token != one.Token }
	if !c.holds.mayHave(one.Task) || !one.isOpen() || len(one.lines) == 0 || slices.ContainsFunc(one.lines, mayStand) {
		return false
	}
	for i := range c.statement.Lines {
		if l := &c.statement.Lines[i]; c.hasNewToken(l) && c.comesAfter(l, one) {
			return true
		}
	}
	return false
}

func (c *Comparison) hasNewToken(l *Line) bool {
	return isToken(l.Token) && len(c.by(l.Token).calls) == 0
}

func judgeMade(l *Line, one *call) Finding {
	fix := Confirm
	if one.Total != nil && !one.hasAmount(l) || one.Amount == nil && one.Sale != "" { // The line's may be the change, or the total.
		fix = NoFix
	}
	switch {
	case one.Ended:
		return one.finding(Differs, NoFix, "the ledger has been told that it ended")
	case one.isOpen():
		return one.finding(Differs, fix, "the ledger has yet to hear that it was made")
	case one.State == void:
		return one.finding(Differs, fix, "the ledger took it for never made, and cancels it once it is confirmed")
	case one.Pending:
		return one.finding(Differs, fix, "the ledger has it as pending")
	case one.Amount == nil:
		return one.finding(Differs, NoFix, "the ledger does not know its amount")
	case !one.hasAmount(l) && one.Purpose != purposeRelease:
		return one.withOtherAmount(l)
	case one.isUncounted():
		return one.finding(Differs, Keep, "the ledger has found it, but counts it only once it is adopted")
	}
	return match
}

func (c *call) withOtherAmount(l *Line) Finding {
	return c.finding(Differs, NoFix, "the statement has %d, and the ledger %d", *l.Amount, *c.Amount)
}

func (c *call) inOtherCurrency(l *Line) Finding {
	return c.finding(Differs, NoFix, "the statement has it in %s, and the ledger in %s", cmp.Or(l.currency, l.symbol), c.Currency)
}

// givenBack returns the lines by which a sale's cancellation has moved money.
func (c *Comparison) givenBack(part *call) []*Line {
	if lines := where(c.cancellations[part.sale()], func(l *Line) bool { return l.status == made && l.Amount != nil }); len(lines) > 0 {
		return lines
	}
	return nil
}

func sumReturned(lines []*Line) (sum int64) {
	for _, l := range lines {
		sum -= *l.Amount
	}
	return sum
}

// isCountedIn reports whether a cancellation that gave back some amount has counted on a follow-up.
func (c *call) isCountedIn(returned int64) bool {
	without := c.SalePaid
	if c.State != found {
		without -= c.GetAmount()
	}
	return c.saleIsCancelled() && !c.Pending || c.Amount == nil || *c.Amount < 0 && returned == without+*c.Amount || *c.Amount > 0 && returned > without
}

// unlessInDoubt gives a finding its line, and takes its fix away if that is in doubt.
func (c *Comparison) unlessInDoubt(f Finding, l *Line) Finding {
	f.Line = l
	if doubt := c.doubtAboutFix(&f); doubt != "" {
		f.Verdict, f.Fix, f.Why = Ambiguous, NoFix, doubt
	}
	return f
}

// doubtAboutFix is empty unless a finding has a fix, and its line could mean something else.
func (c *Comparison) doubtAboutFix(f *Finding) string {
	l, one := f.Line, &call{ProviderCall: f.Call}
	switch bad := c.badLineWith(l.Token, l.ID); {
	case f.Fix == NoFix:
		return ""
	case bad != 0:
		return fmt.Sprintf("line %d has its token or id too, and cannot be read", bad)
	case l.purpose == purposeRefund && c.statement.refundSigns[-1] && c.statement.refundSigns[+1]:
		return "the statement has refunds of both signs, so this may be the reversal of one"
	case f.Fix == Record, f.Fix == Import, f.Fix == Cancel && (f.Call == nil || c.doubtAboutUnit(f) != ""):
		return c.doubtAboutUnit(f)
	}
	onlyByID, until := l.Token != one.Token, c.options.Until
	repriced := f.Fix == Confirm && one.GetAmount() != 0 && !one.hasAmount(l)
	switch {
	case onlyByID && !until.IsZero() && one.ClaimedAtMs >= until.UnixMilli():
		return "the call is from after --until, so the line may be an earlier try with its id"
	case onlyByID && until.IsZero() && f.Fix == End:
		return "it has failed, but may be an earlier try with the call's id; give --until to show that the statement is the newer"
	case repriced && onlyByID && l.purpose == noPurpose:
		return fmt.Sprintf("it has %d for a call of %d, and neither a token nor a purpose to show that it is that call", *l.Amount, *one.Amount)
	case repriced && tenTimesOff(*l.Amount, *one.Amount):
		return fmt.Sprintf("it has %d for a call of %d; check --decimals, or settle the call by hand", *l.Amount, *one.Amount)
	case f.Fix == Cancel && c.wouldNotGo(one):
		return "its provider has refused or failed a cancellation of this sale, which may be this one"
	}
	return ""
}

// wouldNotGo reports whether the ledger has a sale as standing in spite of a cancellation.
func (c *Comparison) wouldNotGo(sale *call) bool {
	isDuplicate := func(part *call) bool { return part.State == duplicate }
	return isDuplicate(sale) || slices.ContainsFunc(c.followUps[sale.sale()], isDuplicate)
}

// twinOf returns a call that a follow-up's line may be, though they have no token or id in common, or nil.
func (c *Comparison) twinOf(l *Line, sale *call) *call {
	if sale == nil {
		return nil
	}
	key := *cmp.Or(backup.ParseKey(c.statement.cell(l, "key"), l.purpose), &l.ID)
	for _, one := range c.followUps[sale.sale()] {
		unshown := len(one.lines) == 0 && (one.wasMade() || one.isOpen()) && !c.isEarlierCall(one, l)
		hasFailed := one.Ended || one.State == void && c.hasNewToken(l) || c.failedInDoubt(one) || one.Id != "" && slices.ContainsFunc(one.lines, func(own *Line) bool { return own.status == failed && own.ID == one.Id })
		isAnother := one.Id != "" && l.ID != "" || c.hasNewToken(l)
		if unshown && one.isOfSort(l) && one.hasAmount(l) || one.Purpose == l.purpose && one.Key == key && (!hasFailed || !isAnother) {
			return one
		}
	}
	return nil
}

// isEarlierCall reports whether a follow-up belongs on an earlier statement, and a line has both an id and a key of its own.
func (c *Comparison) isEarlierCall(one *call, l *Line) bool {
	return one.ClaimedAtMs < c.options.Since.UnixMilli() && one.Id != "" && l.ID != "" && c.statement.cell(l, "key") != ""
}

// judgeUnknown is for a line that fits no call.
func (c *Comparison) judgeUnknown(l *Line) Finding {
	sale := c.saleOf(l)
	switch {
	case sale == nil:
	case !l.mayBeIn(sale.Currency):
		return sale.inOtherCurrency(l)
	case l.status != pending && l.cancels(sale):
		return c.judgeCancellation(l, sale)
	}
	other := otherThan(l, c.by(l.Token).lines)
	if other == nil {
		other = otherThan(l, c.by(l.ID).lines)
	}
	switch reversal := contrary(l, c.by(l.ID).lines); {
	case reversal != nil:
		return sale.finding(Ambiguous, NoFix, "line %d has its id as %v", reversal.Number, reversal.status)
	case l.status == cancelled && sale == nil && !l.followsUp() && (other == nil || other.status == made && other.ID == l.ID):
		return c.judgeSale(l, nil)
	case l.status == failed && c.mayBeOwed(l, sale):
		return sale.finding(ProviderOnly, NoFix, "a step has made it and it has failed, so it may still be owed; make it anew after the release")
	case l.status == failed, l.status == cancelled && (sale != nil || l.followsUp()), other != nil && (l.status == pending || l.status == made && other.status == cancelled && other.ID == l.ID):
		return match // Nothing stands on either side, or the other line speaks for both.
	case l.status == pending:
		return c.judgePending(l, sale)
	case other != nil:
		return sale.finding(Ambiguous, NoFix, "line %d has its token or id too", other.Number)
	case backup.IsFollowUp(&v1.Terms{Purpose: l.purpose}):
		return c.judgeFollowUp(l, sale)
	}
	return c.judgeSale(l, sale)
}

// judgePending has a held ledger record a call that it lacks, as pending. Otherwise its step's retry would make it again.
func (c *Comparison) judgePending(l *Line, sale *call) Finding {
	const notFinal = "it is not final yet"
	endsIt := func(other *Line) bool { return other.status == failed && other.ID == l.ID }
	endsSale := l.purpose == purposeCancel || l.purpose == purposeRelease || sale != nil && l.cancels(sale)
	stands := sale != nil && !sale.saleIsCancelled() || sale == nil && slices.ContainsFunc(c.by(c.statement.cell(l, "of")).lines, c.canImport)
	switch {
	case !c.isHeld(l) || slices.ContainsFunc(c.by(cmp.Or(l.ID, l.Token)).lines, endsIt):
		return sale.finding(ProviderOnly, NoFix, notFinal)
	case l.purpose == purposeCancel && stands:
		return sale.finding(ProviderOnly, Cancel, notFinal+", so its sale is only listed as DISPUTED")
	case endsSale:
		return sale.finding(ProviderOnly, NoFix, notFinal)
	}
	judge := c.judgeSale
	if l.followsUp() {
		judge = c.judgeFollowUp
	}
	f := judge(l, sale)
	f.Why = notFinal + ", and " + f.Why
	return f
}

func (c *Comparison) judgeCancellation(l *Line, sale *call) Finding {
	withMoney, shown := c.givenBack(sale), c.cancellations[sale.sale()]
	returned := sumReturned(withMoney)
	// With no id, a failure may be an earlier try or this one's end.
	undoesIt := func(other *Line) bool { return other.status == failed && other.cancels(sale) && other.ID == l.ID }
	failures := where(c.by(cmp.Or(l.ID, l.Token)).lines, undoesIt)
	switch other, key := otherThan(l, withMoney), c.statement.cell(l, "key"); {
	case l.status == failed && sale.GetReturned() != 0 && !sale.Ended && shown == nil:
		return sale.finding(Differs, NoFix, "it has failed, and the ledger has this sale as cancelled")
	case l.status == cancelled && !sale.saleIsCancelled() && shown == nil:
		return sale.finding(Ambiguous, NoFix, "either the sale or its cancellation was cancelled, and the ledger has the sale as standing")
	case l.status == failed && c.isHeld(l) && shown == nil && sale.wasMade() && !sale.saleIsCancelled() && !sale.Ended:
		return c.judgeFailedCancellation(l, sale)
	case l.status != made:
		return match
	case len(failures) > 0:
		return sale.finding(Ambiguous, NoFix, "line %d has this cancellation as failed", failures[0].Number)
	case l.purpose == purposeRefund && key != "" && !strings.EqualFold(key, "none") && anyHas(withMoney, purposeCancel): // It is a call of its own.
		return c.judgeFollowUp(l, sale)
	case sale.saleIsCancelled() && (l.Amount == nil || returned == *sale.Returned):
		return match
	case sale.saleIsCancelled():
		return sale.finding(Differs, NoFix, "the statement gives back %d of this sale beside its refunds, and its cancellation gave back %d", returned, *sale.Returned)
	case other != nil:
		return sale.finding(Ambiguous, NoFix, "line %d cancels this sale too", other.Number)
	}
	return sale.finding(Differs, Cancel, "the statement has this sale as cancelled, and the ledger has not")
}

// judgeFollowUp is for a refund or the like. sale is nil if the ledger has none.
func (c *Comparison) judgeFollowUp(l *Line, sale *call) Finding {
	switch key, twin := c.statement.cell(l, "key"), c.twinOf(l, sale); {
	case sale == nil && len(c.by(c.statement.cell(l, "of")).lines) == 0:
		return sale.finding(ProviderOnly, NoFix, `the column "of" does not name one sale`)
	case sale != nil && c.cameWithCapture(l, sale):
		return match
	case twin != nil:
		return sale.finding(Ambiguous, NoFix, "it may be the call %s, which has its sale, and its key or amount", twin.Token)
	case key == "" && (l.ID == "" || c.statement.cell(l, "step") != "" || l.Token != "" && len(c.by(l.Token).calls) == 0):
		return sale.finding(ProviderOnly, NoFix, `a step has made it, and would make it again unless the column "key" has that step's key, or "none"`)
	}
	return sale.finding(ProviderOnly, Record, "it was made outside the ledger")
}

// cameWithCapture reports whether a line is the release that one of its sale's captures has made.
func (c *Comparison) cameWithCapture(l *Line, sale *call) bool {
	releasedRest := func(part *call) bool {
		isMade := part.wasMade() || part.isOpen() && slices.ContainsFunc(part.lines, (*Line).tookEffect)
		return part.Purpose == purposeCapture && part.ReleasesRest && isMade
	}
	return l.purpose == purposeRelease && slices.ContainsFunc(c.followUps[sale.sale()], releasedRest)
}

// judgeFailedCancellation is for a sale that stands in a held ledger. That may have forgotten the failure, which has used up a key.
func (c *Comparison) judgeFailedCancellation(l *Line, sale *call) Finding {
	const forgotten = "a cancellation has failed, and the ledger would give the next one the same key"
	failures := c.failedCancels[sale.sale()]
	if l.ID != "" && slices.Contains(failures, l.ID) {
		return match
	}
	c.failedCancels[sale.sale()] = append(failures, l.ID)
	switch {
	case len(failures) < int(sale.FailedCancels):
		return match
	case sale.FailedCancels > 0 || c.wouldNotGo(sale): // It cannot say which line it knows.
		return sale.finding(Differs, NoFix, forgotten+"; cancel the sale at its provider, and settle it as cancelled")
	}
	return sale.finding(Differs, Cancel, forgotten)
}
