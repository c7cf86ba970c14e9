package mcp

import (
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTripsThroughTheProxyShareACardAndNights(t *testing.T) {
	t.Parallel()
	addrs := clustertest.Start(t, 1).Addrs()
	trip := func() (*world, *agent) {
		w := newWorld(t, addrs)
		w.set("tools.harbour_book.accounts", `["card/{args.guest}"]`)
		w.set("tools.harbour_book.exclusive", `true`)
		w.set("tools.harbour_book.currency", `"eur"`)
		return w, w.start()
	}
	w, porto := trip()
	for name, currency := range map[string]string{"card/ann": "eur", "card/bo": "usd"} {
		_, err := w.ledger().SetAccount(t.Context(), name, client.AccountSettings{Limit: 50000, Currency: currency})
		w.must(err)
	}
	porto.expect(harbour("Quayside", object{"guest": "ann", "price": 300}), "ok")

	w, paris := trip()
	june := object{"guest": "ann", "check_in": "2031-06-03", "check_out": "2031-06-04"}
	paris.expect(harbour("Seine", object{"guest": "ann", "price": 100}), "error: Not done: another request, .* has already arranged the same")
	paris.expect(harbour("Seine", june, object{"price": 201}), "error: Not done: .*What is left is 20000")
	paris.expect(harbour("Seine", object{"guest": "bo"}), "error: Not done: .*is in usd")
	paris.expect(harbour("Seine", object{"guest": "cy"}), "error: Not done: .*card/cy is not set")
	paris.expect(harbour("Seine", june, object{"price": 200}), "ok")
	w.holds("Seine")
}
