package mcp

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestProxyRecordsMoneyAsTheFileStatesIt(t *testing.T) {
	addrs := clustertest.Start(t, 1).Addrs()
	for name, scenario := range map[string]func(*world, *bank){
		"a new capture leaves a refund refunded":   newPaymentAfterRefund(true),
		"and so does a new charge":                 newPaymentAfterRefund(false),
		"a sale's own refund stops no capture":     captureAfterOwnRefund,
		"a hold is captured in part":               holdAndCapture,
		"two sessions refund one return once":      refundsByKey,
		"a capture with no answer is checked":      lostCapture,
		"a sale is cancelled with its captures":    cancelledSale,
		"a repeated release is handed the first":   repeatedRelease,
		"a capture has its hold's needs":           captureAfterChange,
		"a hold and its open capture are one sale": cancelWithOpenCapture,
		"a refund names a capture by its own id":   refundOfCapture,
		"a cancel passes no outdated amount":       outdatedCancel,
		"a hold for no booking is confirmed first": holdForNothing,
		"a hold does not meet a deadline":          unpaidInTime,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, addrs)
			scenario(w, w.addBank())
		})
	}
}

// bank holds one card payment, and honours idempotency keys.
type bank struct {
	mu         sync.Mutex
	held, paid int64
	keys       map[string]bool
	loseAnswer bool // Of the next call.
}

type bankRequest struct {
	ID       string `json:"id,omitempty"`
	Guest    string `json:"guest,omitempty"`
	Cents    int64  `json:"cents,omitempty"`
	ReturnID string `json:"return_id,omitempty"`
	Key      string `json:"idempotency_key,omitempty"`
}

// addBank adds the guide's tools for holds, captures and refunds to the upstream and the configuration.
func (w *world) addBank() *bank {
	b := &bank{keys: map[string]bool{}}
	for name, act := range map[string]func(cents int64){
		"authorize": func(cents int64) { b.held += cents },
		"capture":   func(cents int64) { b.held, b.paid = 0, cents },
		"refund":    func(cents int64) { b.paid -= cents },
		"reverse":   func(int64) { b.held, b.paid = 0, 0 },
	} {
		mcp.AddTool(w.Server, &mcp.Tool{Name: name}, func(_ context.Context, _ *mcp.CallToolRequest, r bankRequest) (*mcp.CallToolResult, any, error) {
			b.mu.Lock()
			defer b.mu.Unlock()
			if !b.keys[r.Key] {
				act(r.Cents)
			}
			b.keys[r.Key] = r.Key != ""
			if b.loseAnswer {
				b.loseAnswer = false
				return nil, nil, context.DeadlineExceeded
			}
			return nil, object{"id": "P1", "status": "succeeded"}, nil
		})
	}
	guide, err := os.ReadFile("../../docs/mcp.md")
	w.must(err)
	w.addEntries(regexp.MustCompile("(?s)```json\n(\\{\\s*\"tools\".*?)```").FindSubmatch(guide)[1])
	return b
}

