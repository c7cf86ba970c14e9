package mcp

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
)

func TestAChoreTakesItsInputsFromTheClaim(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a variable is that of the proxy that booked":    variablesOfTheBooker,
		"a credential is not stored":                     credentialNotStored,
		"nor is one that the answer echoes":              credentialEchoed,
		"an amended effect has its first arguments":      firstArguments,
		"a receipt is the answer's own JSON":             plainReceipt,
		"a claim of release 0.2 is replayed":             claimOfOldRelease,
		"a repeat with other variables is replayed":      repeatWithOtherVariables,
		"the model is shown no other program's payloads": payloadsOfOthers,
		"a claim of an SDK is cancelled":                 claimOfAnSDK,
	})
}

// recordCancels replaces the cancel tool by one that takes these arguments, and reports each call.
func (w *world) recordCancels(arguments string) <-chan object {
	calls := make(chan object, 64)
	w.set("providers.harbour.cancel.arguments", arguments)
	mcp.AddTool(w.Server, &mcp.Tool{Name: "harbour_cancel"}, func(_ context.Context, _ *mcp.CallToolRequest, args object) (*mcp.CallToolResult, any, error) {
		calls <- args
		return nil, object{"status": "cancelled"}, nil
	})
	return calls
}

func (w *world) cancelledWith(calls <-chan object, want string) {
	w.Helper()
	if got, _ := json.Marshal(<-calls); string(got) != want {
		w.Fatalf("the cancel was sent with %s, want %s", got, want)
	}
}

// cancelElsewhere cancels an effect from a process that does no chores.
func (w *world) cancelElsewhere(task, token string) {
	_, err := w.ledger().Run(w.Context(), client.Step{Task: task, Name: "support/" + token}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Cancel(ctx, token)
		return nil, err
	})
	w.must(err)
}

func (w *world) firstEffect() *client.Claim {
	effects, err := w.ledger().Effects(w.Context(), "trip-"+w.trip, 0)
	w.must(err)
	return effects[0].Claim
}

func variablesOfTheBooker(w *world, _ *cards) {
	cancels := w.recordCancels(`{"id": "{result.id}", "order": "{env.ORDER_ID}"}`)
	w.set("variables", `{"ORDER_ID": "stored"}`)
	w.env = []string{"ORDER_ID=1"}
	booker := w.start()
	booker.expect(harbour("Quayside"), "ok")
	w.must(booker.Close())
	w.env = []string{"ORDER_ID=2", "TRIP_ID=another" + w.trip}
	w.start()
	w.cancelElsewhere("trip-"+w.trip, w.firstEffect().Token)
	w.cancelledWith(cancels, `{"id":"B1","order":"1"}`)
}

func repeatWithOtherVariables(w *world, c *cards) {
	w.set("providers.cards.cancel.arguments", `{"id": "{result.id}", "reason": "{env.WORKER}"}`)
	w.set("variables", `{"WORKER": "stored"}`)
	w.env = []string{"WORKER=1"}
	w.recordCancels(`{"id": "{result.id}", "reason": "{env.WORKER}"}`)
	off, a := w.addDiscounts(c), w.bookAndPay()
	a.expect(refund(7000), "ok")
	a.expect(discount(5000), "ok")
	a.expect(discount(2000, object{"in_addition_to": a.expect(discount(2000), furtherChange)}), "ok")
	w.env = []string{"WORKER=2"}
	retry := w.start()
	for _, call := range []*mcp.CallToolParams{harbour("Quayside"), refund(7000), discount(5000), discount(2000)} {
		retry.expect(call, `ok: .*already made`)
	}
	w.hasTakenOff(off, 7000)
	c.hold(w, 23100)
}

func credentialNotStored(w *world, _ *cards) {
	cancels := w.recordCancels(`{"id": "{result.id}", "key": "{env.STRIPE_KEY}"}`)
	w.env = []string{"STRIPE_KEY=hunter2"}
	if out, err := w.command("--check").CombinedOutput(); err == nil || !strings.Contains(string(out), `add "variables": {"STRIPE_KEY": "secret"}`) {
		w.Fatalf("a variable that the file does not declare gave %v: %s", err, out)
	}
	w.set("variables", `{"STRIPE_KEY": "secret"}`)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	if request := string(w.firstEffect().Request); strings.Contains(request, "hunter2") {
		w.Errorf("the claim holds %s", request)
	}
	a.expect(tool("harbour_cancel", object{"id": "B1"}), "ok: Cancelled")
	w.cancelledWith(cancels, `{"id":"B1","key":"hunter2"}`)
}

