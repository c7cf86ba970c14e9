package mcp

import (
	"context"
	"strings"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

// These scenarios share the ledger with other programs, and with other versions of the file.

func (w *world) ledger() *client.Client {
	ledger, err := client.New(client.Options{Addrs: w.addrs})
	w.must(err)
	w.Cleanup(ledger.Close)
	return ledger
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func oldFile(w *world) {
	w.set("wait", `"2s"`)
	w.set("tools.harbour_book.declined", "")
	w.start()
	w.set("providers.harbour.late_call_bound", `"200ms"`)
	w.start().expect(harbour("Full"), unknown)
}

func correctedReceipt(w *world) {
	a, ledger := w.start(), w.ledger()
	a.expect(harbour("Quayside"), `ok`)
	effects, err := ledger.Effects(w.Context(), "trip-"+w.trip, 0)
	w.must(err)
	_, err = ledger.Correct(w.Context(), effects[0].Claim, []byte(`{"id":"HB-9921"}`), nil, "it was renumbered")
	w.must(err)
	a.expect(harbour("Quayside"), `ok: .*HB-9921.*already made`)
	a.expect(harbour("Dockside"), instead+`.*To cancel: harbour_cancel \{"id":"HB-9921"\}`)
}

// The provider knows the booking as B1, and the ledger is first given a wrong id for it.
func cancelByCorrectedReceipt(w *world) {
	w.answeredWith(`"result": {"content": [], "structuredContent": {"id": "typo"}}`, true)
	a, ledger := w.start(), w.ledger()
	a.expect(harbour("Quayside"), `ok`)
	effects, err := ledger.Effects(w.Context(), "trip-"+w.trip, 0)
	w.must(err)
	_, err = ledger.Correct(w.Context(), effects[0].Claim, []byte(`{"id":"B1"}`), nil, "the id was wrong")
	w.must(err)
	a.expect(tool("harbour_cancel", object{"id": "typo"}), `error: Not done: nothing on record.*"id":"B1"`)
	w.holds("Quayside")
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: Cancelled`)
	w.holds()
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: It was already cancelled`)
}

func TestAHoldIsNamed(t *testing.T) {
	cluster := clustertest.Start(t, 1)
	w := newWorld(t, cluster.Addrs())
	w.set("wait", `"1s"`)
	a, node := w.start(), cluster.Nodes[0]
	w.must(node.Kill())
	node.Argv = append(node.Argv, "--restored")
	w.must(node.Start())
	for deadline := time.Now().Add(time.Minute); !strings.Contains(a.call(w.Context(), harbour("Quayside")), "on hold until an operator"); {
		if time.Now().After(deadline) {
			t.Fatal("the model was never told of the hold")
		}
	}
	w.holds()
}

func finishedElsewhere(w *world) {
	a, ledger := w.start(), w.ledger()
	a.expect(harbour("Quayside"), `ok`)
	var token string
	_, err := ledger.Run(w.Context(), client.Step{Task: "trip-" + w.trip, Name: "lodging"}, func(ctx context.Context, attempt *client.Attempt) ([]byte, error) {
		token = attempt.Earlier()[0].Token
		_, err := attempt.Keep(ctx, token)
		return nil, err
	})
	w.must(err)
	a.expect(harbour("Quayside"), `error: Not done: .*already been finished`)
	a.expect(harbour("Palace"), `error: Not done: .*already been finished`)
	a.expect(tool("harbour_cancel", object{"id": "B1", "despite": a.expect(cancelBooking("B1"), afterAFailure)}), `ok: Cancelled`)
	a.expect(harbour("Quayside"), `error: Not done: this was done earlier and then cancelled.*Nothing stands`)
	w.holds()
}
