package mcp

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
)

func TestSuccessNeedsEvidence(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"an answer without the id for the cancel": noBooking(`{"message": "Try later"}`),
		"plain text, where a search can tell":     noBooking("The rates did not load", "providers.harbour.cancel"),
		"text that reports an error":              noBooking("Error: no rates", "providers.harbour.cancel", "providers.harbour.check", "providers.harbour.late_call_bound"),
		"fields that report an error":             noBooking(`{"id": "B1", "success": false}`),
		"a status that is no success":             noBooking(`{"id": "R1", "status": "sold_out"}`),
		"the same, with nothing to cancel by":     noBooking(`{"status": "sold_out"}`, "providers.harbour.cancel"),
		"the same, with no search":                noBooking(`{"status": "sold_out"}`, "providers.harbour.cancel", "providers.harbour.check", "providers.harbour.late_call_bound"),
		"fields that say nothing":                 noBooking(`{"rooms_left": 0}`, "providers.harbour.cancel", "providers.harbour.check", "providers.harbour.late_call_bound"),
		"an id alone":                             noBooking(`{"id": "R1"}`),
		"an id alone, with no search":             noBooking(`{"id": "R1"}`, "providers.harbour.check", "providers.harbour.late_call_bound"),
		"a failure beside a nested id":            nestedFailure,
		"a second cancel that may be a replay":    replayedCancel,
		"one with a key of its own":               secondCancelHasANewKey,
		"an odd status that the search confirms":  oddStatusConfirmed,
		"plain text that the search confirms":     plainTextConfirmed,
		"a decline in wrapped JSON":               wrappedDecline,
		"a record that the tool calls pending":    pendingRecord,
		"a tool that lost its token's argument":   redeployedWithoutToken,
		"a miss proves nothing after that":        redeployedDuringCall,
		"a session that is refused with 400":      forgottenSession(http.StatusBadRequest),
		"or with 404 and a JSON-RPC error":        forgottenSession(http.StatusNotFound),
		"a 400 in a live session is checked":      badRequestAfterBooking,
		"a missing capability leaves no doubt":    missingCapability,
	})
}

func answering(text string) mcp.ToolHandlerFor[object, any] {
	return func(context.Context, *mcp.CallToolRequest, object) (*mcp.CallToolResult, any, error) {
		return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: text}}}, nil, nil
	}
}

// noBooking has the tool fail without isError, under a configuration that lacks some keys.
func noBooking(text string, without ...string) func(*world, *cards) {
	return func(w *world, c *cards) {
		w.set("wait", `"1s"`)
		for _, key := range without {
			w.set(key, "")
		}
		mcp.AddTool(w.Server, &mcp.Tool{Name: "harbour_book"}, answering(text))
		a := w.start()
		a.expect(harbour("Quayside"), unknown)
		a.expect(pay(), "error: Not done")
		a.expect(harbour("Quayside"), "error: Not done")
		c.hold(w, 0)
	}
}

func nestedFailure(w *world, c *cards) {
	w.set("providers.harbour.cancel.arguments", `{"id": "{result.booking.id}"}`)
	noBooking(`{"ok": true, "booking": {"id": "B1", "status": "failed"}}`)(w, c)
}

func replayedCancel(w *world, _ *cards) {
	w.recordCancels(`{"id": "{result.id}", "key": "{token}"}`)
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	token := w.firstEffect().Token
	cancel := tool("harbour_cancel", object{"id": "B1", "key": token})
	a.expect(cancel, "ok: Cancelled")
	_, err := w.ledger().Report(w.Context(), client.Report{Token: token, Outcome: client.ReportUndoFailed})
	w.must(err)
	a.expect(cancel, "error: ")
	if len(w.listed()) != 1 {
		w.Fatal("the room is not listed")
	}
}

func secondCancelHasANewKey(w *world, _ *cards) {
	cancels, a := w.recordCancels(`{"id": "{token}", "key": "{cancel_key}"}`), w.start()
	a.expect(harbour("Quayside"), "ok")
	token := w.firstEffect().Token
	a.expect(cancelBooking(token), "ok: Cancelled")
	w.cancelledWith(cancels, `{"id":"`+token+`","key":"`+token+`-cancel-0"}`)
	_, err := w.ledger().Report(w.Context(), client.Report{Token: token, Outcome: client.ReportUndoFailed})
	w.must(err)
	a.expect(cancelBooking(token), "ok: Cancelled")
	w.cancelledWith(cancels, `{"id":"`+token+`","key":"`+token+`-cancel-1"}`)
}

func plainTextConfirmed(w *world, _ *cards) {
	w.answeredWith(`"result": {"content": [{"type": "text", "text": "Enjoy your stay"}]}`, true)
	a := w.start()
	a.expect(harbour("Quayside"), `ok: .*"id":"B1".*Enjoy your stay`)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), "ok: Cancelled")
	w.holds()
}