// agrees checks the bank's own books, and the ledger's entries for it.
func (b *bank) agrees(w *world, paid, held int64, wantEntries string) {
	w.Helper()
	entries, err := w.ledger().Entries(w.Context(), "trip-"+w.trip, 0)
	w.must(err)
	var lines []string
	for _, e := range entries {
		if e.Kind == "payment" {
			lines = append(lines, fmt.Sprintf("%s %d %d %s", strings.TrimPrefix(e.Purpose.String(), "PURPOSE_"), e.Paid, e.Held, e.Currency))
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if got := strings.Join(lines, ", "); b.paid != paid || b.held != held || got != wantEntries {
		w.Fatalf("the bank has %d paid and %d held, want %d and %d. The entries are %q, want %q", b.paid, b.held, paid, held, got, wantEntries)
	}
}

func (w *world) bookAndHold() *agent {
	a := w.start()
	a.expect(harbour("Quayside"), "ok")
	a.expect(tool("authorize", object{"guest": "ann", "cents": 50000}), "ok")
	return a
}

func capture(cents int) *mcp.CallToolParams {
	return tool("capture", object{"id": "P1", "cents": cents})
}

const captured = "HOLD 0 50000 eur, CAPTURE 42050 -50000 eur"

func holdAndCapture(w *world, b *bank) {
	a := w.bookAndHold()
	a.expect(capture(60000), "error: Not done")
	b.agrees(w, 0, 50000, "HOLD 0 50000 eur")
	a.expect(capture(42050), `ok: [^\n]*\n$`)
	w.start().expect(capture(42050), `ok: .*already made`)
	b.agrees(w, 42050, 0, captured)
}

func refundsByKey(w *world, b *bank) {
	w.bookAndHold().expect(capture(42050), "ok")
	refund := func(id string, cents int) *mcp.CallToolParams {
		return tool("refund", object{"id": "P1", "return_id": id, "cents": cents})
	}
	w.start().expect(refund("R1", 8000), `ok: [^\n]*\n$`)
	w.start().expect(refund("R1", 8000), `ok: .*already made`)
	w.start().expect(refund("R1", 9000), `error: Not done`)
	w.start().expect(refund("R2", 8000), `ok: [^\n]*\n$`)
	w.start().expect(refund("R1", 8000), `ok: .*already made`)
	b.agrees(w, 26050, 0, captured+", REFUND -8000 0 eur, REFUND -8000 0 eur")
}

func lostCapture(w *world, b *bank) {
	a := w.bookAndHold()
	b.loseAnswer = true
	a.expect(capture(42050), `ok: .*confirmed that it took effect`)
	b.agrees(w, 42050, 0, captured)
}

func cancelledSale(w *world, b *bank) {
	a := w.bookAndHold()
	a.expect(capture(42050), "ok")
	a.expect(tool("reverse", object{"id": "P1"}), "ok: Cancelled")
	b.agrees(w, 0, 0, captured+", CANCEL -42050 0 eur")
}

func repeatedRelease(w *world, _ *bank) {
	mcp.AddTool(w.Server, &mcp.Tool{Name: "release"}, answering(`{"id": "P1", "status": "released"}`))
	w.set("tools.release", `{"provider": "bank", "kind": "payment", "token": "idempotency_key", "purpose": "release", "of": {"id": "{result.id}"},
		"done": [{"path": "status", "equals": "released"}]}`)
	a := w.bookAndHold()
	a.expect(tool("release", object{"id": "P1"}), "ok")
	a.expect(tool("release", object{"id": "P1"}), `ok: .*already made`)
}

func captureAfterChange(w *world, b *bank) {
	other := w.bookAndHold()
	other.expect(tool("harbour_cancel", object{"id": "B1"}), "ok: Cancelled")
	other.expect(harbour("Hostel"), "ok")
	w.start().expect(capture(30000), "error: Not done")
	b.agrees(w, 0, 50000, "HOLD 0 50000 eur")
}

func cancelWithOpenCapture(w *world, b *bank) {
	a := w.bookAndHold()
	effects, err := w.ledger().Effects(w.Context(), "trip-"+w.trip, 0)
	w.must(err)
	dead, err := w.ledger().Do(w.Context(), &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: "trip-" + w.trip, Step: "capture", AttemptId: "a", LeaseMs: 1000}}})
	w.must(err)
	granted, err := w.ledger().Do(w.Context(), &v1.Op{Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
		Attempt: dead.GetBegin().Attempt, ClaimId: "c", Intent: &client.Intent{Kind: "payment"}, Provider: effects[1].Claim.Provider, Amount: 42050,
		Terms: &v1.Terms{Purpose: client.Capture, ReleasesRest: true}, Request: []byte(`{"tool": "capture", "arguments": {"id": "P1", "cents": 42050}}`),
	}}})
	w.must(err)
	sent := &v1.MarkRequest{Attempt: dead.GetBegin().Attempt, Token: granted.GetClaim().Claim.Token, Read: true}
	_, err = w.ledger().Do(w.Context(), &v1.Op{Request: &v1.Op_Mark{Mark: sent}})
	w.must(err)
	a.expect(tool("reverse", object{"id": "P1"}), "ok: Cancelled")
	b.agrees(w, 0, 0, captured+", CANCEL -42050 0 eur")
}

