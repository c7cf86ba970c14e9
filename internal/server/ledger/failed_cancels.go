package ledger

import (
	"cmp"
	"fmt"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A sale of 300 and 100 may be two payments, whose cancellation is two refunds. If only that of 100 fails, KEPT or UNDO_FAILED comes with the
// amount that did not go back, and the sale is left with 100 paid.

// isStatedPayment is false below the level at which these rules hold.
func (t rulebook) isStatedPayment(c *claim) bool {
	return c.purpose() != unstated && c.commitSeq != 0 && t.isPayment(c) && t.atStrictLevel()
}

// leavePaid completes the fact in which a cancellation fails, and has left some amount with the provider.
func (x *call) leavePaid(f *fact, c *claim, paid int64) {
	f.status.editDetails(func(d *details) { d.returned = plus(d.returned, c.totals().paid-paid) })
	x.sumUp(c, &f.status)
}

// hearKept completes the fact of a worker's KEPT. If that answers a second try, a third needs a key of its own too.
func (x *call) hearKept(f *fact, c *claim, s *wire.Settlement) {
	if s.Finding.Outcome != v1.Outcome_OUTCOME_KEPT || s.Finding.Manual || s.NoCancel || c.state != cancelling || !x.isStatedPayment(c) {
		return
	}
	if c.details().failedCancels > 0 {
		f.status.editDetails(func(d *details) { d.failedCancels++ })
	}
	if s.Finding.GetAmount() > 0 {
		x.leavePaid(f, c, s.Finding.GetAmount())
	}
}

// awaitsWordOfUndo reports whether a sale stands only because its cancel function has said KEPT. That function may have seen its
// refund fail before the event came, and the event must then do as it would have if it had come first.
func (t rulebook) awaitsWordOfUndo(c *claim) bool {
	const refused = flagKept | flagCancelRefused
	return c.state == committed && c.flags&(refused|flagUndoFailed) == refused && t.isStatedPayment(c) && t.openSuccessor(c) == nil
}

// failPartOfUndo completes the fact of a cancellation's first UNDO_FAILED.
func (x *call) failPartOfUndo(f *fact, c *claim, r *v1.ReportRequest) {
	if r.GetAmount() > 0 && c.state == compensated && f.status.state == duplicate && x.isStatedPayment(c) {
		x.leavePaid(f, c, plus(r.GetAmount(), -f.fee))
		f.status.remember(failedUndo(r), false)
	}
}

// failMoreOfUndo takes word that another of its refunds has failed as well.
func (x *call) failMoreOfUndo(c *claim, r *v1.ReportRequest) {
	if c.state != duplicate || c.details().returned == 0 || c.details().events == "" || c.remembers(failedUndo(r)) {
		return
	}
	f := x.move(c, duplicate, causeReport)
	x.leavePaid(&f, c, plus(c.totals().paid, cmp.Or(r.GetAmount(), c.details().returned)))
	f.status.remember(failedUndo(r), false)
	x.record(&f, nil, c)
}

func failedUndo(r *v1.ReportRequest) string { return eventOf("undo", r.GetAmount(), idIn(r.Receipt)) }

// CancelMark follows the token in the id of a cancellation's chore. It says which of its sale's cancellations that is.
func CancelMark(failedCancels uint32) string {
	if failedCancels == 0 {
		return "c"
	}
	return fmt.Sprint("c", failedCancels)
}

// answersEarlierCancel reports whether a worker answers a cancellation that has failed, although another has begun since.
func (t rulebook) answersEarlierCancel(c *claim, finding *v1.Finding) bool {
	if c.details().failedCancels == 0 || c.stated == nil || c.state == duplicate || finding.Manual || !t.atStrictLevel() {
		return false
	}
	mark := strings.TrimPrefix(finding.ChoreId, finding.Token+".")
	return strings.HasPrefix(mark, CancelMark(0)) && !strings.HasPrefix(mark, CancelMark(c.details().failedCancels)+".")
}
