package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A sale of 300 and 100 may be two payments, whose cancellation is two refunds. If only that of 100 fails, KEPT or UNDO_FAILED comes with the
// amount that did not go back, and the sale is left with 100 paid.

func (t rulebook) isStatedPayment(c *claim) bool {
	return c.purpose() != unstated && c.commitSeq != 0 && t.isPayment(c)
}

// mayGoBackInPart reports whether a cancellation of a claim can say how much of it is left.
func (t rulebook) mayGoBackInPart(c *claim) bool {
	return c.purpose() != unstated && (c.commitSeq != 0 || t.graph.amendedBy(c.at) == 0)
}

// halfCancelled reports whether a sale stands with only what a cancellation has left of it, and no person has looked at it yet.
func (s *status) halfCancelled() bool {
	return s.details().returned > 0 && s.flags.has(flagCancelRefused)
}

// leavePaid completes the fact in which a cancellation fails, and has left some amount with the provider.
func (x *call) leavePaid(f *fact, c *claim, paid int64) {
	f.status.editDetails(func(d *details) { d.returned = plus(d.returned, c.totals().paid-paid) })
	x.sumUp(c, &f.status)
}

// leaveUnreturned is leavePaid for what a cancellation has failed to give back of the amount that it began with. A refund may have failed since.
func (x *call) leaveUnreturned(f *fact, c *claim, unreturned int64) {
	began, was := c.status, claimed
	for at := c.at; at <= c.last; {
		var move fact
		if at = x.read(at, &move); move.kind != factMoved || move.claim != c.at {
			continue
		}
		if move.status.state == cancelling && was != cancelling {
			began = move.status
		}
		was = move.status.state
	}
	failedRefunds := max(c.totals().paid-began.totals().paid, 0)
	x.leavePaid(f, c, plus(unreturned, failedRefunds))
}

// hearKept completes the fact of a worker's KEPT. If that answers a second try, a third needs a key of its own too.
func (x *call) hearKept(f *fact, c *claim, s *wire.Settlement) {
	if s.Finding.Outcome != v1.Outcome_OUTCOME_KEPT || s.Finding.Manual || s.NoCancel || c.state != cancelling || !x.mayGoBackInPart(c) {
		return
	}
	if c.details().failedCancels > 0 {
		f.status.editDetails(func(d *details) { d.failedCancels++ })
	}
	if s.Finding.GetAmount() > 0 {
		x.leaveUnreturned(f, c, s.Finding.GetAmount())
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
	if !c.isLeaving() || f.status.state != duplicate || !x.mayGoBackInPart(c) {
		return
	}
	if r.GetAmount() > 0 {
		x.leaveUnreturned(f, c, plus(r.GetAmount(), -f.fee))
		f.status.remember(failedInPart(f.status.details().failedCancels), false)
	}
	f.status.rememberFailedUndo(r)
}

// failedInPart is the event that a sale's nth cancellation has failed by a report with an amount.
func failedInPart(n uint32) string { return eventOf("in part", int64(n), nil) }

func (s *status) rememberFailedUndo(r *v1.ReportRequest) {
	s.remember(failedUndo(r), false)
	if id := idIn(r.Receipt); len(id) > 0 {
		s.remember(failedRefund(id), false)
		s.remember(failedRefund(nil), false)
	}
}

// failedRefund is the event that a cancellation's refund of an id has failed. With nil, it is that one of some id has.
func failedRefund(id []byte) string { return eventOf("failed", 0, id) }

// namesAnotherRefund reports whether an UNDO_FAILED is no copy of an earlier one, since both have ids.
func (s *status) namesAnotherRefund(r *v1.ReportRequest) bool {
	return s.remembers(failedRefund(nil)) && !s.remembers(failedRefund(idIn(r.Receipt)))
}

// countRefundByHand completes the fact that lists a cancelled sale for a report, so that a further cancellation is told what is left.
// It leaves out a refund that may be the failed cancellation's own, as one of the whole sale or of one part may.
func (x *call) countRefundByHand(f *fact, sale *claim, r *v1.ReportRequest) {
	back, paid := -moveOf(r.Terms.Purpose, r.GetAmount()), sale.totals().paid
	counted := sale.amountsOf(countedByHand(r.Terms.Key))
	ended := r.Outcome == v1.Report_REPORT_ENDED
	if r.Amount == nil && ended && len(counted) == 1 {
		back = counted[0]
	}
	hasFailed := sale.remembers(moveOfID(r.Terms.Key, -back, false)) || sale.remembers(moveOfID(r.Terms.Key, 0, false))
	if sale.state != duplicate || back <= 0 || hasFailed || !x.mayGoBackInPart(sale) {
		return
	}
	mayBeOwn := back >= paid || back == sale.details().returned && sale.remembers(failedInPart(sale.details().failedCancels)) ||
		sale.remembers(failedRefund([]byte(r.Terms.Key))) ||
		slices.ContainsFunc(x.partsOf(sale), func(part *claim) bool { return moveOf(part.purpose(), part.details().own) == back })
	if back == paid && sale.state == duplicate && sale.details().failedCancels == 1 && sale.remembers(failedRefund(nil)) {
		mayBeOwn = sale.remembers(failedRefund([]byte(r.Terms.Key))) || sale.details().returned > 0 // A refund of it all would have been the one that failed.
	}
	switch wasCounted := slices.Contains(counted, back); {
	case ended && wasCounted:
		x.leavePaid(f, sale, plus(paid, back))
	case !ended && !mayBeOwn && !wasCounted && f.status.rememberAmount(countedByHand(r.Terms.Key), back):
		x.leavePaid(f, sale, paid-back)
	}
}

// countedByHand is the event that countRefundByHand has counted a refund of an id.
func countedByHand(id string) string { return eventOf("counted", 0, []byte(id)) }

// failMoreOfUndo takes word that another of its refunds has failed as well.
func (x *call) failMoreOfUndo(c *claim, r *v1.ReportRequest) {
	if c.state != duplicate || c.details().returned == 0 || !c.remembers(failedInPart(c.details().failedCancels)) || c.remembers(failedUndo(r)) {
		return
	}
	f := x.move(c, duplicate, causeReport)
	x.leavePaid(&f, c, plus(c.totals().paid, cmp.Or(r.GetAmount(), c.details().returned)))
	f.status.rememberFailedUndo(r)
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
	if c.details().failedCancels == 0 || c.stated == nil || c.state == duplicate || finding.Manual {
		return false
	}
	mark := strings.TrimPrefix(finding.ChoreId, finding.Token+".")
	return strings.HasPrefix(mark, CancelMark(0)) && !strings.HasPrefix(mark, CancelMark(c.details().failedCancels)+".")
}
