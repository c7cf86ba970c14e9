package mcp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestProxyKeepsATripsMoneyRight(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a payment needs its booking":                 paymentNeedsBooking,
		"a payment that lost its booking is named":    unfoundedPayment,
		"or is refunded unasked":                      refundedOnLoss,
		"a refund is made once":                       partialRefunds,
		"and so is a discount on a booking":           discounts,
		"parallel refunds make one":                   parallelRefunds,
		"a refund with no answer is checked":          lostRefund,
		"a longer stay is cancelled as a whole":       longerStay,
		"a pending payment is confirmed by a check":   pendingPayment("paid"),
		"a pending payment that fails frees its slot": pendingPayment("failed"),
	})
}

// runWithCards gives each scenario a world with payments, on one cluster.
func runWithCards(t *testing.T, scenarios map[string]func(*world, *cards)) {
	addrs := clustertest.Start(t, 1).Addrs()
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, addrs)
			scenario(w, w.addCards())
		})
	}
}

type charge struct {
	ID         string `json:"id"`
	Total      int64  `json:"total"`
	Status     string `json:"status"`
	references []string
}

// cards is a payment provider. It adds a fee of 100 to a charge, and a debit stays pending.
type cards struct {
	mu         sync.Mutex
	charges    []*charge
	loseAnswer bool // Of the next refund.
}

type cardRequest struct {
	ID        string `json:"id,omitempty"`
	Guest     string `json:"guest,omitempty"`
	Cents     int64  `json:"cents,omitempty"`
	Debit     bool   `json:"debit,omitempty"`
	Reason    string `json:"reason,omitempty"`
	ReturnID  string `json:"return_id,omitempty"`
	Reference string `json:"reference,omitempty"`
}

func addTool[In any](w *world, c *cards, name string, do func(In) (any, error)) {
	mcp.AddTool(w.Server, &mcp.Tool{Name: name}, func(_ context.Context, _ *mcp.CallToolRequest, in In) (*mcp.CallToolResult, any, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		out, err := do(in)
		return nil, out, err
	})
}

func (c *cards) byID(id string) *charge {
	return c.charges[slices.IndexFunc(c.charges, func(one *charge) bool { return one.ID == id })]
}

// addCards adds tools for charges and refunds to the upstream and the configuration.
func (w *world) addCards() *cards {
	c := new(cards)
	addTool(w, c, "pay", func(r cardRequest) (any, error) {
		made := &charge{fmt.Sprint("C", len(c.charges)+1), r.Cents + 100, map[bool]string{false: "paid", true: "pending"}[r.Debit], []string{r.Reference}}
		c.charges = append(c.charges, made)
		return *made, nil
	})
	addTool(w, c, "refund_part", func(r cardRequest) (any, error) {
		old := c.byID(r.ID)
		old.Total, old.references = old.Total-r.Cents, append(old.references, r.Reference)
		if c.loseAnswer {
			return nil, errors.New("timed out")
		}
		return object{"id": "a refund's own"}, nil
	})
	addTool(w, c, "refund_all", func(r cardRequest) (any, error) {
		old := c.byID(r.ID)
		old.Total, old.Status = 0, "refunded"
		return *old, nil
	})
	addTool(w, c, "find_charge", func(r cardRequest) (any, error) {
		for _, one := range c.charges {
			if slices.Contains(one.references, r.Reference) {
				return *one, nil
			}
		}
		return object{"status": "none"}, nil
	})
	entries, err := os.ReadFile("testdata/cards.json")
	w.must(err)
	w.addEntries(entries)
	return c
}

func (c *cards) hold(w *world, want int64) {
	w.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	var total int64
	for _, one := range c.charges {
		total += one.Total
	}
	if total != want {
		w.Fatalf("the cards are charged %d, want %d", total, want)
	}
}

func pay(changes ...object) *mcp.CallToolParams {
	return tool("pay", append([]object{{"guest": "ann", "cents": 30000}}, changes...)...)
}

func refund(cents int, changes ...object) *mcp.CallToolParams {
	return tool("refund_part", append([]object{{"id": "C1", "cents": cents, "return_id": fmt.Sprint("R", cents)}}, changes...)...)
}

const furtherChange = `error: Not done: this has been changed already.*"in_addition_to": "(\w+)"`

func (w *world) bookAndPay() *agent {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(pay(), `ok: .*"C1"`)
	return a
}

