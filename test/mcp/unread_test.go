package mcp

import (
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func TestAFailureCountsUntilTheModelHasReadIt(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a withheld call does not wipe it":                              lateCallAfterWithheld,
		"but the repeat of a withheld call does":                        repeatOfWithheld,
		"a withheld call does not stop the turn's next try":             turnTriedAgain,
		"nor does its own retry, if that is held back":                  heldRetry,
		"a held call stops a charge, though another guest's has failed": heldBehindOtherGuest,
		"a call that got no turn is a failure":                          callWithNoTurn,
		"so is one that awaits a confirmation":                          unconfirmedBooking,
		"and one that was refused after another":                        refusedAfterAnother,
		"another guest's change does not make it good":                  otherGuestsChange,
		"nor another guest's cancel":                                    otherGuestsCancel,
		"a corrected change of the only effect does":                    correctedChanges,
		"a stale refusal stops the turn's other charges":                secondChargeAfterStale,
		"a confirmation is for all that it was shown":                   confirmationAfterLaterCancel,
		"and not for a call that failed after it was issued":            confirmationAfterLaterFailure,
		"two confirmations do not ask for each other":                   twoConfirmations,
	})
}

func TestAChargeKnowsOfAnotherProxysFailedBooking(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"that was refused over what stands":                  chargeAfterFailureElsewhere(harbour("Palace", object{"price": 900}), instead),
		"or as one more":                                     chargeAfterFailureElsewhere(harbour("Palace", nextStay), oneMore),
		"or was a declined amendment":                        chargeAfterFailureElsewhere(regrade("B1", soldOut), "error: sold out"),
		"each time, with a proxy for each server":            chargesThroughTheirOwnProxy,
		"or came before the first booking":                   chargeAfterFirstFailure,
		"or was held back":                                   chargeAfterHeldChange,
		"or had bad arguments":                               chargeAfterFailureElsewhere(harbour("Palace", object{"check_in": "soon"}), "error: Not done"),
		"with no needs, beside a refused booking":            chargeWithNoNeeds(harbour("Palace", object{"price": 900}), instead),
		"with no needs, beside an amended repeat":            chargeWithNoNeeds(harbour("Quayside"), changedSince),
		"with no needs, beside a declined one":               chargeWithNoBooking,
		"but not if it is for just what stands":              chargeOfWhatStands,
		"but not if it is another guest's, or was made good": chargeAfterOtherFailures,
	})
}

func TestKeepAsIsCoversOnlyWhatItsRefusalShowed(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"in one session":             keepAfterUnseenChange(false, `error: Not done: .*has changed since you last looked`),
		"with a proxy for each call": keepAfterUnseenChange(true, `error: Not done: you already have this, but.*total of 90000`),
	})
}

var ofBo = object{"guest": "bo"}

// addFlights adds a third kind, with no needs.
func (w *world) addFlights() func(...object) *mcp.CallToolParams {
	mcp.AddTool(w.Server, &mcp.Tool{Name: "fly"}, answering(`{"id": "F1"}`))
	w.set("tools.fly", `{"provider": "summit", "kind": "flight", "token": "idempotency_key", "done": [{"path": "id", "equals": "F1"}]}`)
	return func(args ...object) *mcp.CallToolParams { return tool("fly", args...) }
}

// bookBoth books Ann's room as B1, and Bo's as B2.
func (a *agent) bookBoth(anns string) {
	a.Helper()
	a.expect(harbour(anns), "ok")
	a.expect(harbour("Bo's", ofBo, object{"in_addition_to": a.expect(harbour("Bo's", ofBo), oneMore)}), "ok")
}

// A host that runs two calls at a time sends the third once it has an answer.
func lateCallAfterWithheld(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	fly := w.addFlights()
	turn, end := w.turns()
	defer end()
	w.match(turn(harbour("Full"), fly()), "error: sold out", withheld)
	w.match(turn(pay()), afterAFailure)
	c.hold(w, 0)
}

