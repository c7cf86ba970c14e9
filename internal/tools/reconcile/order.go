package reconcile

import (
	"fmt"
	"slices"
	"time"

	"intentledger/internal/tools/backup"
)

// Some fixes cannot be taken back, and would shut out another line of their sale or give it another meaning. Those wait for that line.

// admitPendingRefunds lets a pending refund be recorded, as pending, if its sale is about to be cancelled. It could not be afterwards.
func (c *Comparison) admitPendingRefunds() {
	ending := map[saleName]bool{}
	for _, f := range where(c.Findings, func(f Finding) bool { return f.Fix == Cancel || f.Fix != NoFix && f.thenCancel }) {
		ending[c.saleNameOfLine(&f)] = true
	}
	for i, f := range c.Findings {
		if f.Why != notFinal || !f.Line.givesBack() || !c.isUnrecorded(&f) || !ending[c.saleNameOfLine(&f)] {
			continue
		}
		c.Findings[i] = c.unlessInDoubt(c.judgeFollowUp(f.Line, c.saleOf(f.Line)), f.Line)
		c.Findings[i].Why = notFinal + ", and " + c.Findings[i].Why
	}
}

// noteUnrecorded gives each sale the findings of its follow-ups that the ledger may lack.
func (c *Comparison) noteUnrecorded() {
	c.unrecorded = map[saleName][]*Finding{}
	for i := range c.Findings {
		if f := &c.Findings[i]; c.isUnrecorded(f) {
			name := c.saleNameOfLine(f)
			c.unrecorded[name] = append(c.unrecorded[name], f)
		}
	}
}

func (c *Comparison) isUnrecorded(f *Finding) bool {
	if f.Verdict != ProviderOnly && f.Verdict != Ambiguous || !f.Line.followsUp() || f.Line.purpose == purposeCancel || f.Line.status == failed {
		return false
	}
	return f.Call != nil || len(c.by(c.statement.cell(f.Line, "of")).lines) > 0
}

// saleNameOfLine is saleNameOf, whatever the finding's fix.
func (c *Comparison) saleNameOfLine(f *Finding) saleName {
	if f.Fix == Import {
		return saleName{line: f.Line}
	}
	return c.saleNameOf(&Finding{Line: f.Line, Call: f.Call, Fix: Record})
}

func (f *Finding) isPending() bool { return f.Line != nil && f.Line.status == pending }

// checkOrder is for a cancellation or a follow-up. A cancellation takes what it does not give back for a fee, and a release ends its hold.
func (c *Comparison) checkOrder(f *Finding) error {
	others := c.unrecorded[c.saleNameOf(f)]
	for _, other := range others[:min(len(others), mostCandidates)] {
		switch {
		case other == f, f.Fix == Cancel && other.isPending(): // That may take days, and the sale must not stand meanwhile.
		case !other.Fixed && (f.Fix == Cancel || f.Line.purpose == purposeRelease && other.Line.purpose == purposeCapture):
			return unfit{fmt.Errorf("line %d of its sale must be put right first", other.Line.Number)}
		case c.madeAt(f.Line).Equal(c.madeAt(other.Line)) && c.dependOnOrder(f.Line, other.Line):
			return unfit{fmt.Errorf(`line %d changes the span of its sale too, and the column "made-at" does not show which came first`, other.Line.Number)}
		case !other.Fixed && c.madeAt(other.Line).Before(c.madeAt(f.Line)) && c.dependOnOrder(f.Line, other.Line):
			return unfit{fmt.Errorf("line %d of its sale must be put right first", other.Line.Number)}
		}
	}
	return nil
}

// awaitsFollowUp reports whether a line of a finding's sale is pending, and not recorded. Its cancellation's fee cannot be worked out then.
func (c *Comparison) awaitsFollowUp(f *Finding) bool {
	return slices.ContainsFunc(c.unrecorded[c.saleNameOf(f)], func(other *Finding) bool { return other.isPending() && !other.Fixed })
}

// dependOnOrder reports whether both lines give their sale a span, and one gives up what it had before.
func (c *Comparison) dependOnOrder(a, b *Line) bool {
	hasSpan := func(l *Line) bool { return l.purpose == purposeAdd && c.statement.cell(l, "from") != "" }
	moves := func(l *Line) bool {
		yes, _ := backup.ParseYes(c.valuesOf(l), "releases-rest") // Its import reports a bad value.
		return yes
	}
	return hasSpan(a) && hasSpan(b) && (moves(a) || moves(b))
}

// madeAt is zero unless the line has a time that can be read.
func (c *Comparison) madeAt(l *Line) time.Time {
	at, _ := backup.ParseMadeAt(c.statement.cell(l, "made-at"))
	return at
}
