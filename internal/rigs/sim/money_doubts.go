package sim

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// The books must bear these doubts out, although the money may be right.

// keptBeforeBooking reports whether a step has asked for another amount than a payment has, and a later attempt has made a booking.
func (w *world) keptBeforeBooking(c *v1.Claim) bool {
	paid, askedOther := w.orderOf(c), false
	for _, o := range w.orders {
		askedOther = askedOther || o.trip == paid.trip && o.step == paid.step && o.slot.kind == "payment" && o != paid
	}
	return paid.slot.kind == "payment" && askedOther && slices.ContainsFunc(paid.trip.bookings, func(b *booking) bool {
		later := w.model.task(c.Task).Claim(b.token)
		return b.slot.kind != "payment" && later.GetCommitSeq() != 0 && later.GetStep() == c.Step && later.GetEpoch() > c.Epoch
	})
}

// endedUnconfirmed reports whether a charge has ended at the bank after its cancellation began, and was never seen to be final.
func (t *tour) endedUnconfirmed(d *deal) bool {
	return d.vendor == t.bank && d == d.sale.deals[0] && d.sale.ended && !t.token(d.token).seenFinal
}