func repeatOfWithheld(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	fly := w.addFlights()
	turn, end := w.turns()
	defer end()
	w.match(turn(harbour("Full"), fly(), pay()), "error: sold out", withheld, withheld)
	w.match(turn(harbour("Full")), "error: sold out")
	w.match(turn(pay()), afterAFailure) // The booking has failed again since it was withheld.
	w.match(turn(harbour("Full"), fly(), pay()), "error: sold out", withheld, withheld)
	w.match(turn(fly(), pay()), "ok", "ok")
	c.hold(w, 30100)
}

func turnTriedAgain(w *world, c *cards) {
	fly := w.addFlights()
	turn, end := w.turns()
	defer end()
	w.match(turn(harbour("Full"), fly(), pay()), "error: sold out", withheld, withheld)
	w.match(turn(harbour("Full", object{"price": 1}), fly(), pay()), "error: sold out", withheld, withheld)
	w.match(turn(summit("Alpine"), fly(object{"seat": "1A"}), pay(object{"cents": 39000})), "ok", "ok", "ok")
	c.hold(w, 39100)
}

func heldRetry(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	a := w.start()
	a.expect(harbour("Full"), "error: sold out")
	a.expect(pay(object{"cents": "many"}), "error: ")
	a.expect(harbour("Quayside"), afterAFailure)
	a.expect(pay(), afterAFailure)
	c.hold(w, 0)
}

func heldBehindOtherGuest(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	w.set("tools.pay.subject", `"{args.guest}"`)
	w.set("budgets", `{"card": 100000, "travel": 1000000}`)
	w.set("tools.pay.budget", `"card"`)
	a := w.start()
	a.expect(pay(ofBo, object{"cents": 1 << 40}), "error: .*budget")
	a.expect(harbour("Quayside"), afterAFailure)
	a.expect(pay(), afterAFailure)
	c.hold(w, 0)
}

func chargeAfterFirstFailure(w *world, c *cards) {
	w.start().expect(harbour("Full", nextStay), "error: sold out")
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(pay(object{"cents": 84100}), isThePriceRight)
	c.hold(w, 0)
}

func chargeAfterHeldChange(w *world, c *cards) {
	w.addRegrade(c)
	hotels := w.start()
	hotels.expect(harbour("Quayside"), "ok")
	hotels.expect(pay(object{"cents": "many"}), "error: ")
	hotels.expect(regrade("B1", 90000), afterAFailure)
	w.start().expect(pay(object{"cents": 90000}), isThePriceRight)
	c.hold(w, 0)
}

func callWithNoTurn(w *world, c *cards) {
	w.set("wait", `"5s"`)
	w.set("tools.pay.needs", "")
	fly := w.addFlights()
	a, answers := w.start(), make(chan string, 1)
	w.AfterNextBooking(func() error {
		answers <- a.call(w.Context(), fly())
		return nil
	})
	a.expect(harbour("Quayside"), "ok")
	w.match([]string{<-answers}, "error: Not done: an earlier call is still in progress")
	a.expect(pay(), afterAFailure)
	c.hold(w, 0)
	a.expect(fly(), "ok")
	a.expect(pay(), "ok")
}

func unconfirmedBooking(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	w.start().expect(harbour("Quayside"), "ok")
	other := w.start()
	other.expect(cancelBooking("B1"), "ok")
	other.expect(harbour("Full"), "error: sold out")
	retry := w.start()
	confirmed := object{"despite": retry.expect(harbour("Quayside"), someoneElse)}
	retry.expect(pay(), afterAFailure)
	c.hold(w, 0)
	retry.expect(harbour("Quayside", confirmed), "ok")
	retry.expect(pay(), "ok")
}

func refusedAfterAnother(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	fly := w.addFlights()
	a := w.start()
	a.expect(harbour("Full"), "error: sold out")
	a.expect(fly(), afterAFailure)
	a.expect(summit("Alpine"), "ok")
	a.expect(pay(), afterAFailure)
	c.hold(w, 0)
	a.expect(fly(), "ok")
	a.expect(pay(), "ok")
}