func oddStatusConfirmed(w *world, _ *cards) {
	w.answeredWith(`"result": {"content": [{"type": "text", "text": "{\"id\": \"B1\", \"status\": \"HK\"}"}]}`, true)
	a := w.start()
	a.expect(harbour("Quayside"), `ok: .*"id":"B1".*no clear answer.*HK`)
	a.expect(harbour("Quayside"), repeated)
	w.holds("Quayside")
}

func wrappedDecline(w *world, c *cards) {
	w.set("tools.harbour_book.declined", `[{"path": "status", "equals": "sold_out"}]`)
	const text = `"{\"id\": \"B0\", \"status\": \"sold_out\"}"`
	w.answeredWith(`"result": {"content": [{"type": "text", "text": `+text+`}], "structuredContent": {"result": `+text+`}}`, false)
	a := w.start()
	a.expect(harbour("Palace"), `ok: .*sold_out`)
	a.expect(pay(), `error: Not done: .*needs each of`)
	a.expect(summit("Alpine"), "ok")
	c.hold(w, 0)
}

func pendingRecord(w *world, _ *cards) {
	w.start().expect(harbour("Quayside", object{"price": 300}), "ok")
	w.set("tools.pay.needs", "")
	w.set("providers.cards.check.pending", `[{"path": "status", "equals": "processing"}]`)
	w.answeredWith(`"error": {"code": -32603, "message": "timed out"}`, true)
	w.start().expect(pay(object{"debit": true}), `ok: .*has yet to confirm it`)
}

// renameToken redeploys the booking tool with another name for the token's argument, and counts its calls.
func (w *world) renameToken() *atomic.Int32 {
	calls, properties := new(atomic.Int32), object{}
	for _, name := range []string{"hotel", "guest", "check_in", "check_out", "price", "client_reference"} {
		properties[name] = object{}
	}
	w.Server.AddTool(&mcp.Tool{Name: "harbour_book", InputSchema: object{"type": "object", "properties": properties}},
		func(context.Context, *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
			calls.Add(1)
			return nil, errors.New("the mail server timed out")
		})
	return calls
}

func redeployedWithoutToken(w *world, _ *cards) {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	calls := w.renameToken()
	a.expect(harbour("Quayside"), repeated)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), "ok: Cancelled")
	a.expect(harbour("Dockside"), `error: Not done: the server's tools have changed`)
	a.expect(summit("Alpine"), "ok")
	if calls.Load() != 0 {
		w.Error("the changed tool was called")
	}
}

func redeployedDuringCall(w *world, _ *cards) {
	w.set("wait", `"3s"`)
	w.set("providers.harbour.late_call_bound", `"200ms"`)
	w.interceptOnce(func(res http.ResponseWriter, _ json.RawMessage, _ func()) {
		w.renameToken()
		res.WriteHeader(http.StatusBadGateway)
	})
	w.start().expect(harbour("Quayside"), unknown)
}

func forgottenSession(status int) func(*world, *cards) {
	return func(w *world, _ *cards) {
		var forgotten atomic.Value
		var latest atomic.Value
		w.behind(func(res http.ResponseWriter, req *http.Request, upstream http.Handler) {
			session := req.Header.Get("Mcp-Session-Id")
			if session != forgotten.Load() {
				if session != "" {
					latest.Store(session)
				}
				upstream.ServeHTTP(res, req)
				return
			}
			res.WriteHeader(status)
			_, _ = res.Write([]byte(`{"jsonrpc": "2.0", "id": "server-error", "error": {"code": -32000, "message": "no such session"}}`))
		})
		w.set("pass", `["logging"]`) // Only the older revisions have sessions.
		a := w.start()
		forgotten.Store(latest.Load())
		a.expect(harbour("Quayside"), `error: Not done: .*session at the server has expired.*had no effect`)
		_ = a.Wait() // It exits, for its host to start it again.
		w.start().expect(harbour("Quayside"), "ok")
		w.holds("Quayside")
	}
}

func badRequestAfterBooking(w *world, _ *cards) {
	w.set("pass", `["logging"]`)
	w.interceptOnce(func(res http.ResponseWriter, id json.RawMessage, run func()) {
		run()
		res.WriteHeader(http.StatusBadRequest)
		_, _ = res.Write([]byte(`{"jsonrpc": "2.0", "id": ` + string(id) + `, "error": {"code": -32000, "message": "no mail"}}`))
	})
	w.start().expect(harbour("Quayside"), `ok: .*confirmed that it took effect`)
	w.holds("Quayside")
}

func missingCapability(w *world, _ *cards) {
	w.set("tools.harbour_book.asks_first", "true")
	w.answeredWith(`"error": {"code": -32021, "message": "elicitation is required"}`, false)
	a := w.start()
	a.expect(harbour("Quayside"), `error: Not done: the tool asked for more input.*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}
