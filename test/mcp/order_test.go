package mcp

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func TestCallsSentTogetherStopAtTheFirstFailure(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a payment waits for its booking":          bookAndPayTogether,
		"a dearer booking's price is not charged":  dearerBookingWithItsPrice,
		"nor a declined booking's":                 withheldAfter(harbour("Full"), "error: sold out"),
		"nor one with bad arguments":               withheldAfter(harbour("Quayside", object{"hotel": 7}), "error: Not done"),
		"nor one whose arguments are no object":    withheldAfter(&mcp.CallToolParams{Name: "harbour_book", Arguments: "{"}, "error: Not done"),
		"nor one at a tool that does not exist":    withheldAfter(tool("harbor_book"), "error: Not done"),
		"a refused booking stops a cancellation":   cancelBehindRefusedBooking,
		"a cancellation makes room for a booking":  cancelAndBookTogether,
		"a failure does not touch another task":    failureInAnotherTask,
		"an argument with two readings is refused": twoReadings,
	})
}

// together starts a session for one turn.
func (w *world) together(calls ...*mcp.CallToolParams) []string {
	turn, end := w.turns()
	defer end()
	return turn(calls...)
}

// turns starts a session that sends each turn's calls in one write. The SDK's client would not keep their order.
func (w *world) turns() (turn func(...*mcp.CallToolParams) []string, end func()) {
	proxy := w.command()
	in, _ := proxy.StdinPipe()
	out, _ := proxy.StdoutPipe()
	w.must(proxy.Start())
	lines, sent := bufio.NewScanner(out), 0
	fmt.Fprintln(in, `{"jsonrpc": "2.0", "id": "hello", "method": "initialize", "params": {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test"}}}`)
	lines.Scan()
	unsent := bytes.NewBufferString(`{"jsonrpc": "2.0", "method": "notifications/initialized"}` + "\n")
	return func(calls ...*mcp.CallToolParams) []string {
		for i, call := range calls {
			w.must(json.NewEncoder(unsent).Encode(object{"jsonrpc": "2.0", "id": sent + i, "method": "tools/call", "params": call}))
		}
		_, err := unsent.WriteTo(in)
		w.must(err)
		answers := make([]string, len(calls))
		for range calls {
			var answer struct {
				ID     int
				Result mcp.CallToolResult
			}
			lines.Scan()
			w.must(json.Unmarshal(lines.Bytes(), &answer))
			answers[answer.ID-sent] = textOf(&answer.Result)
		}
		sent += len(calls)
		return answers
	}, func() { _ = in.Close(); _ = proxy.Wait() }
}

func (w *world) match(answers []string, patterns ...string) {
	w.Helper()
	for i, pattern := range patterns {
		if !regexp.MustCompile("(?s)^" + pattern).MatchString(answers[i]) {
			w.Fatalf("call %d was answered %q, want %q", i, answers[i], pattern)
		}
	}
}

const withheld = `error: Not done: this call was waiting behind another`

func bookAndPayTogether(w *world, c *cards) {
	w.match(w.together(harbour("Quayside"), pay(), refund(5000)), "ok", "ok", "ok")
	c.hold(w, 25100)
}

func dearerBookingWithItsPrice(w *world, c *cards) {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	w.match(w.together(harbour("Palace", object{"price": 900}), pay(object{"cents": 90000}), tool("search_hotels")), instead, withheld, "ok")
	c.hold(w, 0)
	a.expect(pay(), "ok")
}

func withheldAfter(booking *mcp.CallToolParams, answer string) func(*world, *cards) {
	return func(w *world, c *cards) {
		w.set("tools.pay.needs", "")
		w.match(w.together(booking, pay(), summit("Alpine")), answer, withheld, withheld)
		c.hold(w, 0)
		w.holds()
	}
}

func cancelBehindRefusedBooking(w *world, _ *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	w.match(w.together(harbour("Dockside", nextStay), tool("harbour_cancel", object{"id": "B1"})), oneMore, withheld)
	w.holds("Quayside")
}

func cancelAndBookTogether(w *world, _ *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	w.match(w.together(tool("harbour_cancel", object{"id": "B1"}), summit("Alpine")), "ok", "ok")
	w.holds("Alpine")
}

func failureInAnotherTask(w *world, c *cards) {
	w.set("task", `"{env.TRIP_ID}/{args.guest}"`)
	w.set("tools.summit_reserve", "")
	w.set("tools.pay.needs", "")
	w.start().expect(harbour("Quayside", object{"guest": "bo", "price": 300}), "ok")
	w.match(w.together(harbour("Full"), pay(object{"guest": "bo"}), pay()), "error: sold out", "ok", withheld)
	c.hold(w, 30100)
}

func twoReadings(w *world, c *cards) {
	w.set("tools.pay.needs", "")
	twice := &mcp.CallToolParams{Name: "pay", Arguments: json.RawMessage(`{"guest": "ann", "cents": 100, "c\u0065nts": 90000}`)}
	w.match(w.together(twice), `error: Not done: the argument "cents" is given twice`)
	mcp.AddTool(w.Server, &mcp.Tool{Name: "harbour_book"}, answering(`{"id": "B1"}`)) // It takes any arguments.
	w.start().expect(harbour("Quayside", object{"Price": 9000}), `error: Not done: the argument "Price" could be taken for "price"`)
	c.hold(w, 0)
}
