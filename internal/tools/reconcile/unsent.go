package reconcile

import (
	"context"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A missing line shows that a call was never made only if an operator says that the statement is whole, and that the
// call's worker is gone. That is Options.BarBefore.

// unsentCalls follows the lines' verdicts.
func (c *Comparison) unsentCalls() (unsent []Finding) {
	if c.options.BarBefore.IsZero() {
		return nil
	}
	unplaced := map[string]int{} // By sale, or "" for none: a line that may be a call in doubt, though it lacks that one's token.
	for _, f := range c.Findings {
		switch {
		case f.Call != nil && f.Fix != Confirm:
			unplaced[(&call{ProviderCall: f.Call}).sale()] = f.Line.Number
		case f.Call == nil && (f.Line.Token == "" || f.Fix == NoFix):
			unplaced[""] = f.Line.Number
		}
	}
	for _, one := range c.calls {
		if one.State != inDoubt || one.Pending || len(one.lines) > 0 || !c.options.covers(one.ClaimedAtMs) || !time.UnixMilli(one.ClaimedAtMs).Before(c.options.BarBefore) {
			continue
		}
		f := one.finding(LedgerOnly, Bar, "it is in doubt, and the statement has no line for it")
		if line := max(unplaced[""], unplaced[one.sale()]); line != 0 {
			f = one.finding(LedgerOnly, NoFix, "it is in doubt, and line %d may be its own", line)
		}
		unsent = append(unsent, f)
	}
	return unsent
}

func (x fixer) bar(ctx context.Context, f *Finding) (*v1.Claim, error) {
	now, err := x.settle(ctx, f, &v1.Finding{Token: f.Call.Token, Outcome: v1.Outcome_OUTCOME_BARRED})
	if err == nil && now.State != void {
		err = unfit{fmt.Errorf("the claim is now %s", stateOf(now))}
	}
	return now, err
}
