package reconcile

import (
	"fmt"
	"slices"
	"time"

	"intentledger/internal/tools/backup"
)

// Some fixes cannot be taken back, and would shut out another line of their sale or give it another meaning. Those wait for that line.

// noteUnrecorded gives each sale the findings of its follow-ups that the ledger may lack.
func (c *Comparison) noteUnrecorded() {
	c.unrecorded = map[saleName][]*Finding{}
	for i := range c.Findings {
		f := &c.Findings[i]
		if f.Verdict != ProviderOnly && f.Verdict != Ambiguous || !f.Line.followsUp() || f.Line.purpose == purposeCancel || f.Line.status == failed {
			continue
		}
		if f.Call != nil || len(c.by(c.statement.cell(f.Line, "of")).lines) > 0 {
			name := c.saleNameOf(&Finding{Line: f.Line, Call: f.Call, Fix: Record})
			c.unrecorded[name] = append(c.unrecorded[name], f)
		}
	}
}

// checkOrder is for a cancellation or a follow-up. A cancellation takes what it does not give back for a fee, and a release ends its hold.
func (c *Comparison) checkOrder(f *Finding) error {
	others := c.unrecorded[c.saleNameOf(f)]
	for _, other := range others[:min(len(others), mostCandidates)] {
		switch {
		case other == f, f.Fix == Cancel && other.Line.status == pending: // That may take days, and the sale must not stand meanwhile.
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

// awaitsFollowUp reports whether a line of a finding's sale is pending. Its cancellation's fee cannot be worked out then.
func (c *Comparison) awaitsFollowUp(f *Finding) bool {
	return slices.ContainsFunc(c.unrecorded[c.saleNameOf(f)], func(other *Finding) bool { return other.Line.status == pending })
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
