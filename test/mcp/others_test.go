package mcp

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAProxyLeavesAnSDKsSaleToItsWorker(t *testing.T) {
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.addBank()
	w.start().expect(harbour("Quayside"), "ok")
	ledger, cancels := w.ledger(), new(atomic.Int32)
	go func() {
		undo := func(context.Context, *client.Claim) (int64, error) { cancels.Add(1); return 0, nil }
		_ = ledger.Serve(w.Context(), client.Provider{Name: "bank" + w.trip, Cancel: checks.Cancel(undo), CancelsAmendments: true})
	}()
	sellAndCancel := func(purposes ...client.Purpose) {
		a, err := ledger.Begin(w.Context(), client.Step{Task: rand.Text(), Name: "pay"})
		w.must(err)
		var sale client.Performed
		for _, purpose := range purposes {
			sale, err = a.Perform(w.Context(), client.Effect{
				Intent: &client.Intent{Kind: "payment"}, Provider: "bank" + w.trip, Purpose: purpose, Amount: 300, Currency: "eur", Request: []byte(purpose.String()),
				Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
					_, err := g.ReadToken()
					return []byte(`{"id": "P1"}`), err
				},
			})
			w.must(err)
		}
		_, err = a.Cancel(w.Context(), sale.Token)
		w.must(err)
	}
	for cancels.Load() == 0 { // Either can cancel a hold. This shows that the worker is up.
		sellAndCancel(client.Hold)
	}
	w.start().expect(harbour("Quayside"), repeated) // The newest poll is given the next chore.
	for range 20 {
		sellAndCancel(client.Hold, client.Capture)
	}
}

func TestAChargeKnowsOfABookingThatCouldNotReachTheLedger(t *testing.T) {
	cluster := clustertest.Start(t, 1)
	w := newWorld(t, cluster.Addrs())
	c := w.addCards()
	w.start().expect(harbour("Quayside"), "ok")
	w.set("wait", `"1s"`)
	booker := w.start()
	w.must(cluster.Nodes[0].Kill())
	booker.expect(harbour("Palace", object{"price": 900}), "error: Not done: the ledger")
	w.must(booker.proxy.Process.Kill())
	w.must(cluster.Nodes[0].Start())

	w.set("wait", "")
	w.start().expect(pay(object{"cents": 90000}), isThePriceRight)
	c.hold(w, 0)
	w.start().expect(pay(object{"cents": 42050}), "ok")
}

func TestAnIdempotentToolsAnswerIsJudgedOnlyByItsDone(t *testing.T) {
	answers := func(done, want string) func(*world, *cards) {
		return func(w *world, _ *cards) {
			w.set("tools.summit_reserve.done", done)
			if want == unknown {
				w.set("wait", `"2s"`)
			}
			mcp.AddTool(w.Server, &mcp.Tool{Name: "summit_reserve"}, answering(`{"id": "S1", "last4": "4242"}`))
			w.start().expect(summit("Alpine"), want)
		}
	}
	runWithCards(t, map[string]func(*world, *cards){
		"which it matches":        answers(`[{"path": "last4"}]`, "ok"),
		"which it does not match": answers(`[{"path": "status", "equals": "confirmed"}]`, unknown),
	})
}
