package mcp

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
)

func TestSessionsThatShareATask(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a late retry does not bring a booking back":      lateRetryAfterCancel,
		"a confirmation is for the change that was shown": oldConfirmation,
		"a late retry is told that the stay has moved":    lateRetryAfterMove,
		"cancelling a replaced booking is no success":     cancelOfReplacedBooking,
		"one hotel's price is not paid for another":       paymentOnOldView,
		"bookings made together leave no old view":        paymentAfterParallelBookings,
		"a second amendment in doubt is replayed":         secondAmendmentInDoubt(true),
		"even if its repeat drops the token":              secondAmendmentInDoubt(false),
		"a refund of most of a payment is replayed":       largeRefundRepeated,
		"a cancel by the first amount is not sent":        cancelByFirstAmount,
		"nor one by the amount in the result":             cancelByAmountInResult,
		"a cancel that was kept can be asked for again":   cancelAfterReopening,
		"a killed proxy's recorded booking is not listed": killedProxyIsNotListed,
		"a whole cancel of an amended effect is unlisted": amendedAndCancelled,
	})
}

const someoneElse = `error: Not done: someone else has cancelled or changed this.*"despite": "(\w+)"`

func cancelBooking(id string) *mcp.CallToolParams { return tool("harbour_cancel", object{"id": id}) }

func (w *world) listed() []*client.Claim {
	task, err := w.ledger().GetTask(w.Context(), "trip-"+w.trip)
	w.must(err)
	return slices.DeleteFunc(task.Open, func(c *client.Claim) bool { return len(c.LooseEnds) == 0 })
}

func lateRetryAfterCancel(w *world, _ *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(cancelBooking("B1"), "ok: Cancelled")
	retry := w.start()
	retry.expect(harbour("Quayside"), someoneElse)
	retry.expect(summit("Alpine", object{"despite": "yes"}), someoneElse)
	confirmed := object{"despite": retry.expect(harbour("Quayside"), someoneElse)}
	w.holds()
	retry.expect(harbour("Quayside", confirmed), `ok: .*"B2"`)
	retry.expect(harbour("Quayside", confirmed), `ok: .*"B2".*already made`)
	w.holds("Quayside")
}

func oldConfirmation(w *world, _ *cards) {
	a, other := w.start(), w.start()
	a.expect(harbour("Quayside"), "ok")
	other.expect(cancelBooking("B1"), "ok")
	confirmed := object{"despite": a.expect(harbour("Quayside"), someoneElse)}
	a.expect(harbour("Quayside", confirmed), "ok")
	w.start().expect(cancelBooking("B2"), "ok")
	a.expect(harbour("Quayside", confirmed), someoneElse)
	w.holds()
}

func lateRetryAfterMove(w *world, c *cards) {
	mcp.AddTool(w.Server, &mcp.Tool{Name: "harbour_move"}, answering(`{"moved": true}`))
	w.set("tools.harbour_move", `{"done": [{"path": "moved"}], "provider": "harbour", "kind": "lodging", "amends": {"id": "{result.id}"}, "token": "reference", "from": "{args.day}"}`)
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(tool("harbour_move", object{"id": "B1", "day": "2027-05-01"}), "ok")
	w.match(w.together(harbour("Quayside"), pay()), `ok: .*already made.*changed since.*from 2027-05-01`, withheld)
	w.holds("Quayside")
	c.hold(w, 0)
}

func cancelOfReplacedBooking(w *world, _ *cards) {
	a, other := w.start(), w.start()
	a.expect(harbour("Quayside"), "ok")
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Dockside"), "ok")
	a.expect(cancelBooking("B1"), `error: Not done: it had been cancelled already.*Dockside`)
	w.holds("Dockside")
}

func paymentOnOldView(w *world, c *cards) {
	a, other := w.start(), w.start()
	a.expect(harbour("Quayside"), "ok")
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Dockside", object{"price": 900}), "ok")
	a.expect(pay(), `error: Not done: .*has changed since you last looked.*Dockside`)
	c.hold(w, 0)
	a.expect(pay(object{"cents": 90000}), "ok")
	c.hold(w, 90100)
}

