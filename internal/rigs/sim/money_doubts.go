package sim

import (
	v1 "intentledger/api/intentledger/v1"
)

// The books must bear these doubts out, although the money may be right.

// keptBeforeBooking reports whether a retry may have kept a payment or a booking against its own request. Another attempt of its step has then made
// a booking, or the step has asked for a second payment beside another step's booking. And the payment is not just their price.
// The books do not show what was refused.
func (w *world) keptBeforeBooking(c *v1.Claim) bool {
	paid := w.orderOf(c)
	price, bookedApart, hasOthers := int64(0), false, false
	for _, b := range paid.trip.bookings {
		if booked := w.model.task(c.Task).Claim(b.token); b.slot.kind != "payment" && booked.GetCommitSeq() != 0 {
			price, bookedApart = price+booked.Amount, bookedApart || booked.Step == c.Step && booked.Epoch != c.Epoch
			hasOthers = hasOthers || booked.Step != c.Step
		}
	}
	askedOther := false
	for _, o := range w.orders {
		askedOther = askedOther || o.trip == paid.trip && o.step == paid.step && o.slot.kind == "payment" && o != paid
	}
	mayBeItsPrice := !hasOthers && price == c.Amount && price == paid.amount
	return paid.slot.kind == "payment" && isSettled(c.State) && !mayBeItsPrice && (bookedApart || hasOthers && askedOther)
}

// endedUnconfirmed reports whether a charge that was pending has ended at the bank, was never seen to be final, and had a cause to be cancelled.
func (t *tour) endedUnconfirmed(d *deal) bool {
	record := t.token(d.token)
	hadCause := record.cancelAsked || t.closure.GetCancel() || t.swappedFor(d) || d.cancelOnLoss && t.anyBase(d, t.shaken)
	return d.vendor == t.bank && d == d.sale.deals[0] && d.wasPending && d.sale.ended && !record.seenFinal && hadCause
}
