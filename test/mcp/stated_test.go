package mcp

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/client"
)

func TestTheProxyAssumesNothingThatTheFileDoesNotState(t *testing.T) {
	runWithCards(t, map[string]func(*world, *cards){
		"a loop's declined item is tried again":         declinedItem(true),
		"and without in_loop is confirmed":              declinedItem(false),
		"a tool books and then asks":                    booksThenAsks(aQuestion),
		"or then wants a capability":                    booksThenAsks(`"error": {"code": -32021, "message": "elicitation is required"}`),
		"or then wants a visit to a URL":                booksThenAsks(`"error": {"code": -32042, "message": "sign in", "data": {"elicitations": []}}`),
		"a cancel names another step's booking":         cancelOfAnotherStep(false),
		"unless the file allows that":                   cancelOfAnotherStep(true),
		"a record is neither pending nor confirmed":     unknownStatusStaysPending,
		"a booking failed where no ledger heard of it":  unheardFailure,
		"a companion's room follows a nameless failure": companionsRoom(pay(object{"cents": 90000})),
		"and a mail for all rooms follows that":         companionsRoom(tool("mail")),
	})
}

func declinedItem(inLoop bool) func(*world, *cards) {
	return func(w *world, _ *cards) {
		w.set("tools.harbour_book.in_loop", fmt.Sprint(inLoop))
		a := w.start()
		a.expect(harbour("Full"), "error: sold out")
		a.expect(harbour("Bo's", ofBo), "ok")
		w.start().expect(harbour("Quayside"), map[bool]string{true: "ok", false: oneMore}[inLoop])
		w.start().expect(harbour("Bo's", ofBo, nextStay), oneMore) // Other dates are no item of the loop.
	}
}

func booksThenAsks(member string) func(*world, *cards) {
	return func(w *world, _ *cards) {
		w.answeredWith(member, true)
		a := w.start()
		a.expect(harbour("Quayside"), `ok: .*confirmed that it took effect`)
		a.expect(summit("Alpine"), instead)
		w.holds("Quayside")
	}
}

func cancelOfAnotherStep(allowed bool) func(*world, *cards) {
	return func(w *world, _ *cards) {
		if allowed {
			w.set("providers.harbour.cancel.other_steps", "true")
		}
		cancels, a := w.recordCancels(`{"id": "{result.id}"}`), w.start()
		_, err := w.ledger().Run(w.Context(), client.Step{Task: "trip-" + w.trip, Name: "conference"}, func(ctx context.Context, at *client.Attempt) ([]byte, error) {
			_, err := at.Perform(ctx, client.Effect{
				Intent: &client.Intent{Kind: "hall"}, Provider: "harbour" + w.trip, Request: []byte("hall"),
				Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
					_, err := g.ReadToken()
					return []byte(`{"id": "H1"}`), err
				},
			})
			return nil, err
		})
		w.must(err)
		if allowed {
			a.expect(cancelBooking("H1"), "ok: Cancelled")
			w.cancelledWith(cancels, `{"id":"H1"}`)
			return
		}
		a.expect(cancelBooking("H1"), `error: Not done: another part of the task, the step "conference", made this`)
		a.expect(cancelBooking("H2"), `error: Not done: nothing on record.*You have:\n- hall at \w+\n$`)
		if len(cancels) > 0 {
			w.Error("the cancellation was sent")
		}
	}
}

func unknownStatusStaysPending(w *world, c *cards) {
	w.set("providers.cards.pending_check", `"50ms"`)
	checked := make(chan struct{}, 1)
	around(w.Hotels, "find_charge", func(_ context.Context, _ *mcp.CallToolRequest, find func() (mcp.Result, error)) (mcp.Result, error) {
		c.mu.Lock()
		c.charges[0].Status = "requires_action"
		c.mu.Unlock()
		select {
		case checked <- struct{}{}:
		default:
		}
		return find()
	})
	a, debit := w.start(), pay(object{"debit": true})
	a.expect(harbour("Quayside"), "ok")
	a.expect(debit, `ok: .*has yet to confirm it`)
	<-checked
	select { // A second check comes only for an effect that the first has left pending.
	case <-checked:
	case <-time.After(30 * time.Second):
	}
	a.expect(debit, `ok: .*already made.*has yet to confirm it`)
}

// A proxy on another machine that was cut off as it tried a room of 900 leaves the ledger just like this.
func unheardFailure(w *world, c *cards) {
	w.start().expect(harbour("Quayside"), "ok")
	confirmed := object{"despite": w.start().expect(pay(object{"cents": 90000}), isThePriceRight)}
	c.hold(w, 0)
	w.start().expect(pay(confirmed), "ok")
}

// Ann's further nights fail for want of her name, and Bob books those same nights.
func companionsRoom(forAllRooms *mcp.CallToolParams) func(*world, *cards) {
	return func(w *world, _ *cards) {
		w.set("tools.harbour_book.step", `"lodging/{args.guest}"`)
		w.set("tools.summit_reserve", "")
		w.set("tools.pay.needs", `[{"kind": "lodging"}]`)
		mcp.AddTool(w.Server, &mcp.Tool{Name: "mail"}, answering("Sent"))
		w.set("tools.mail", `{"provider": "summit", "kind": "mail", "token": "key", "needs": [{"kind": "lodging"}], "done": [{"text": "^Sent"}]}`)
		w.start().expect(harbour("Quayside", object{"check_in": "2027-03-01", "check_out": "2027-03-03"}), "ok")
		w.start().expect(harbour("Quayside", object{"guest": nil}), "error: Not done")
		w.start().expect(harbour("Quayside", object{"guest": "bob"}), "ok")
		w.start().expect(forAllRooms, isThePriceRight)
	}
}
