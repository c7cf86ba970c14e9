package reconcile

import (
	"context"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/taskstore"
)

// A missing line shows that a call was never made only if an operator says that the statement is whole, and that the
// call's worker is gone. That is Options.BarBefore.

// unsentCalls follows the lines' verdicts.
func (c *Comparison) unsentCalls() (unsent []Finding) {
	if c.options.BarBefore.IsZero() {
		return nil
	}
	unplaced, unsure, shown := c.unplacedLines(), c.unsureLines(), c.shownWithoutMoney()
	for _, one := range c.calls {
		if one.State != inDoubt || one.Pending || len(one.lines) > 0 || !c.options.covers(one.ClaimedAtMs) || !time.UnixMilli(one.ClaimedAtMs).Before(c.options.BarBefore) {
			continue
		}
		f := one.finding(LedgerOnly, Bar, "it is in doubt, and the statement has no line for it")
		if line := max(unplaced[reach{}], unplaced[reach{task: one.Task}], unplaced[reach{sale: one.sale()}], unsure.thatMayBe(one)); line != 0 {
			f = one.finding(LedgerOnly, NoFix, "it is in doubt, and line %d may be its own", line)
		} else if one.movesNoMoney() && !shown[one.Purpose] {
			f = one.finding(LedgerOnly, NoFix, "it is in doubt, and the statement shows no such call that moves no money")
		}
		unsent = append(unsent, f)
	}
	return unsent
}

// A reach is the calls of one sale or of one task, or with neither, all.
type reach struct{ sale, task string }

// unplacedLines gives the numbers of lines that match no call, and so may be those of calls in doubt.
func (c *Comparison) unplacedLines() map[reach]int {
	unplaced := map[reach]int{}
	for _, f := range c.Findings {
		switch {
		case f.Call != nil && f.Fix != Confirm:
			unplaced[reach{sale: (&call{ProviderCall: f.Call}).sale()}] = f.Line.Number
		case f.Verdict == ProviderOnly && f.Fix == NoFix:
			unplaced[reach{task: c.taskNamedBy(f.Line)}] = f.Line.Number
		case f.Call == nil && (f.Line.Token == "" || f.Fix == NoFix):
			unplaced[reach{}] = f.Line.Number
		case f.Call == nil && !c.isCallOfItsOwn(&f):
			unplaced[reach{task: c.taskOf(&f)}] = f.Line.Number
		}
	}
	for _, l := range c.statement.Skipped {
		if sale := c.saleOf(&l); sale != nil {
			unplaced[reach{sale: sale.sale()}] = l.Number
		}
	}
	return unplaced
}

// isCallOfItsOwn reports whether a line that is to be recorded can be, under a token that its task was granted.
func (c *Comparison) isCallOfItsOwn(f *Finding) bool {
	route, is := taskstore.RouteOfToken(f.Line.Token)
	if !is || route != taskstore.RouteOf(c.taskOf(f)) {
		return false
	}
	_, err := c.effectOf(f.Line, c.valuesOf(f.Line))
	return err == nil || f.Fix != Import
}

// taskNamedBy is empty unless a line, or that of its sale, has both a token and a task.
func (c *Comparison) taskNamedBy(l *Line) string {
	for _, l := range append([]*Line{l}, c.by(c.statement.cell(l, "of")).lines...) {
		if task := c.statement.cell(l, "task"); task != "" && l.Token != "" {
			return task
		}
	}
	return ""
}

// An unsureLine fits a call only by an id, which calls may share. And that call has another line, or need have none.
type unsureLine struct {
	*Line
	task string
}

type unsureLines []unsureLine

func (c *Comparison) unsureLines() (unsure unsureLines) {
	for _, one := range c.calls {
		for _, l := range one.lines {
			if l.Token != one.Token && l.status != failed && (len(one.lines) > 1 || !c.options.covers(one.ClaimedAtMs)) {
				unsure = append(unsure, unsureLine{l, one.Task})
			}
		}
	}
	return unsure
}

// thatMayBe returns a line's number, or 0.
func (lines unsureLines) thatMayBe(one *call) int {
	for _, l := range lines {
		if one.isOfSort(l.Line) && (l.task == one.Task || one.hasAmount(l.Line)) {
			return l.Number
		}
	}
	return 0
}

// shownWithoutMoney has the purposes for which the statement has a line even if no money moves.
func (c *Comparison) shownWithoutMoney() map[v1.Purpose]bool {
	shown := map[v1.Purpose]bool{}
	for _, l := range c.statement.Lines {
		if l.purpose == purposeHold || l.purpose == purposeRelease || l.Amount != nil && *l.Amount == 0 {
			shown[l.purpose] = true
		}
	}
	return shown
}

func (x fixer) bar(ctx context.Context, f *Finding) (*v1.Claim, error) {
	now, err := x.settle(ctx, f, &v1.Finding{Token: f.Call.Token, Outcome: v1.Outcome_OUTCOME_BARRED})
	if err == nil && now.State != void {
		err = unfit{fmt.Errorf("the claim is now %s", stateOf(now))}
	}
	return now, err
}