func paymentNeedsBooking(w *world, c *cards) {
	a := w.start()
	a.expect(pay(), `error: Not done: .*needs each of:\n- lodging for "ann"\nNothing stands.*Arrange what is missing first`)
	a.expect(harbour("Quayside"), "ok")
	a.expect(pay(object{"guest": "anne"}), `error: Not done: .*lodging for "anne"\nYou have:\n- lodging for "ann".*Quayside`)
	c.hold(w, 0)
	a.expect(pay(), "ok")
	c.hold(w, 30100)
}

func unfoundedPayment(w *world, c *cards) {
	a := w.bookAndPay()
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: Cancelled.\nStill to be dealt with.*payment.*To cancel: refund_all \{"id":"C1"\}`)
	keep := object{"keep_as_is": a.expect(pay(), `error: Not done: you already have this, but what it was for.*"keep_as_is": "(\w+)"`)}
	a.expect(pay(keep), `error: Not done: .*needs each of`)
	a.expect(summit("Alpine"), "ok")
	a.expect(pay(keep, object{"cents": 39000}), `error: Not done: you already have this, but.*tell the user.\n$`)
	a.expect(pay(keep), `ok: .*"C1".*already made`)
	a.expect(pay(), `ok: .*"C1".*already made`)
	c.hold(w, 30100)
}

func refundedOnLoss(w *world, c *cards) {
	w.set("tools.pay.on_loss", `"cancel"`)
	a := w.bookAndPay()
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: Cancelled.\nThis is being cancelled as well[^\n]*\n- payment[^\n]*\n$`)
	a.expect(summit("Alpine"), "ok")
	a.expect(pay(object{"cents": 39000}), `ok: .*"C2"`)
	c.hold(w, 39100)
}

func partialRefunds(w *world, c *cards) {
	a := w.bookAndPay()
	a.expect(refund(5000, object{"id": "C7"}), `error: Not done: these arguments name nothing that stands.*"C1"`)
	a.expect(refund(30101), `error: Not done: .*30100`)
	a.expect(refund(5000), `ok: [^\n]*\n$`)
	w.start().expect(refund(5000), `ok: .*already made`)
	a.expect(refund(5000, object{"reason": "reworded"}), `ok: .*already made`)
	a.expect(refund(7000, object{"return_id": "R5000"}), `error: Not done`)
	c.hold(w, 25100)
	a.expect(refund(2000), `ok: [^\n]*\n$`)
	a.expect(refund(2000), `ok: .*already made`)
	a.expect(refund(5000), `ok: .*already made.*changed since.*total of 23100`)
	a.expect(pay(), `ok: .*already made.*changed since.*total of 23100`)
	a.expect(pay(object{"cents": 23100}), instead+`.*total of 23100`)
	c.hold(w, 23100)
	a.expect(tool("refund_all", object{"id": "C1"}), "ok: Cancelled.\n$")
	a.expect(tool("refund_all", object{"id": "C1"}), "ok: It was already cancelled")
	c.hold(w, 0)
}

// addDiscounts adds a tool that lowers a room's price by an amendment, which has no key. It returns what has been taken off.
func (w *world) addDiscounts(c *cards) *atomic.Int64 {
	off, found := new(atomic.Int64), new(sync.Map)
	around(w.Hotels, "harbour_find", func(_ context.Context, call *mcp.CallToolRequest, find func() (mcp.Result, error)) (mcp.Result, error) {
		var r cardRequest
		_ = json.Unmarshal(call.Params.Arguments, &r) // The proxy wrote it.
		if id, ok := found.Load(r.Reference); ok {
			return &mcp.CallToolResult{Content: []mcp.Content{}, StructuredContent: object{"bookings": []object{{"id": id}}}}, nil
		}
		return find()
	})
	addTool(w, c, "discount", func(r cardRequest) (any, error) {
		off.Add(r.Cents)
		found.Store(r.Reference, r.ID)
		return object{"id": r.ID}, nil
	})
	w.set("tools.discount", `{"provider": "harbour", "kind": "lodging", "amends": {"id": "{result.id}"}, "token": "reference",
		"subtracts": "{args.cents}", "decimals": 0, "done": [{"path": "id"}]}`)
	return off
}

func discount(cents int, changes ...object) *mcp.CallToolParams {
	return tool("discount", append([]object{{"id": "B1", "cents": cents}}, changes...)...)
}