func paymentAfterParallelBookings(w *world, c *cards) {
	w.set("tools.harbour_book.step", `"lodging/{args.guest}"`)
	w.set("tools.summit_reserve", "")
	w.set("tools.pay.needs", `[{"kind": "lodging"}]`)
	w.match(w.together(harbour("Ann's"), harbour("Bo's", object{"guest": "bo"}), harbour("Cy's", object{"guest": "cy"}), pay()), "ok", "ok", "ok", "ok")
	c.hold(w, 30100)
}

func secondAmendmentInDoubt(citesToken bool) func(*world, *cards) {
	return func(w *world, c *cards) {
		off := w.addDiscounts(c)
		var unreachable atomic.Bool
		w.Server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
			return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
				result, err := next(ctx, method, req)
				if method == "tools/call" && unreachable.Load() {
					return nil, errors.New("timed out")
				}
				return result, err
			}
		})
		w.set("wait", `"3s"`)
		a := w.start()
		a.expect(harbour("Quayside"), "ok")
		a.expect(discount(5000), "ok")
		further := object{"in_addition_to": a.expect(discount(2000), furtherChange)}
		unreachable.Store(true)
		a.expect(discount(2000, further), unknown)
		unreachable.Store(false)
		if !citesToken {
			further = nil
		}
		w.set("wait", `"1m"`)
		w.start().expect(discount(2000, further), `ok: .*already made`)
		w.hasTakenOff(off, 7000)
	}
}

func largeRefundRepeated(w *world, c *cards) {
	w.bookAndPay().expect(refund(20000), "ok")
	w.start().expect(refund(20000), `ok: .*already made`)
	c.hold(w, 10100)
}

func cancelByFirstAmount(w *world, c *cards) { cancelByAmountAt(w, c, "{args.cents}", 30000) }

func cancelByAmountInResult(w *world, c *cards) {
	w.set("tools.pay.charged", "")
	cancelByAmountAt(w, c, "{result.total}", 30100)
}

func cancelByAmountAt(w *world, c *cards, placeholder string, cents int) {
	w.set("providers.cards.cancel.arguments", `{"id": "{result.id}", "cents": "`+placeholder+`"}`)
	a := w.bookAndPay()
	a.expect(refund(5000), "ok")
	a.expect(tool("refund_all", object{"id": "C1", "cents": cents}), `error: Not done: .*not known to undo all of it`)
	c.hold(w, 25100)
	if len(w.listed()) != 1 {
		w.Errorf("listed: %v", w.listed())
	}
}

// The first try leaves the cancellation's step older than the reopened step of its effect.
func cancelAfterReopening(w *world, _ *cards) {
	a := w.start()
	a.expect(harbour("Saver"), "ok")
	a.expect(cancelBooking("B1"), "error: Not done: the provider will not cancel")
	more := object{"in_addition_to": a.expect(harbour("Dockside", nextStay), oneMore)}
	confirmed := object{"despite": a.expect(harbour("Dockside", nextStay, more), afterAFailure)}
	a.expect(harbour("Dockside", nextStay, more, confirmed), "ok")
	a.expect(cancelBooking("B2"), "ok")
	a.expect(harbour("Bayside", nextStay, more), "ok")
	a.expect(cancelBooking("B1"), "error: Not done: the provider will not cancel")
	w.holds("Saver", "Bayside")
}

func killedProxyIsNotListed(w *world, _ *cards) {
	first := w.start()
	w.AfterNextBooking(first.proxy.Process.Kill)
	first.expect(harbour("Quayside"), "broken")
	w.start() // It does the check.
	// Another step adopts the booking, and the proxy's step is never retried.
	_, err := w.ledger().Run(w.Context(), client.Step{Task: "trip-" + w.trip, Name: "support", Patience: time.Minute}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Keep(ctx, w.Standing()[0].Reference)
		return nil, err
	})
	w.must(err)
	if listed := w.listed(); len(listed) > 0 {
		w.Errorf("listed: %v", listed)
	}
}

func amendedAndCancelled(w *world, c *cards) {
	a := w.bookAndPay()
	a.expect(refund(5000), "ok")
	a.expect(tool("refund_all", object{"id": "C1"}), "ok: Cancelled")
	c.hold(w, 0)
	if listed := w.listed(); len(listed) > 0 {
		w.Errorf("listed: %v", listed)
	}
}
