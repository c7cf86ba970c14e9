package mcp

import (
	"errors"
	"os/exec"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAnAmendedEffectIsNotTakenForItsFirstCall(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"its replay does not let a charge pay the old price": replayAfterAnothersRegrade,
		"nor does the replay of a change back":               changeBack,
		"a retry that repeats the change goes on":            retryRepeatsRegrade,
		"so does one whose price has not changed":            replayAfterHarmlessChange,
		"a cancel is shown someone else's change":            cancelAfterAnothersRegrade,
		"an import is not cancelled by its first amount":     cancelOfAmendedImport,
		"nor an effect with no amount by a number":           cancelWithNoAmount("{args.price}", 420.5, notWhole),
		"but it is by a text":                                cancelWithNoAmount("{args.guest}", "ann", "ok: Cancelled"),
	})
}

func TestOneMoreCanBeBookedBesideImportsWithNoStep(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){"before and after the step's own": bookBesideImports})
}

// soldOut is the price of a grade that is declined.
const soldOut = 99900

func (w *world) addRegrade(c *cards) {
	addTool(w, c, "harbour_regrade", func(r cardRequest) (any, error) {
		if r.Cents == soldOut {
			return nil, errors.New("sold out")
		}
		return object{"id": r.ID}, nil
	})
	w.set("tools.harbour_regrade", `{"done": [{"path": "id"}], "provider": "harbour", "kind": "lodging", "amends": {"id": "{result.id}"}, "token": "reference",
		"amount": "{args.cents}", "decimals": 0, "declined": [{"error": true, "text": "^sold out"}]}`)
}

func regrade(id string, cents int, changes ...object) *mcp.CallToolParams {
	return tool("harbour_regrade", append([]object{{"id": id, "cents": cents}}, changes...)...)
}

func (w *world) importEffect(provider string, flags ...string) {
	w.start().expect(cancelBooking("none"), "error: Not done") // It sets the providers.
	args := append([]string{"import", "--addr", w.addrs[0], "--task", "trip-" + w.trip, "--provider", provider + w.trip}, flags...)
	if out, err := exec.Command(clustertest.Binary(w, "intentledger"), args...).CombinedOutput(); err != nil {
		w.Fatalf("%v: %s", err, out)
	}
}

const changedSince = `ok: .*already made.*changed since`

func replayAfterAnothersRegrade(w *world, c *cards) {
	w.addRegrade(c)
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(regrade("B1", 30000), "ok")
	old := pay(object{"cents": 42050})
	w.match(w.together(harbour("Quayside"), old), changedSince, withheld)
	retry := w.start()
	retry.expect(harbour("Quayside"), changedSince)
	confirmed := object{"despite": retry.expect(old, isThePriceRight)}
	c.hold(w, 0)
	retry.expect(pay(confirmed), "ok")
}

func changeBack(w *world, c *cards) {
	w.addRegrade(c)
	a, dearer := w.start(), pay(object{"cents": 90000})
	a.expect(harbour("Quayside"), "ok")
	a.expect(regrade("B1", 90000), "ok")
	a.expect(regrade("B1", 30000, object{"in_addition_to": a.expect(regrade("B1", 30000), furtherChange)}), "ok")
	back := object{"in_addition_to": a.expect(regrade("B1", 90000), changedSince+`.*"in_addition_to": "(\w+)"`)}
	a.expect(dearer, isThePriceRight)
	c.hold(w, 0)
	a.expect(regrade("B1", 90000, back), `ok: [^\n]*\n$`)
	a.expect(dearer, "ok")
}

func retryRepeatsRegrade(w *world, c *cards) {
	w.addRegrade(c)
	first, retry := w.start(), w.start()
	first.expect(harbour("Quayside"), "ok")
	first.expect(regrade("B1", 30000), "ok")
	retry.expect(harbour("Quayside"), changedSince)
	retry.expect(regrade("B1", 30000), "ok: .*already made")
	retry.expect(pay(), "ok")
}

func replayAfterHarmlessChange(w *world, c *cards) {
	w.addRegrade(c)
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(regrade("B1", 42050), "ok")
	w.match(w.together(harbour("Quayside"), pay()), changedSince, "ok")
}

func cancelAfterAnothersRegrade(w *world, c *cards) {
	w.addRegrade(c)
	const changed = `error: Not done: it has been changed since it was made.*"despite": "(\w+)"`
	a, other := w.start(), w.start()
	a.expect(harbour("Quayside"), "ok")
	other.expect(regrade("B1", 30000), "ok")
	outdated := object{"id": "B1", "despite": a.expect(cancelBooking("B1"), changed)}
	other.expect(regrade("B1", 20000, object{"in_addition_to": other.expect(regrade("B1", 20000), furtherChange)}), "ok")
	confirmed := object{"id": "B1", "despite": a.expect(tool("harbour_cancel", outdated), changed)}
	w.holds("Quayside")
	w.start().expect(tool("harbour_cancel", confirmed), "ok: Cancelled")
	w.holds()
}

const notWhole = `error: Not done: .*not known to undo all of it`

func cancelOfAmendedImport(w *world, c *cards) {
	w.set("providers.cards.cancel.arguments", `{"id": "{result.id}", "cents": "{result.total}"}`)
	c.charges = []*charge{{ID: "C1", Total: 30000}}
	w.importEffect("cards", "--step", "payment", "--kind", "payment", "--purpose", "charge", "--currency", "eur", "--amount", "30000", "--receipt", `{"id": "C1", "total": 30000}`)
	a := w.start()
	a.expect(refund(5000), "ok")
	a.expect(tool("refund_all", object{"id": "C1", "cents": 30000}), notWhole)
	c.hold(w, 25000)
}

func cancelWithNoAmount(placeholder string, value any, want string) func(*world, *cards) {
	return func(w *world, c *cards) {
		w.addDiscounts(c)
		for _, key := range []string{"harbour_book.amount", "harbour_book.decimals", "harbour_book.budget", "harbour_book.purpose", "discount.subtracts", "discount.decimals"} {
			w.set("tools."+key, "")
		}
		name := placeholder[len("{args.") : len(placeholder)-1]
		w.recordCancels(`{"id": "{result.id}", "` + name + `": "` + placeholder + `"}`)
		a := w.start()
		a.expect(harbour("Quayside"), "ok")
		a.expect(discount(5000), "ok")
		a.expect(tool("harbour_cancel", object{"id": "B1", name: value}), want)
	}
}

func bookBesideImports(w *world, _ *cards) {
	importRoom := func(guest string) {
		w.importEffect("harbour", "--kind", "lodging", "--subject", guest, "--amount", "100", "--receipt", `{"id": "`+guest+`"}`)
	}
	bookBeside := func(guest, shown string) {
		more := object{"in_addition_to": w.start().expect(harbour(guest, object{"guest": guest}), `error: Not done: you already have this:.*`+shown+`.*"in_addition_to": "(\w+)"`)}
		w.start().expect(harbour(guest, object{"guest": guest}, more), "ok")
	}
	importRoom("ann")
	bookBeside("bo", "ann")
	bookBeside("cy", "bo")
	importRoom("di")
	ofCy := object{"guest": "ed", "in_addition_to": w.start().expect(harbour("ed", object{"guest": "ed"}), oneMore)}
	ofDi := object{"guest": "ed", "in_addition_to": w.start().expect(harbour("ed", ofCy), `error: Not done: you already have this:.*"di".*"in_addition_to": "(\w+)"`)}
	w.start().expect(harbour("ed", ofDi), "ok")
	w.holds("bo", "cy", "ed")
}