func credentialEchoed(w *world, _ *cards) {
	around(w.Hotels, "harbour_book", func(_ context.Context, call *mcp.CallToolRequest, book func() (mcp.Result, error)) (mcp.Result, error) {
		result, err := book()
		booked := result.(*mcp.CallToolResult)
		booked.StructuredContent = object{"id": "https://harbour.example/B1?key=open+%26+sesame", "status": "confirmed", "sent": call.Extra.Header.Get("Authorization")}
		return booked, err
	})
	w.env = []string{"HARBOUR_KEY=open & sesame"}
	w.set("upstream.headers", `{"Authorization": "Bearer {env.HARBOUR_KEY}"}`)
	cancels := w.recordCancels(`{"id": "{result.id}"}`)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	if receipt := string(w.firstEffect().Receipt); strings.Contains(receipt, "sesame") || strings.Count(receipt, "REDACTED") < 2 {
		w.Errorf("the claim holds %s", receipt)
	}
	a.expect(tool("harbour_cancel", object{"id": "https://harbour.example/B1?key=REDACTED"}), "error: Not done: .*stands")
	if len(cancels) > 0 {
		w.Errorf("a cancel was sent with %v", <-cancels)
	}
}

func firstArguments(w *world, _ *cards) {
	cancels := w.recordCancels(`{"id": "{result.id}", "date": "{args.check_in}"}`)
	mcp.AddTool(w.Server, &mcp.Tool{Name: "harbour_move"}, answering(`{"moved": true}`))
	w.set("tools.harbour_move", `{"done": [{"path": "moved"}], "provider": "harbour", "kind": "lodging", "amends": {"id": "{result.id}"}, "token": "reference", "from": "{args.check_in}"}`)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(tool("harbour_move", object{"id": "B1", "check_in": "2027-04-01"}), "ok")
	a.expect(tool("harbour_cancel", object{"id": "B1", "date": "2027-04-01"}), `error: Not done: .*To cancel: harbour_cancel \{"date":"2027-03-03","id":"B1"\}`)
	a.expect(tool("harbour_cancel", object{"id": "B1", "date": "2027-03-03"}), "ok: Cancelled")
	w.cancelledWith(cancels, `{"date":"2027-03-03","id":"B1"}`)
}

func plainReceipt(w *world, _ *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	var receipt object
	w.must(json.Unmarshal(w.firstEffect().Receipt, &receipt))
	if receipt["id"] != "B1" || receipt["content"] != nil || receipt["_mcp"] != nil {
		w.Errorf("the receipt is %v", receipt)
	}
}

// record commits a stay for Ann in the proxy's step, as another program would have stored it.
func (w *world) record(task, request, receipt string) string {
	attempt, err := w.ledger().Begin(w.Context(), client.Step{Task: task, Name: "lodging"})
	w.must(err)
	done, err := attempt.Perform(w.Context(), client.Effect{
		Intent:   &client.Intent{Kind: "lodging", Subject: "ann", Span: &client.Span{From: 20880, To: 20883}},
		Provider: "harbour" + w.trip, Request: []byte(request), Amount: 42050,
		Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte(receipt), nil },
	})
	w.must(err)
	w.must(attempt.Release(w.Context()))
	return done.Token
}

func claimOfOldRelease(w *world, _ *cards) {
	cancels := w.recordCancels(`{"id": "{result.id}", "trip": "{env.TRIP_ID}"}`)
	w.set("tools.harbour_book.budget", "")
	w.set("tools.harbour_book.currency", `"eur"`)
	a := w.start()
	args, _ := json.Marshal(harbour("Quayside").Arguments)
	request := fmt.Sprintf(`{"tool":"harbour_book","arguments":%s}`, args)
	const receipt = `{"content":[{"type":"text","text":"{\"id\":\"B1\"}"}],"structuredContent":{"id":"B1"}}`
	for _, trip := range []string{w.trip, "another" + w.trip} {
		token := w.record("trip-"+trip, request, receipt)
		if trip == w.trip {
			a.expect(harbour("Quayside"), repeated)
		}
		w.cancelElsewhere("trip-"+trip, token)
		w.cancelledWith(cancels, `{"id":"B1","trip":"`+trip+`"}`)
	}
}

func claimOfAnSDK(w *world, _ *cards) {
	cancels := w.recordCancels(`{"id": "{result.id}", "hotel": "{args.hotel}"}`)
	w.start()
	w.cancelElsewhere("trip-"+w.trip, w.record("trip-"+w.trip, `{"hotel": "Quayside"}`, `{"id": 9007199254740}`))
	w.cancelledWith(cancels, `{"hotel":"Quayside","id":9007199254740}`)
}

func payloadsOfOthers(w *world, _ *cards) {
	for request, want := range map[string]string{
		`{"hotel": "Quayside", "magic_words": "sesame"}`:                                        `for 42050 in minor units. To cancel: harbour_cancel {"id":"B1"}`,
		`{"tool": "harbour_book", "arguments": {"hotel": "Quayside", "magic_words": "sesame"}}`: `by harbour_book {"hotel":"Quayside"}. Result: {"id": "B1"}`,
	} {
		trip, receipt := rand.Text(), `{"id": "B1"}`
		if !strings.Contains(request, "harbour_book") {
			receipt = `{"id": "B1", "door": "sesame"}`
		}
		w.env = []string{"TRIP_ID=" + trip}
		a := w.start()
		w.record("trip-"+trip, request, receipt)
		if told := a.call(w.Context(), harbour("Dockside")); strings.Contains(told, "sesame") || !strings.Contains(told, want) {
			w.Errorf("the model was told %q, want %q", told, want)
		}
	}
}