func otherGuestsChange(w *world, c *cards) {
	w.addRegrade(c)
	a := w.start()
	a.bookBoth("Ann's")
	a.expect(regrade("B1", soldOut), "error: sold out")
	a.expect(regrade("B2", 90000), "ok")
	a.expect(harbour("Ann's"), "ok: .*already made")
	a.expect(pay(object{"cents": soldOut}), isThePriceRight)
	c.hold(w, 0)
	a.expect(regrade("B1", 60000), "ok")
	a.expect(pay(object{"cents": 60000}), "ok")
}

func otherGuestsCancel(w *world, c *cards) {
	a := w.start()
	a.bookBoth("Saver")
	a.expect(cancelBooking("B1"), "error: Not done: the provider will not cancel")
	a.expect(cancelBooking("B2"), "ok")
	a.expect(cancelBooking("B2"), "ok")
	a.expect(pay(), afterAFailure)
	c.hold(w, 0)
}

func correctedChanges(w *world, c *cards) {
	w.addRegrade(c)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(regrade("B7", 60000), "error: Not done: these arguments name nothing")
	a.expect(regrade("B1", 60000), "ok")
	a.expect(pay(object{"cents": 60000}), "ok")
	a.expect(tool("refund_all", object{"id": "C7"}), "error: Not done: nothing on record")
	a.expect(tool("refund_all", object{"id": "C1"}), "ok")
	a.expect(cancelBooking("B1"), "ok")
}

func secondChargeAfterStale(w *world, c *cards) {
	w.addRegrade(c)
	w.set("tools.pay.subject", `"{args.reason}"`)
	w.set("tools.pay.step", `"payment/{args.reason}"`)
	part := func(reason string, cents int) *mcp.CallToolParams {
		return pay(object{"reason": reason, "cents": cents})
	}
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	w.start().expect(regrade("B1", 30000), "ok")
	a.expect(part("deposit", 10000), `error: Not done: .*has changed since you last looked`)
	a.expect(part("balance", 32050), isThePriceRight)
	c.hold(w, 0)
	a.expectConfirmed(part("deposit", 10000))
	a.expectConfirmed(part("balance", 20000))
	c.hold(w, 30200)
}

func confirmationAfterLaterCancel(w *world, c *cards) {
	w.set("tools.pay.needs", `[{"kind": "lodging"}]`)
	clerk := w.start()
	clerk.expect(harbour("Dockside"), "ok")
	clerk.expect(cancelBooking("B1"), "ok")
	clerk.bookBoth("Ann's")
	ofBoth := object{"despite": w.start().expect(pay(), isThePriceRight)}
	clerk.expect(cancelBooking("B2"), "ok")
	ofOne := object{"despite": w.start().expect(pay(ofBoth), isThePriceRight)}
	c.hold(w, 0)
	w.start().expect(pay(ofOne), "ok")
}

func confirmationAfterLaterFailure(w *world, c *cards) {
	w.addRegrade(c)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(harbour("Palace"), instead)
	outdated := object{"despite": a.expect(pay(), isThePriceRight)}
	a.expect(regrade("B1", soldOut), "error: sold out")
	confirmed := object{"despite": a.expect(pay(outdated, object{"cents": soldOut}), isThePriceRight)}
	c.hold(w, 0)
	a.expect(pay(confirmed), "ok")
}

func twoConfirmations(w *world, c *cards) {
	w.set("tools.pay.needs", `[{"kind": "lodging"}]`)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(harbour("Bo's", ofBo), oneMore)
	a.expect(tool("harbor_book"), "error: Not done")
	first := object{"despite": a.expect(pay(), isThePriceRight)}
	second := object{"despite": a.expect(pay(first), afterAFailure)}
	a.expect(pay(second), "ok")
	c.hold(w, 30100)
}

