package mcp

import (
	"context"
	"testing"

	"intentledger/client"
)

func TestAModelActsOnlyOnWhatItHasSeen(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a host sends a payment after its booking was refused":  paymentSentAfterRefusal,
		"or a payment that names no needs":                      paymentWithNoNeedsAfterFailure,
		"or one that spells its guest in another way":           paymentInAnotherSpelling,
		"or a cancel of what the booking was to replace":        cancelAfterFailure,
		"or a booking after its cancel has failed":              callAfterFailedCancel,
		"a failure that was made good holds nothing up":         paymentAfterFailureMadeGood,
		"a late retry comes after the step was reopened":        lateRetryAfterReopening,
		"or after a booking for another guest":                  lateRetryBesideAnotherGuest,
		"or after a cancellation for another guest":             lateRetryAfterTwoCancellations,
		"a restarted proxy pays after a change of hotels":       paymentAfterRestart,
		"bookings were made together, and one has been changed": changeAfterParallelBookings,
		"a cancel misses an SDK's part of an effect":            cancelAfterAnSDKsAmendment,
	})
}

const isThePriceRight = `error: Not done: this call is for the following.*"despite": "(\w+)"`

func paymentSentAfterRefusal(w *world, c *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	a := w.start()
	a.expect(harbour("Palace", object{"price": 900}), instead)
	a.expect(pay(object{"cents": 90000}), isThePriceRight)
	confirmed := object{"despite": a.expect(pay(object{"cents": 90000}), isThePriceRight)}
	c.hold(w, 0)
	a.expect(pay(confirmed), "ok")
	a.expect(harbour("Palace", object{"price": 900}), instead)
	a.expect(pay(), "ok: .*already made")
	c.hold(w, 30100)
}

const afterAFailure = `error: Not done: an earlier call of .*"despite": "(\w+)"`

func paymentWithNoNeedsAfterFailure(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	a := w.start()
	a.expect(harbour("Full"), "error: sold out")
	a.expect(pay(), afterAFailure)
	outdated := object{"despite": a.expect(pay(), afterAFailure)}
	a.expect(harbour("Full"), "error: sold out")
	a.expect(pay(outdated), afterAFailure)
	c.hold(w, 0)
	a.expect(summit("Alpine"), "ok")
	a.expect(pay(), "ok")
	c.hold(w, 30100)
}

func paymentInAnotherSpelling(w *world, c *cards) {
	w.start().expect(harbour("Quayside", object{"guest": "ann  o’neil"}), "ok")
	other := w.start()
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Dockside", object{"guest": "Ann O'Neil", "price": 900}), "ok")
	w.start().expect(pay(object{"guest": "ann  o’neil"}), isThePriceRight)
	c.hold(w, 0)
}

func cancelAfterFailure(w *world, _ *cards) {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(harbour("Dockside", object{"check_in": "soon"}), "error: Not done")
	confirmed := object{"id": "B1", "despite": a.expect(cancelBooking("B1"), afterAFailure)}
	w.holds("Quayside")
	a.expect(tool("harbour_cancel", confirmed), "ok")
	w.holds()
}

func callAfterFailedCancel(w *world, c *cards) {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(cancelBooking("B7"), "error: Not done: nothing on record")
	confirmed := object{"despite": a.expect(pay(), afterAFailure)}
	c.hold(w, 0)
	a.expect(pay(confirmed), "ok")
}

func paymentAfterFailureMadeGood(w *world, c *cards) {
	a := w.start()
	a.expect(harbour("Full"), "error: sold out")
	a.expect(summit("Alpine"), "ok")
	a.expect(pay(), "ok")
	c.hold(w, 30100)
}

func lateRetryAfterReopening(w *world, _ *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	other := w.start()
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Full"), "error: sold out")
	w.start().expect(summit("Alpine"), someoneElse)
	confirmed := object{"despite": w.start().expect(harbour("Quayside"), someoneElse)}
	w.holds()
	w.start().expect(harbour("Quayside", confirmed), "ok")
	w.holds("Quayside")
}

func lateRetryBesideAnotherGuest(w *world, _ *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	other := w.start()
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Bo's", object{"guest": "bo"}), "ok")
	retry := w.start()
	more := object{"in_addition_to": retry.expect(harbour("Quayside"), oneMore)}
	retry.expect(harbour("Quayside", more), someoneElse)
	retry.expect(harbour("Cy's", object{"guest": "cy"}, more), "ok")
	w.holds("Bo's", "Cy's")
}

func lateRetryAfterTwoCancellations(w *world, _ *cards) {
	first, other, retry := w.start(), w.start(), w.start()
	first.expect(harbour("Quayside"), "ok")
	bo := object{"guest": "bo"}
	first.expect(harbour("Bo's", bo, object{"in_addition_to": first.expect(harbour("Bo's", bo), oneMore)}), "ok")
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Bo's", bo), "ok")
	other.expect(cancelBooking("B2"), "ok")
	ofBo := object{"despite": retry.expect(harbour("Quayside"), someoneElse)}
	ofAnn := object{"despite": retry.expect(harbour("Quayside", ofBo), `error: Not done: someone else.*Quayside.*"despite": "(\w+)"`)}
	w.holds()
	retry.expect(harbour("Quayside", ofAnn), "ok")
	w.holds("Quayside")
}

func paymentAfterRestart(w *world, c *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	other := w.start()
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Dockside", object{"price": 900}), "ok")
	confirmed := object{"despite": w.start().expect(pay(), isThePriceRight)}
	c.hold(w, 0)
	w.start().expect(pay(object{"cents": 90000}, confirmed), "ok") // Some hosts start a proxy for each call.
	c.hold(w, 90100)
}

func changeAfterParallelBookings(w *world, c *cards) {
	w.set("tools.harbour_book.step", `"lodging/{args.guest}"`)
	w.set("tools.summit_reserve", "")
	w.set("tools.pay.needs", `[{"kind": "lodging"}]`)
	a, answers := w.start(), make(chan string, 1)
	w.AfterNextBooking(func() error {
		answers <- a.call(w.Context(), harbour("Bo's", object{"guest": "bo"}))
		return nil
	})
	a.expect(harbour("Ann's"), "ok")
	w.match([]string{<-answers}, "ok")
	w.start().expect(cancelBooking("B2"), "ok")
	a.expect(pay(object{"cents": 84100}), `error: Not done: .*has changed since you last looked.*Bo's`)
	c.hold(w, 0)
}

// The SDK's amendment is a second charge at the provider, which the cancel tool knows nothing of.
func cancelAfterAnSDKsAmendment(w *world, c *cards) {
	a, ledger := w.bookAndPay(), w.ledger()
	standing, err := ledger.Standing(w.Context(), "trip-"+w.trip)
	w.must(err)
	paid := standing.Effects[1].Claim
	extra, err := ledger.Begin(w.Context(), client.Step{Task: paid.Task, Name: "extra"})
	w.must(err)
	_, err = extra.Perform(w.Context(), client.Effect{
		Intent: paid.Intent, Provider: paid.Provider, Purpose: client.Add, Of: paid.Token, Key: "extra", Amount: 4000, Request: []byte("extra"),
		Call: func(context.Context, *client.Grant) ([]byte, error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.charges = append(c.charges, &charge{ID: "C2", Total: 4000})
			return []byte(`{"id": "C2"}`), nil
		},
	})
	w.must(err)
	w.must(extra.Release(w.Context()))
	a.expect(refund(1000), "ok")
	a.expect(tool("refund_all", object{"id": "C1"}), `error: Not done: .*not known to undo all of it`)
	c.hold(w, 33100)
}
