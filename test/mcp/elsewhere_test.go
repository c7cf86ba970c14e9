package mcp

import (
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/localcluster/clustertest"
)

// ofTheRoom is its exact price, which a payment needs in order to go at once for another proxy's booking.
var ofTheRoom = object{"cents": 42050}

// expectConfirmed is for a payment of any other amount.
func (a *agent) expectConfirmed(call *mcp.CallToolParams) {
	a.Helper()
	a.expect(tool(call.Name, call.Arguments.(object), object{"despite": a.expect(call, isThePriceRight)}), "ok")
}

func (w *world) bookForBo() {
	a := w.start()
	a.expect(harbour("Bo's", ofBo, object{"in_addition_to": a.expect(harbour("Bo's", ofBo), oneMore)}), "ok")
}

func TestAnotherGuestsRoomMakesNoFailureGood(t *testing.T) {
	for _, failure := range []string{"a bad date", "an outage"} {
		t.Run(failure, func(t *testing.T) {
			cluster := clustertest.Start(t, 1)
			w := newWorld(t, cluster.Addrs())
			c := w.addCards()
			w.start().expect(harbour("Quayside"), "ok")
			if failure == "an outage" {
				w.set("wait", `"1s"`)
				booker := w.start()
				w.must(cluster.Nodes[0].Kill())
				booker.expect(harbour("Palace", nextStay), "error: Not done: the ledger")
				w.must(cluster.Nodes[0].Start())
				w.set("wait", "")
			} else {
				w.start().expect(harbour("Palace", object{"check_in": "soon"}), "error: Not done")
			}
			w.bookForBo()
			w.start().expect(pay(object{"cents": 90000}), isThePriceRight)
			c.hold(w, 0)
		})
	}
}

func TestAnAdditionToAChargeKnowsOfAnotherProxysFailedBooking(t *testing.T) {
	addition := func(goodwill, night int64) func(*world, *cards) {
		return func(w *world, c *cards) {
			w.addRegrade(c)
			addTool(w, c, "pay_more", func(r cardRequest) (any, error) {
				c.byID(r.ID).Total += r.Cents
				return object{"status": "paid"}, nil
			})
			w.set("tools.pay_more", `{"provider": "cards", "kind": "payment", "decimals": 0, "token": "reference", "done": [{"path": "status"}],
				"purpose": "add", "of": {"id": "{result.id}"}, "key": "night", "amount": "{args.cents}"}`)
			more := object{"id": "C1", "cents": night}
			w.start().expect(harbour("Quayside"), "ok")
			w.start().expectConfirmed(pay())
			if goodwill > 0 {
				w.start().expect(refund(int(goodwill)), "ok")
			}
			w.start().expect(regrade("B1", soldOut), "error: sold out")
			confirmed := object{"despite": w.start().expect(tool("pay_more", more), anotherCallFailed)}
			c.hold(w, 30100-goodwill)
			w.start().expect(tool("pay_more", more, confirmed), "ok")
			c.hold(w, 30100-goodwill+night)
		}
	}
	runWithCards(t, map[string]func(*world, *cards){
		"of a whole night":                       addition(0, 42050),
		"up to the room's price, after a refund": addition(5000, 16950),
	})
}

func TestACallThatNamedNoGuestStopsNoPaymentOfWhatStands(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.addCards()
	w.start().expect(harbour("Quayside", object{"guest": nil}), "error: Not done")
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(pay(ofTheRoom), "ok")
}

func TestACallThatNamedNoGuestIsNotMadeGoodByOtherNights(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.addCards()
	w.start().expect(harbour("Quayside", object{"guest": nil, "check_in": "2027-03-06", "check_out": "2027-03-09"}), "error: Not done")
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expect(pay(), "error: Not done: this call is for the following")
}

func TestACallThatNamedNoGuestIsNotMadeGoodByACompanionsRoom(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.addCards()
	w.set("tools.harbour_book.step", `"lodging/{args.guest}"`)
	w.set("tools.summit_reserve.step", `"lodging/{args.traveller}"`)
	w.set("tools.pay.needs", `[{"kind": "lodging", "subject": "{args.guest}"}]`)
	w.start().expect(harbour("Quayside", object{"check_in": "2027-03-01", "check_out": "2027-03-03"}), "ok")
	w.start().expect(harbour("Quayside", object{"guest": nil}), "error: Not done")
	w.start().expect(harbour("Quayside", object{"guest": "bob"}), "ok")
	w.start().expect(pay(), "error: Not done: this call is for the following")
}

func TestASecondCaptureKnowsOfAnotherProxysFailedBooking(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.holdAndCaptureOneNight()
	w.start().expect(harbour("Quayside", object{"check_in": "2027-03-06", "check_out": "soon"}), "error: Not done")
	w.start().expect(tool("capture", object{"id": "P1", "cents": 42050, "return_id": "night 2"}), "error: Not done: .*despite")
}

func TestACaptureAfterARefundKnowsOfAnotherProxysFailedBooking(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.holdAndCaptureOneNight()
	w.start().expect(tool("refund", object{"id": "P1", "return_id": "goodwill", "cents": 10000}), "ok")
	w.start().expect(harbour("Quayside", object{"check_in": "2027-03-06", "check_out": "soon"}), "error: Not done")
	w.start().expect(tool("capture", object{"id": "P1", "cents": 10000, "return_id": "night 2"}), "error: Not done: .*despite")
}

func (w *world) holdAndCaptureOneNight() {
	w.addBank()
	w.set("tools.capture.key", `"{args.return_id}"`)
	w.set("tools.capture.releases_rest", "")
	w.start().expect(harbour("Quayside"), "ok")
	w.start().expectConfirmed(tool("authorize", object{"guest": "ann", "cents": 100000}))
	w.start().expect(tool("capture", object{"id": "P1", "cents": 42050, "return_id": "night 1"}), "ok")
}
