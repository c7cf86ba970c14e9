package sim

import (
	v1 "intentledger/api/intentledger/v1"
)

// The books must bear these doubts out, although the money may be right.

// keptBeforeBooking reports whether a retry may have kept a payment or a booking against its own request. Another attempt has then made
// one of the trip's bookings, and the payment is not just their price. The books do not show what was refused.
func (w *world) keptBeforeBooking(c *v1.Claim) bool {
	paid := w.orderOf(c)
	price, bookedApart, hasOthers := int64(0), false, false
	for _, b := range paid.trip.bookings {
		if booked := w.model.task(c.Task).Claim(b.token); b.slot.kind != "payment" && booked.GetCommitSeq() != 0 {
			price, bookedApart = price+booked.Amount, bookedApart || booked.Epoch != c.Epoch
			hasOthers = hasOthers || booked.Step != c.Step || b.cancelled && booked.Epoch != c.Epoch
		}
	}
	return paid.slot.kind == "payment" && isSettled(c.State) && (hasOthers || bookedApart && (price != c.Amount || price != paid.amount))
}

// endedUnconfirmed reports whether a charge that was pending has ended at the bank, was never seen to be final, and had a cause to be cancelled.
func (t *tour) endedUnconfirmed(d *deal) bool {
	record := t.token(d.token)
	hadCause := record.cancelAsked || t.closure.GetCancel() || t.swappedFor(d) || d.cancelOnLoss && t.anyBase(d, t.shaken)
	return d.vendor == t.bank && d == d.sale.deals[0] && d.wasPending && d.sale.ended && !record.seenFinal && hadCause
}