func unpaidInTime(w *world, _ *bank) {
	w.set("deadline", `{"requires": ["payment"], "within": "300ms"}`)
	w.bookAndHold()
	ledger := w.ledger()
	for limit := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		task, err := ledger.GetTask(w.Context(), "trip-"+w.trip)
		w.must(err)
		if len(task.Open) == 2 && task.Open[0].LooseEnds[0] == v1.LooseEnd_LOOSE_END_OVERDUE {
			return
		} else if time.Now().After(limit) {
			w.Fatalf("the task lists %v", task.Open)
		}
	}
}

func newPaymentAfterRefund(holds bool) func(*world, *bank) {
	return func(w *world, _ *bank) {
		mcp.AddTool(w.Server, &mcp.Tool{Name: "charge"}, answering(`{"id": "P2", "status": "succeeded"}`))
		w.set("tools.charge", `{"provider": "bank", "kind": "payment", "subject": "ann", "token": "idempotency_key", "purpose": "charge",
			"amount": "{args.cents}", "decimals": 0, "currency": "eur", "needs": [{"kind": "lodging"}], "done": [{"path": "id"}]}`)
		a := w.bookAndHold()
		a.expect(capture(42050), "ok")
		a.expect(tool("refund", object{"id": "P1", "return_id": "R1", "cents": 2000}), "ok")
		a.expect(tool("harbour_cancel", object{"id": "B1"}), "ok")
		a.expect(tool("reverse", object{"id": "P1"}), "ok")
		a.expect(harbour("Palace", object{"price": 450}), "ok")
		name, id := "charge", object{}
		if holds {
			name, id = "capture", object{"id": "P2"}
			mcp.AddTool(w.Server, &mcp.Tool{Name: "authorize"}, answering(`{"id": "P2", "status": "succeeded"}`))
			a.expect(tool("authorize", object{"guest": "ann", "cents": 60000}), "ok")
		}
		a.expect(tool(name, id, object{"cents": 45000}), `error: Not done: the customer was refunded 2000 .*"despite"`)
		a.expect(tool(name, id, object{"cents": 45000}), `error: Not done: the customer was refunded 2000`)
		a.expect(tool(name, id, object{"cents": 43000}), "ok")
		if listed := w.listed(); len(listed) > 0 {
			w.Fatalf("the task lists %v", listed)
		}
	}
}

func captureAfterOwnRefund(w *world, _ *bank) {
	w.set("tools.capture.releases_rest", "")
	w.set("tools.capture.key", `"{args.cents}"`)
	a := w.bookAndHold()
	a.expect(capture(42050), "ok")
	a.expect(tool("refund", object{"id": "P1", "return_id": "R1", "cents": 2000}), "ok")
	a.expect(capture(5000), "ok")
}

func refundOfCapture(w *world, _ *bank) {
	mcp.AddTool(w.Server, &mcp.Tool{Name: "capture"}, answering(`{"id": "C1", "status": "succeeded"}`))
	a := w.bookAndHold()
	a.expect(tool("capture", object{"id": "P1", "cents": 42050}), "ok")
	a.expect(tool("refund", object{"id": "C1", "cents": 2000, "return_id": "r"}), "ok")
}

func outdatedCancel(w *world, b *bank) {
	w.set("tools.authorize.charged", `"{result.total}"`)
	w.set("providers.bank.cancel.arguments.cents", `"{args.cents}"`)
	mcp.AddTool(w.Server, &mcp.Tool{Name: "authorize"}, answering(`{"id": "P1", "status": "succeeded", "total": 50900}`))
	w.bookAndHold().expect(tool("reverse", object{"id": "P1", "cents": 50000}), "error: Not done: .*It stands")
	b.agrees(w, 0, 0, "HOLD 0 50900 eur")
}

// The booking may have failed at a proxy that could not reach the ledger.
func holdForNothing(w *world, b *bank) {
	w.set("tools.authorize.needs", "")
	hold := object{"guest": "ann", "cents": 50000}
	hold["despite"] = w.start().expect(tool("authorize", hold), `error: Not done: no booking stands.*"despite": "(\w+)"`)
	w.start().expect(tool("authorize", hold), "ok")
	b.agrees(w, 0, 50000, "HOLD 0 50000 eur")
}
