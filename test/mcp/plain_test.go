package mcp

import "testing"

func TestEffectsThatAreNoSales(t *testing.T) {
	// asMail makes Summit a provider with no check, whose calls have no money.
	asMail := func(w *world, provider string) {
		w.set("providers.summit", provider)
		w.set("tools.summit_reserve", `{"provider": "summit", "kind": "mail", "subject": "{args.traveller}", "token": "idempotency_key", "done": [{"path": "status", "equals": "confirmed"}]}`)
	}
	runWithCards(t, map[string]func(*world, *cards){
		"an unclear call is assumed": func(w *world, _ *cards) {
			asMail(w, `{"if_unknown": "assume_done"}`)
			w.set("tools.summit_reserve.done", `[{"path": "never"}]`)
			w.start().expect(summit("Alpine"), "ok: .*nobody knows")
			w.start().expect(summit("Alpine"), "ok: .*nobody knows")
			w.start().expect(harbour("Quayside"), "ok")
			w.holds("Alpine", "Quayside")
		},
		"a mail that is left out is not owed": func(w *world, _ *cards) {
			asMail(w, `{"nothing_to_undo": true, "if_left_out": "keep"}`)
			w.start().expect(summit("Alpine"), "ok")
			w.start().expect(summit("Lakeside", object{"traveller": "bo"}), "ok")
			w.start().expect(summit("Lakeside"), instead)
		},
		"a mail comes after its booking": func(w *world, _ *cards) {
			asMail(w, `{}`)
			w.set("tools.summit_reserve.after", `[{"kind": "lodging"}]`)
			w.start().expect(summit("Alpine"), "error: Not done: .*lodging")
			w.start().expect(harbour("Quayside"), "ok")
			w.start().expect(summit("Alpine"), "ok")
		},
		"an outside sale is refunded": func(w *world, _ *cards) {
			w.set("tools.summit_reserve", `{"provider": "summit", "kind": "payment", "subject": "{args.traveller}", "token": "idempotency_key", "done": [{"path": "status"}],
				"purpose": "refund", "key": "{args.hotel}", "amount": "{args.cents}", "decimals": 0, "currency": "eur", "outside_sale": {"id": "ch1", "amount": "50000"}}`)
			w.start().expect(summit("first"), "ok")
			w.start().expect(summit("first"), "ok: .*already made")
			w.start().expect(summit("too much"), "error: Not done")
			w.start().expect(summit("second", object{"cents": 11000}), "ok")
			w.holds("first", "second")
		},
	})
}