func chargeAfterFailureElsewhere(booking *mcp.CallToolParams, answer string) func(*world, *cards) {
	return func(w *world, c *cards) {
		w.addRegrade(c)
		w.start().expect(harbour("Quayside"), "ok")
		w.start().expect(booking, answer)
		outdated := object{"despite": w.start().expect(pay(object{"cents": 90000}), isThePriceRight)}
		w.start().expect(booking, answer)
		confirmed := object{"despite": w.start().expect(pay(outdated, object{"cents": 90000}), isThePriceRight)}
		c.hold(w, 0)
		w.start().expect(pay(confirmed), "ok")
		w.start().expect(pay(), "ok: .*already made")
	}
}

const anotherCallFailed = `error: Not done: this amount is not the total of what stands.*"despite": "(\w+)"`

func chargeWithNoNeeds(booking *mcp.CallToolParams, answer string) func(*world, *cards) {
	return func(w *world, c *cards) {
		w.set("tools.pay.needs", "")
		w.addRegrade(c)
		w.start().expect(harbour("Quayside"), "ok")
		w.start().expect(regrade("B1", 30000), "ok")
		w.start().expect(booking, answer)
		w.start().expect(pay(object{"cents": 42050}), anotherCallFailed)
		c.hold(w, 0)
		w.start().expect(pay(object{"cents": 30000}), "ok")
	}
}

func chargeWithNoBooking(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	w.start().expect(harbour("Full"), "error: sold out")
	confirmed := object{"despite": w.start().expect(pay(), anotherCallFailed)}
	c.hold(w, 0)
	w.start().expect(pay(confirmed), "ok")
}

func chargesThroughTheirOwnProxy(w *world, c *cards) {
	w.set("tools.pay.subject", `"{args.reason}"`)
	w.set("tools.pay.step", `"payment/{args.reason}"`)
	hotels, payments := w.start(), w.start()
	hotels.expect(harbour("Quayside"), "ok")
	for _, reason := range []string{"deposit", "balance"} {
		hotels.expect(harbour("Palace"), instead)
		part := object{"reason": reason}
		payments.expect(pay(part, object{"despite": payments.expect(pay(part), isThePriceRight)}), "ok")
	}
	payments.expect(pay(object{"reason": "the room"}, ofTheRoom), "ok")
}

func chargeOfWhatStands(w *world, c *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(harbour("Palace", object{"price": 900}), instead)
	w.start().expect(pay(object{"cents": 42050}), "ok")
	c.hold(w, 42150)
}

func chargeAfterOtherFailures(w *world, c *cards) {
	w.start().expect(harbour("Full"), "error: sold out")
	w.start().expect(harbour("Quayside"), "ok")
	more := object{"in_addition_to": w.start().expect(harbour("Dockside", nextStay), oneMore)}
	w.start().expect(harbour("Dockside", nextStay, more), "ok")
	w.start().expect(harbour("Bo's", ofBo), oneMore)
	w.start().expect(pay(object{"cents": 84100}), "ok")
	c.hold(w, 84200)
}

func keepAfterUnseenChange(restarts bool, refusal string) func(*world, *cards) {
	return func(w *world, c *cards) {
		const offer = `error: Not done: you already have this, but.*What stands now.*"keep_as_is": "(\w+)"`
		w.addRegrade(c)
		a := w.bookAndPay()
		session := func() *agent {
			if restarts {
				return w.start()
			}
			return a
		}
		a.expect(cancelBooking("B1"), "ok")
		a.expect(harbour("Dockside"), "ok")
		outdated := object{"keep_as_is": session().expect(pay(), offer)}
		w.start().expect(regrade("B2", 90000), "ok")
		session().expect(pay(outdated), refusal)
		if len(w.listed()) != 1 {
			w.Fatalf("listed: %v", w.listed())
		}
		session().expect(pay(object{"keep_as_is": session().expect(pay(), offer)}), "ok: .*already made")
		if len(w.listed()) != 0 {
			w.Fatalf("listed: %v", w.listed())
		}
	}
}
