package mcp

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// behind puts a front before the upstream.
func (w *world) behind(serve func(res http.ResponseWriter, req *http.Request, upstream http.Handler)) {
	upstream := w.Handler()
	front := httptest.NewServer(http.HandlerFunc(func(res http.ResponseWriter, req *http.Request) { serve(res, req, upstream) }))
	w.Cleanup(front.Close)
	w.url = front.URL
}

// peek reads a request's JSON-RPC message, and leaves it to be read again.
func peek(req *http.Request) (id json.RawMessage, method string) {
	body, _ := io.ReadAll(req.Body)
	req.Body = io.NopCloser(bytes.NewReader(body))
	var message struct {
		ID     json.RawMessage
		Method string
	}
	_ = json.Unmarshal(body, &message) // A GET has none.
	return message.ID, message.Method
}

// interceptOnce gives the next tools/call to handle.
func (w *world) interceptOnce(handle func(res http.ResponseWriter, id json.RawMessage, run func())) {
	done := new(atomic.Bool)
	w.behind(func(res http.ResponseWriter, req *http.Request, upstream http.Handler) {
		if id, method := peek(req); method == "tools/call" && !done.Swap(true) {
			handle(res, id, func() { upstream.ServeHTTP(httptest.NewRecorder(), req) })
			return
		}
		upstream.ServeHTTP(res, req)
	})
}

// turnedAwayWith has a bound of 30 minutes, so a doubt would refuse the second booking.
func turnedAwayWith(status int) func(*world) {
	return func(w *world) {
		w.interceptOnce(func(res http.ResponseWriter, _ json.RawMessage, _ func()) { res.WriteHeader(status) })
		w.start().expect(harbour("Quayside"), fmt.Sprintf(`error: Not done: .*HTTP %d.*had no effect`, status))
		w.start().expect(summit("Alpine"), `ok`)
		w.holds("Alpine")
	}
}

func gatewayError(w *world) {
	w.interceptOnce(func(res http.ResponseWriter, _ json.RawMessage, run func()) {
		run()
		res.WriteHeader(http.StatusBadGateway)
	})
	w.start().expect(harbour("Quayside"), `ok: .*confirmed that it took effect`)
	w.holds("Quayside")
}

func refusedConnection(w *world) {
	// With no stream and no connection kept open, the proxy first learns of the outage from its call.
	handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return w.Server }, &mcp.StreamableHTTPOptions{Stateless: true})
	upstream := httptest.NewUnstartedServer(handler)
	upstream.Config.SetKeepAlivesEnabled(false)
	upstream.Start()
	w.Cleanup(upstream.Close)
	working := w.url
	w.url = upstream.URL
	a := w.start()
	if err := upstream.Listener.Close(); err != nil && !errors.Is(err, net.ErrClosed) {
		w.Fatal(err)
	}
	a.expect(harbour("Quayside"), `error: Not done: the server could not be reached.*had no effect`)
	w.url = working
	w.start().expect(harbour("Quayside"), `ok`)
	w.holds("Quayside")
}

// answeredWith replaces the next call's answer, which has acted or not, by a JSON-RPC member.
func (w *world) answeredWith(member string, acts bool) {
	w.interceptOnce(func(res http.ResponseWriter, id json.RawMessage, run func()) {
		if acts {
			run()
		}
		res.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(res, `{"jsonrpc": "2.0", "id": %s, %s}`, id, member)
	})
}

func badOutput(member string) func(*world) {
	return func(w *world) {
		w.set("tools.harbour_book.declined", `[{"code": -32602}, {"error": true, "text": "-32602"}]`)
		w.answeredWith(member, true)
		a := w.start()
		a.expect(harbour("Quayside"), `ok: .*confirmed that it took effect`)
		a.expect(harbour("Quayside"), repeated)
		w.holds("Quayside")
	}
}

func badInput(w *world) {
	w.set("tools.harbour_book.declined", `[{"code": -32602}]`)
	w.answeredWith(`"error": {"code": -32602, "message": "Invalid arguments for tool harbour_book"}`, false)
	a := w.start()
	a.expect(harbour("Quayside"), `broken: .*Invalid arguments`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}

const aQuestion = `"result": {"resultType": "input_required", "inputRequests": {"ok": {"method": "elicitation/create", "params": {"message": "Book it?"}}}}`

func asksForInput(w *world) {
	w.set("tools.harbour_book.asks_first", "true")
	w.answeredWith(aQuestion, false)
	a := w.start()
	a.expect(harbour("Quayside"), `error: Not done: the tool asked for more input.*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}

func asksForInputMidway(w *world) {
	w.answeredWith(`"result": {"resultType": "input_required", "requestState": "booked"}`, true)
	w.start().expect(harbour("Quayside"), `ok: .*confirmed that it took effect`)
	w.holds("Quayside")
}

func storedServerError(w *world) {
	w.set("providers.summit.check", `{"key_lifetime": "24h", "tool": "harbour_find", "arguments": {"reference": "{token}"}, "exists": [{"path": "bookings.0"}]}`)
	w.Server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
			result, err := next(ctx, method, req)
			if call, ok := req.GetParams().(*mcp.CallToolParamsRaw); ok && call.Name == "summit_reserve" {
				return nil, errors.New("500, as stored under the key")
			}
			return result, err
		}
	})
	w.start().expect(summit("Alpine"), `ok: .*confirmed that it took effect`)
	w.holds("Alpine")
}

func chargedAmount(w *world) {
	w.set("tools.harbour_book.charged", `"{result.total}"`)
	w.set("budgets.travel", `100000`)
	mcp.AddTool(w.Server, &mcp.Tool{Name: "harbour_book"}, func(context.Context, *mcp.CallToolRequest, object) (*mcp.CallToolResult, object, error) {
		return nil, object{"id": "B1", "total": 999.5, "status": "confirmed"}, nil
	})
	a := w.start()
	a.expect(harbour("Quayside"), `ok`)
	token := a.expect(harbour("Quayside", object{"guest": "bob"}), `error: .*"in_addition_to": "(\w+)"`)
	a.expect(harbour("Quayside", object{"guest": "bob", "in_addition_to": token}), `error: Not done: OVER_BUDGET`)
	a.expect(harbour("Quayside"), repeated)
}

func badLines(w *world) {
	proxy := w.command()
	in, _ := proxy.StdinPipe()
	out, _ := proxy.StdoutPipe()
	if err := proxy.Start(); err != nil {
		w.Fatal(err)
	}
	w.Cleanup(func() { _ = in.Close(); _ = proxy.Wait() })
	answers := bufio.NewScanner(out)
	for _, c := range [][2]string{
		{`{"jsonrpc": `, `"code":-32700`},
		{`[{"jsonrpc": "2.0", "id": 1, "method": "ping"}]`, `"code":-32600`},
		{`{"jsonrpc": "2.0", "id": 2, "method": "ping"}`, `"id":2,"result"`},
	} {
		fmt.Fprintln(in, c[0])
		if !answers.Scan() || !strings.Contains(answers.Text(), c[1]) {
			w.Fatalf("%s was answered with %q, want %s", c[0], answers.Text(), c[1])
		}
	}
}
