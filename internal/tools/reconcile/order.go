package reconcile

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"intentledger/internal/server/ledger/naming"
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
	return c.givesSpan(a) && c.givesSpan(b) && (c.moves(a) || c.moves(b))
}

func (c *Comparison) givesSpan(l *Line) bool {
	return l.purpose == purposeAdd && c.statement.cell(l, "from") != ""
}

func (c *Comparison) moves(l *Line) bool {
	yes, _ := backup.ParseYes(c.valuesOf(l), "releases-rest") // Its import reports a bad value.
	return yes && c.givesSpan(l)
}

// sortFixes orders those of a task. If a stay was moved, another may have had its nights before or since. Calls are then
// recorded in the order of their times, or else the sales that were moved come first.
func (x fixer) sortFixes(fixes []*Finding) {
	moved, dated := map[saleName]bool{}, true
	at, latest := map[*Finding]time.Time{}, map[saleName]time.Time{}
	for _, f := range where(fixes, func(f *Finding) bool { return f.Fix == Import || f.Fix == Record }) {
		sale := x.saleNameOf(f)
		if at[f] = x.madeAt(f.Line); at[f].After(latest[sale]) {
			latest[sale] = at[f]
		}
		if dated = dated && !at[f].IsZero(); x.moves(f.Line) {
			moved[sale] = true
		}
	}
	for _, f := range where(fixes, func(f *Finding) bool { return f.Fix == Cancel }) {
		at[f] = latest[x.saleNameOf(f)] // As early as it can be, since a swap books before it cancels.
	}
	if !dated || len(moved) == 0 {
		clear(at)
	}
	late := x.lateSales(fixes, moved)
	slices.SortStableFunc(fixes, func(a, b *Finding) int {
		return cmp.Or(at[a].Compare(at[b]), slices.Compare(x.rankOfSale(a, moved, late), x.rankOfSale(b, moved, late)), slices.Compare(x.rankInSale(a), x.rankInSale(b)))
	})
}

// lateSales returns those that may have taken an undone sale's slot, and would otherwise come first: a stay that the ledger has
// and that has only grown, and a sale with no needs whose forerunner had some.
func (x fixer) lateSales(fixes []*Finding, moved map[saleName]bool) map[saleName]bool {
	late, undoneKinds, needyKinds := map[saleName]bool{}, map[string]bool{}, map[string]bool{}
	for _, f := range where(fixes, func(f *Finding) bool { return f.Fix == Import && x.fateOf(f.Line) != stands }) {
		kind := naming.Normalize(x.statement.cell(f.Line, "kind"))
		undoneKinds[kind], needyKinds[kind] = true, needyKinds[kind] || x.statement.cell(f.Line, "needs") != ""
	}
	for _, f := range fixes {
		switch sale := x.saleNameOf(f); {
		case f.Fix == Import:
			late[sale] = needyKinds[naming.Normalize(x.statement.cell(f.Line, "kind"))] && x.fateOf(f.Line) == stands
		case f.Fix == Record && f.Call != nil && x.givesSpan(f.Line):
			late[sale] = undoneKinds[f.Call.Intent.GetKind()] && !moved[sale]
		}
	}
	for _, f := range where(fixes, func(f *Finding) bool { return f.Fix == Cancel && !f.isPending() || f.thenCancel }) {
		delete(late, x.saleNameOf(f))
	}
	return late
}

// rankOfSale puts the fixes of sales that the ledger has first. Each other sale then gets all of its own: bookings
// before what needs them, and a sale that was undone or moved before the one that took its slot.
func (x fixer) rankOfSale(f *Finding, moved, late map[saleName]bool) []int {
	const known, wasUndone, wasMoved, standing, afterNeeds = 0, 1, 2, 3, 3
	name := x.saleNameOf(f)
	sale, place := name.line, standing
	switch {
	case f.Fix == Record && sale == nil && late[name]:
		return []int{wasMoved, 0}
	case f.Fix != Import && x.saleLine(f) == nil:
		return []int{known, 0}
	case x.fateOf(sale) != stands:
		place = wasUndone
	case moved[name]:
		place = wasMoved
	}
	if x.statement.cell(sale, "needs") != "" || late[name] {
		place += afterNeeds
	}
	return []int{place, sale.Number}
}

// rankInSale keeps follow-ups of one purpose in the order of their times, since a step whose call seems to have been followed by another's is undone.
func (x fixer) rankInSale(f *Finding) []int64 {
	rank := []int64{int64(slices.Index(fixOrder, f.Fix)), 0}
	switch {
	case f.isPending(): // It might hold up the others.
		rank[1] = math.MaxInt64
	case f.Fix == Record: // A capture comes before its hold's release. A refund comes last, or it could pass for a fall in price.
		rank = append(rank, int64(f.Line.purpose), x.madeAt(f.Line).UnixMicro())
	case f.Fix == Cancel && f.Line.purpose != purposeCancel: // Only the cancellation's own line shows a fee.
		rank[1] = 1
	}
	return rank
}

// putRivalsLast returns the pending sales that could take a final one's slot. They may yet fail, so they wait while any other fix succeeds.
// So do pending cancellations, since a dispute would hold up the other lines.
func (x fixer) putRivalsLast(fixes []*Finding) map[*Finding]bool {
	finalKinds, rivals := map[string]bool{}, map[*Finding]bool{}
	sales := where(fixes, func(f *Finding) bool { return f.Fix == Import && x.fateOf(f.Line) == stands })
	for _, f := range sales {
		if !f.isPending() {
			finalKinds[x.statement.cell(f.Line, "kind")] = true
		}
	}
	for _, f := range sales {
		rivals[f] = f.isPending() && finalKinds[x.statement.cell(f.Line, "kind")]
	}
	for _, f := range where(fixes, func(f *Finding) bool { return f.Fix == Cancel && f.isPending() }) {
		rivals[f] = true
	}
	copy(fixes, slices.Concat(where(fixes, func(f *Finding) bool { return !rivals[f] }), where(fixes, func(f *Finding) bool { return rivals[f] })))
	return rivals
}

// madeAt is zero unless the line has a time that can be read.
func (c *Comparison) madeAt(l *Line) time.Time {
	at, _ := backup.ParseMadeAt(c.statement.cell(l, "made-at"))
	return at
}
