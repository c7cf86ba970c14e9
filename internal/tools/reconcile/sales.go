package reconcile

import (
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/backup"
)

// These judge a sale's line together with the lines that follow it up.

// A fate is what a statement shows to have become of a sale that the ledger lacks.
type fate uint8

const (
	stands    fate = iota
	undone         // It was cancelled, or released with nothing captured.
	givenBack      // All its money was, by a refund that no key tells from a cancellation.
)

func (l *Line) followsUp() bool {
	return l.purpose == purposeCancel || backup.IsFollowUp(&v1.Terms{Purpose: l.purpose})
}

// followUpsOf returns the lines that name a line as their sale, and are no call's.
func (c *Comparison) followUpsOf(l *Line) []*Line {
	lines := c.by(l.Token).followUps
	if l.ID != l.Token {
		lines = slices.Concat(lines, c.by(l.ID).followUps)
	}
	return lines
}

func (c *Comparison) finalFollowUps(l *Line) []*Line {
	return where(c.followUpsOf(l), func(other *Line) bool { return other.status == made })
}

// endedAfterUse reports whether a sale has been cancelled, and money has come back or another call has followed it up.
func (c *Comparison) endedAfterUse(l *Line) bool {
	usesIt := func(other *Line) bool { return other.purpose != purposeCancel || other.givesBack() }
	return anyHas(c.finalFollowUps(l), purposeCancel) && slices.ContainsFunc(c.followUpsOf(l), usesIt)
}

func anyHas(lines []*Line, purpose v1.Purpose) bool {
	return slices.ContainsFunc(lines, func(l *Line) bool { return l.purpose == purpose })
}

func (c *Comparison) fateOf(l *Line) fate {
	followUps := c.finalFollowUps(l)
	if l.status == cancelled || anyHas(followUps, purposeCancel) || anyHas(followUps, purposeRelease) && !anyHas(followUps, purposeCapture) {
		return undone
	}
	paid, unkeyed := int64(0), false
	for _, part := range append(followUps, l) {
		if part.Amount != nil && part.purpose != purposeHold {
			paid, unkeyed = paid+*part.Amount, unkeyed || part != l && part.givesBack() && c.statement.cell(part, "key") == ""
		}
	}
	if paid <= 0 && unkeyed {
		return givenBack
	}
	return stands
}

// canImport reports whether a sale's line says enough for that. Only a held ledger takes word of a cancellation that it did not ask for.
func (c *Comparison) canImport(l *Line) bool {
	named := c.statement.cell(l, "task") != "" && c.statement.cell(l, "kind") != "" && l.Amount != nil
	fate := c.fateOf(l)
	return named && (fate == stands || fate == undone && c.isHeld(l))
}

// judgeSale is for a line that opens a sale, amends one, or cancels one that the ledger lacks. sale is the one that it names, if any.
func (c *Comparison) judgeSale(l *Line, sale *call) Finding {
	const shownUndone = "the ledger has no such sale, and the statement shows it undone"
	switch of := c.statement.cell(l, "of"); {
	case l.purpose == purposeCancel && len(c.by(of).lines) == 0:
		return sale.finding(ProviderOnly, NoFix, `the column "of" does not name one sale`)
	case l.purpose == purposeCancel && slices.ContainsFunc(c.by(of).lines, c.canImport):
		return sale.finding(ProviderOnly, Cancel, shownUndone)
	case l.purpose == purposeCancel, c.fateOf(l) != stands && !c.canImport(l):
		return sale.finding(ProviderOnly, NoFix, shownUndone)
	case c.statement.cell(l, "amends") != "" && !l.givesBack():
		return sale.finding(Ambiguous, NoFix, "it amends a sale, and its amount may be the change or the new total; import it with the new total")
	case l.givesBack(), sale != nil, of != "":
		return sale.finding(ProviderOnly, NoFix, `it follows up a sale, and the column "purpose" does not say how`)
	case !c.canImport(l):
		return sale.finding(ProviderOnly, NoFix, "the ledger has no such call")
	}
	f := sale.finding(ProviderOnly, Import, "the ledger has no such call")
	f.thenCancel = l.status == cancelled
	return f
}

// judgeRefunded matches unless a line has the status "refunded", and neither side has given any of its sale's money back.
func (c *Comparison) judgeRefunded(l *Line, calls []*call) Finding {
	if !strings.EqualFold(c.statement.cell(l, "status"), "refunded") || l.givesBack() || l.purpose == purposeCancel || len(calls) > 1 {
		return match
	}
	var one *call
	shown := c.fateOf(l) != stands || slices.ContainsFunc(c.finalFollowUps(l), (*Line).givesBack)
	if len(calls) == 1 {
		one = calls[0]
		isRefund := func(part *call) bool { return part.GetAmount() < 0 && part.wasMade() }
		shown = one.saleIsCancelled() || c.refunds[one.sale()] || c.cancellations[one.sale()] != nil || slices.ContainsFunc(c.followUps[one.sale()], isRefund)
	}
	if shown {
		return match
	}
	f := one.finding(Differs, NoFix, "the statement has it as refunded, and neither side has the refund; export that line too")
	f.Line = l
	return f
}

// mayBeOwed reports whether a held ledger may have forgotten a step's follow-up that failed, and nothing has made that anew. sale may be nil.
func (c *Comparison) mayBeOwed(l *Line, sale *call) bool {
	key := backup.ParseKey(c.statement.cell(l, "key"), l.purpose)
	if !c.isHeld(l) || key == nil || !l.followsUp() || l.purpose == purposeCancel {
		return false
	}
	lineRemakes := func(other *Line) bool {
		return other.tookEffect() && other.purpose == l.purpose && c.statement.cell(other, "key") == c.statement.cell(l, "key")
	}
	callRemakes := func(one *call) bool { return one.Purpose == l.purpose && one.Key == *key && one.wasMade() }
	return !slices.ContainsFunc(c.by(c.statement.cell(l, "of")).followUps, lineRemakes) && (sale == nil || !slices.ContainsFunc(c.followUps[sale.sale()], callRemakes))
}