func (w *world) hasTakenOff(off *atomic.Int64, want int64) {
	w.Helper()
	if off.Load() != want {
		w.Fatalf("the discounts come to %d, want %d", off.Load(), want)
	}
}

func discounts(w *world, c *cards) {
	off, a := w.addDiscounts(c), w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(discount(42051), `error: Not done: that would take 42051 off a total of 42050`)
	a.expect(discount(30000), `ok: [^\n]*\n$`)
	w.start().expect(discount(30000), `ok: .*already made`)
	further := object{"in_addition_to": a.expect(discount(30000, object{"reason": "reworded"}), furtherChange)}
	a.expect(discount(2000, further), `ok: [^\n]*\n$`)
	a.expect(discount(2000, further), `ok: .*already made`)
	a.expect(discount(30000), `ok: .*already made.*changed since.*total of 10050`)
	a.expect(discount(7000), `error: Not done: this has been changed already.*total of 10050`)
	w.hasTakenOff(off, 32000)
}

func parallelRefunds(w *world, c *cards) {
	agents := []*agent{w.bookAndPay(), w.start()}
	var calls sync.WaitGroup
	for i := range 12 {
		calls.Go(func() { agents[i%2].call(w.Context(), refund(5000, object{"reason": fmt.Sprint(i % 3)})) })
	}
	calls.Wait()
	c.hold(w, 25100)
}

func lostRefund(w *world, c *cards) {
	c.loseAnswer = true
	a := w.bookAndPay()
	a.expect(refund(5000), `ok: .*"total":25100.*has confirmed that it took effect`)
	a.expect(refund(5000), `ok: .*already made`)
	c.hold(w, 25100)
}

func longerStay(w *world, c *cards) {
	type change struct {
		ID        string `json:"id"`
		CheckIn   string `json:"check_in"`
		CheckOut  string `json:"check_out"`
		Cents     int64  `json:"cents"`
		Reference string `json:"reference"`
	}
	addTool(w, c, "harbour_change", func(change) (any, error) { return object{"changed": true}, nil })
	w.set("tools.harbour_change", `{"done": [{"path": "changed"}], "provider": "harbour", "kind": "lodging", "amends": {"id": "{result.id}"}, "token": "reference",
		"from": "{args.check_in}", "until": "{args.check_out}", "amount": "{args.cents}", "decimals": 0}`)
	extend := func(until string, cents int) *mcp.CallToolParams {
		return tool("harbour_change", object{"id": "B1", "check_in": "2027-03-03", "check_out": until, "cents": cents})
	}
	a := w.bookAndPay()
	a.expect(harbour("Dockside", thirdStay, object{"in_addition_to": a.expect(harbour("Dockside", thirdStay), oneMore)}), "ok")
	a.expect(extend("2027-03-09", 56000), instead+".*Dockside")
	a.expect(extend("2027-03-07", 200000), `error: Not done: OVER_BUDGET`)
	a.expect(extend("2027-03-07", 56000), `ok: .*Still to be dealt with.*payment`)
	a.expect(extend("2027-03-08", 70000), furtherChange)
	a.expect(harbour("Dockside", nextStay), instead+`.*until 2027-03-07.*To cancel: harbour_cancel \{"id":"B1"\}`)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), "ok: Cancelled")
	w.holds("Dockside")
}

func pendingPayment(end string) func(*world, *cards) {
	return func(w *world, c *cards) {
		w.set("providers.cards.pending_check", `"50ms"`)
		w.set("wait", `"5s"`)
		a, debit := w.start(), pay(object{"debit": true})
		a.expect(harbour("Quayside"), "ok")
		a.expect(debit, `ok: .*"C1".*has yet to confirm it`)
		a.expect(debit, `ok: .*already made.*has yet to confirm it`)
		a.expect(refund(5000), `error: Not done: .*is not confirmed yet`)
		a.expect(pay(), instead+".*still pending")
		c.mu.Lock()
		c.charges[0].Status = end
		c.mu.Unlock()
		next, want := refund(5000), "ok"
		if end == "failed" {
			next, want = pay(), `ok: .*"C2"`
		}
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		for !regexp.MustCompile("^" + want).MatchString(a.call(ctx, next)) {
			if ctx.Err() != nil {
				w.Fatalf("no check found that the debit is %s", end)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}
