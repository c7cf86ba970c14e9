package reconcile

import (
	"cmp"
	"fmt"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/tools/backup"
)

// otherTerm names what a line with a task or a key says otherwise than a call, or is empty. Two passengers' seats may share an id and a fare.
func (c *Comparison) otherTerm(l *Line, one *call) string {
	cell := func(field string) string { return c.statement.cell(l, field) }
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	if key := backup.ParseKey(cell("key"), one.Purpose); key != nil && one.Key != one.Id && differ(naming.Normalize(*key), naming.Normalize(one.Key)) {
		return "key"
	}
	if cell("task") == "" {
		return ""
	}
	span, err := backup.ParseSpan(cell("from"), cell("to"))
	switch {
	case differ(cell("task"), one.Task):
		return "task"
	case differ(cell("step"), one.Step):
		return "step"
	case differ(naming.Normalize(cell("kind")), one.Intent.GetKind()):
		return "kind"
	case differ(naming.Normalize(cell("subject")), one.Intent.GetSubject()):
		return "subject"
	case err == nil && span != nil && one.Sale == "" && one.Intent.GetSpan() != nil && (span.From != one.Intent.Span.From || span.To != one.Intent.Span.To):
		return "span"
	}
	return ""
}

// comesAfter reports whether a line has a call's sale, or else its slot. The ledger grants that only once the call has its answer.
func (c *Comparison) comesAfter(l *Line, one *call) bool {
	cell := func(field string) string { return c.statement.cell(l, field) }
	if l.followsUp() {
		sale := c.saleOf(l)
		return l.purpose != purposeCancel && sale != nil && (sale.sale() == one.Sale || sale.wasMade() && one.opensSlotOf(sale.Task, sale.Intent))
	}
	span, err := backup.ParseSpan(cell("from"), cell("to"))
	return err == nil && one.opensSlotOf(cell("task"), &v1.Intent{Kind: naming.Normalize(cell("kind")), Subject: naming.Normalize(cell("subject")), Span: span})
}

// opensSlotOf reports whether a call is a sale's first, and its slot overlaps an intent's.
func (c *call) opensSlotOf(task string, other *v1.Intent) bool {
	own, span := c.Intent.GetSpan(), other.GetSpan()
	sameTopic := task == c.Task && other.GetKind() == c.Intent.GetKind() && other.GetSubject() == c.Intent.GetSubject()
	return c.Sale == "" && sameTopic && (own == nil || span != nil && span.From < own.To && own.From < span.To)
}

// units is what the lines that have calls show of a statement's unit.
type units struct {
	agreeing int
	offLine  int            // One that is ten times off, or more.
	off      map[string]int // The same, by sale.
}

func tenTimesOff(a, b int64) bool { return a != 0 && b != 0 && max(a/b, b/a) >= 10 }

func (u *units) compare(l *Line, one *call) {
	switch {
	case l.Amount == nil || one.GetAmount() == 0:
	case one.hasAmount(l):
		u.agreeing++
	case tenTimesOff(*l.Amount, *one.Amount):
		if u.off == nil {
			u.off = map[string]int{}
		}
		u.offLine, u.off[one.sale()] = l.Number, l.Number
	}
}

// doubtAboutUnit is empty unless the amount that a finding would record may be in another unit or currency than it is taken for.
func (c *Comparison) doubtAboutUnit(f *Finding) string {
	l, off := f.Line, c.units.off[cmp.Or(f.Call.GetSale(), f.Call.GetToken())]
	if len(c.units.off) > c.units.agreeing {
		off = cmp.Or(off, c.units.offLine)
	}
	_, hasDefault := c.statement.format.Decimals[""]
	byCurrency := len(c.statement.format.Decimals) > 1 || len(c.statement.format.Decimals) == 1 && !hasDefault
	switch {
	case l.ownAmount() == 0, f.Fix == Cancel && l.purpose != purposeCancel:
	case off != 0:
		return fmt.Sprintf("line %d is at least ten times off, so this amount may be too; check --decimals", off)
	case f.Call == nil && l.currency == "" && (l.symbol != "" || byCurrency):
		return `the ledger lacks its sale, and its currency is unclear; add a column "currency"`
	}
	return ""
}
