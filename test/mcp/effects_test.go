package mcp

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/localcluster/clustertest"
)

const (
	instead  = `error: Not done: you already have this instead`
	oneMore  = `error: Not done: you already have this:.*"in_addition_to": "(\w+)"`
	unknown  = `error: Outcome unknown`
	repeated = `ok: .*"id":"B1".*already made`
)

var (
	nextStay  = object{"check_in": "2027-03-06", "check_out": "2027-03-08"}
	thirdStay = object{"check_in": "2027-03-08T15:00:00-08:00", "check_out": "2027-03-09"}
)

func TestProxy(t *testing.T) {
	addrs := clustertest.Start(t, 1).Addrs()
	for name, scenario := range map[string]func(*world){
		"a repeat is replayed, and a difference is not": repeatAndDifference,
		"one more needs the newest token":               oneMoreBooking,
		"a step for each guest":                         stepForEachGuest,
		"a cancellation goes through the ledger":        cancellation,
		"a cancellation names its task":                 cancellationNamesItsTask,
		"a decline frees the slot":                      decline,
		"an error is checked":                           errorIsChecked,
		"an error that nothing settles blocks":          errorBlocks,
		"a miss frees the slot after the bound":         missAfterBound,
		"a bar frees the slot at once":                  bar,
		"an abandoned call is recorded":                 abandonedCall,
		"a killed proxy's call is inherited":            killedProxy,
		"a paused proxy does not report success":        pausedProxy,
		"parallel calls make one booking":               parallelCalls,
		"bad arguments claim nothing":                   badArguments,
		"only declared tools are offered":               onlyDeclaredTools,
		"resources and prompts pass":                    passThrough,
		"a refused connection leaves no doubt":          refusedConnection,
		"a 429 leaves no doubt":                         turnedAwayWith(429),
		"a 401 leaves no doubt":                         turnedAwayWith(401),
		"an expired session leaves no doubt":            turnedAwayWith(404),
		"a 502 is checked":                              gatewayError,
		"-32602 for bad input is a decline":             badInput,
		"-32602 for bad output is not":                  badOutput(`"error": {"code": -32602, "message": "Invalid structured content for tool harbour_book"}`),
		"nor is -32602 with no reason":                  badOutput(`"error": {"code": -32602, "message": "Invalid params"}`),
		"nor bad output as a tool error":                badOutput(`"result": {"isError": true, "content": [{"type": "text", "text": "MCP error -32602: Output validation error"}]}`),
		"a question with no state leaves no doubt":      asksForInput,
		"a question with state is checked":              asksForInputMidway,
		"a stored server error is searched past":        storedServerError,
		"the budget counts what was charged":            chargedAmount,
		"a bad line does not end the session":           badLines,
		"a question is answered within the one call":    questionInACall,
		"no question passes unasked if a chore can act": noQuestionByDefault,
		"otherwise questions pass unasked":              questionByDefault,
		"but only to an agent that can answer":          agentCannotAnswer,
		"and not after a call was given up on":          noQuestionAfterTimeout,
		"a polite answer to a no is not a booking":      politeNo,
		"a late question books nothing":                 lateQuestion,
		"a late answer books nothing":                   lateAnswer,
		"a chore's question is not put to the agent":    choreAsks,
		"notifications pass":                            notifications,
		"a fencing check bars the token":                fencing,
		"the nodes may come from the environment":       addrFromEnvironment,
		"chores run with no agent":                      choresOnly,
		"a signal lets calls end":                       terminated,
		"headers go upstream, and its URL nowhere":      headersAndURL,
		"the proxy ends with its upstream":              upstreamEnds,
		"a command as the upstream":                     commandUpstream,
		"an old file does not shorten the bound":        oldFile,
		"a corrected receipt is replayed and shown":     correctedReceipt,
		"a corrected receipt picks what is cancelled":   cancelByCorrectedReceipt,
		"a step that an SDK finished is not run again":  finishedElsewhere,
		"the file must fit the upstream":                misfit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(newWorld(t, addrs))
		})
	}
}

func repeatAndDifference(w *world) {
	a := w.start()
	a.expect(harbour("Quayside", object{"reference": "mine"}), `ok: \{[^\n]*"reference":"[A-Z2-7]{20}"[^\n]*\}\n$`)
	a.expect(harbour("Quayside", object{"reference": "another"}), repeated)
	a.expect(harbour("Dockside"), instead+`.*Quayside`)
	a.expect(summit("Alpine"), instead)
	a.expect(summit("Alpine", object{"first_night": "2027-03-05", "last_night": "2027-03-09"}), instead)
	w.start().expect(harbour("Quayside"), repeated)
	w.holds("Quayside")
}

func oneMoreBooking(w *world) {
	a := w.start()
	a.expect(harbour("First"), `ok`)
	a.expect(harbour("Respelled", object{"guest": "Ann Smith"}), oneMore)
	first := object{"in_addition_to": a.expect(harbour("Second", nextStay), oneMore)}
	a.expect(harbour("Overlapping", first), instead)
	a.expect(harbour("Second", nextStay, object{"in_addition_to": "made up"}), oneMore)
	a.expect(harbour("Second", nextStay, first), `ok`)
	a.expect(harbour("Second", nextStay), `ok.*already made`)
	// A retry that knows only of the first stay must not shift the second.
	second := object{"in_addition_to": a.expect(harbour("Third", thirdStay, first), oneMore)}
	a.expect(harbour("Third", thirdStay, second), `ok`)
	w.holds("First", "Second", "Third")
}

func stepForEachGuest(w *world) {
	w.set("tools.harbour_book.step", `"lodging/{args.guest}"`)
	w.set("tools.summit_reserve.step", `"lodging/{args.traveller}"`)
	a := w.start()
	a.expect(harbour("Ann's"), `ok`)
	a.expect(harbour("Bo's", object{"guest": "bo"}), `ok`)
	a.expect(harbour("Dear", object{"guest": "cy", "price": 1159.01}), `error: Not done: OVER_BUDGET`)
	a.expect(harbour("Cy's", object{"guest": "cy", "price": 1159}), `ok`)
	w.holds("Ann's", "Bo's", "Cy's")
}

func cancellation(w *world) {
	a := w.start()
	a.expect(harbour("Quayside"), `ok`)
	a.expect(tool("harbour_cancel", object{"id": "B7"}), `error: Not done.*To cancel: harbour_cancel \{"id":"B1"\}`)
	a.expect(tool("harbour_cancel", object{"id": "B1", "nights": 1}), `error: Not done`)
	w.holds("Quayside")
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: Cancelled`)
	a.expect(harbour("Saver"), `ok`)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: It was already cancelled`)
	a.expect(tool("harbour_cancel", object{"id": "B2"}), `error: Not done: the provider will not cancel`)
	a.expect(summit("Alpine"), instead+`.*Saver`)
	w.holds("Saver")
}

func cancellationNamesItsTask(w *world) {
	w.set("task", `"{env.TRIP_ID}/{args.guest}"`)
	w.set("tools.summit_reserve.task", `"{env.TRIP_ID}/{args.traveller}"`)
	a := w.start()
	a.expect(harbour("Quayside"), `ok`)
	a.expect(summit("Alpine", object{"traveller": "ann"}), instead+`.*harbour_cancel \{"guest":"ann","id":"B1"\}`)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `error: Not done: guest must be given`)
	a.expect(tool("harbour_cancel", object{"id": "B1", "guest": "bo"}), `error: Not done`)
	a.expect(tool("harbour_cancel", object{"id": "B1", "guest": "ann"}), `ok: Cancelled`)
	w.holds()
}

func decline(w *world) {
	a := w.start()
	a.expect(harbour("Full"), `error: sold out\n$`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}

func errorIsChecked(w *world) {
	a := w.start()
	w.AfterNextBooking(func() error { return errors.New("gateway timeout") })
	a.expect(harbour("Quayside"), `ok: .*"id":"B1".*confirmed that it took effect`)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok`)
	w.AfterNextBooking(func() error { return errors.New("gateway timeout") })
	a.expect(summit("Alpine"), `ok: .*"id":"B2".*confirmed that it took effect`)
	w.holds("Alpine")
}

func errorBlocks(w *world) {
	w.set("wait", `"1s"`)
	w.set("tools.harbour_book.declined", "")
	a := w.start()
	a.expect(harbour("Full"), unknown+`.*sold out`)
	a.expect(summit("Alpine"), `error: Not done: the outcome of an earlier call .* is not settled`)
	w.holds()
}

func missAfterBound(w *world) {
	w.set("tools.harbour_book.declined", "")
	w.set("providers.harbour.late_call_bound", `"200ms"`)
	a := w.start()
	a.expect(harbour("Full"), `error: Not done: .*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}

func bar(w *world) {
	w.set("providers.summit.check.barred", `[{"error": true, "text": "^sold out"}]`)
	a := w.start()
	a.expect(summit("Full"), `error: Not done: .*had no effect`)
	a.expect(harbour("Quayside"), `ok`)
	w.holds("Quayside")
}

func fencing(w *world) {
	w.set("tools.harbour_book.declined", "")
	w.set("providers.harbour.late_call_bound", "")
	w.set("providers.harbour.check.absent", "")
	w.set("providers.harbour.check.barred", `[{"path": "bookings", "equals": []}]`)
	a := w.start()
	a.expect(harbour("Full"), `error: Not done: .*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}

func choresOnly(w *world) {
	worker := w.command("--chores-only")
	if err := worker.Start(); err != nil {
		w.Fatal(err)
	}
	w.Cleanup(func() {
		if err := errors.Join(worker.Process.Signal(syscall.SIGTERM), worker.Wait()); err != nil {
			w.Error(err)
		}
	})
	w.set("providers.harbour", `{}`)
	w.AfterNextBooking(func() error { return errors.New("gateway timeout") })
	w.start().expect(harbour("Quayside"), `ok: .*confirmed that it took effect`)
}

func terminated(w *world) {
	w.set("providers.harbour", `{}`)
	a := w.start()
	w.AfterNextBooking(func() error {
		defer time.Sleep(200 * time.Millisecond)
		return a.proxy.Process.Signal(syscall.SIGTERM)
	})
	a.call(w.Context(), harbour("Quayside"))
	_ = a.Wait()
	w.start().expect(harbour("Quayside"), repeated)
}

func TestNothingIsSentWithoutTheLedger(t *testing.T) {
	cluster := clustertest.Start(t, 1)
	w := newWorld(t, cluster.Addrs())
	w.set("wait", `"1s"`)
	a := w.start()
	if err := cluster.Nodes[0].Kill(); err != nil {
		t.Fatal(err)
	}
	a.expect(harbour("Quayside"), `error: Not done: the ledger`)
	a.expect(tool("search_hotels"), `ok`)
	w.holds()
}

func abandonedCall(w *world) {
	w.set("providers.harbour", `{}`) // No check could make up for a lost answer.
	a := w.start()
	ctx, giveUp := context.WithCancel(w.Context())
	w.AfterNextBooking(func() error { giveUp(); time.Sleep(200 * time.Millisecond); return nil })
	if text := a.call(ctx, harbour("Quayside")); !strings.HasPrefix(text, "broken") {
		w.Fatal(text)
	}
	a.expect(harbour("Quayside"), repeated)
	w.holds("Quayside")
}

func killedProxy(w *world) {
	first := w.start()
	w.AfterNextBooking(first.proxy.Process.Kill)
	first.expect(harbour("Quayside"), `broken`)
	retry := w.start()
	retry.expect(harbour("Shifted", nextStay), oneMore)
	retry.expect(summit("Alpine"), instead)
	retry.expect(harbour("Quayside"), repeated)
	w.holds("Quayside")
}

func pausedProxy(w *world) {
	zombie, retry, paused := w.start(), w.start(), make(chan struct{})
	w.AfterNextBooking(func() error {
		defer close(paused)
		// A signal takes a while to stop every thread, in which the answer could be committed.
		err := zombie.proxy.Process.Signal(syscall.SIGSTOP)
		_, notStopped := syscall.Wait4(zombie.proxy.Process.Pid, nil, syscall.WUNTRACED, nil)
		return errors.Join(err, notStopped)
	})
	late := make(chan string, 1)
	go func() { late <- zombie.call(w.Context(), harbour("Quayside")) }()
	<-paused
	func() {
		defer zombie.proxy.Process.Signal(syscall.SIGCONT) //nolint:errcheck // The test would hang.
		retry.expect(summit("Alpine"), instead)
		retry.expect(tool("harbour_cancel", object{"id": "B1"}), `ok`)
		retry.expect(summit("Alpine"), `ok`)
	}()
	if text := <-late; !strings.HasPrefix(text, unknown) {
		w.Errorf("the paused proxy answered %q", text)
	}
	w.holds("Alpine")
}

func parallelCalls(w *world) {
	first, twin := w.start(), w.start()
	// The second proxy's calls race with the first's, in place of waiting for their turn at its step.
	w.set("tools.harbour_book.step", `"another"`)
	w.set("tools.summit_reserve.step", `"another"`)
	agents, answers := []*agent{first, twin, w.start()}, make([]string, 24)
	var calls sync.WaitGroup
	for i := range answers {
		book := []func(string, ...object) *mcp.CallToolParams{harbour, summit}[i/2%2]
		calls.Go(func() { answers[i] = agents[i%3].call(w.Context(), book(fmt.Sprint("hotel ", i))) })
	}
	calls.Wait()
	var booked []string
	for i, text := range answers {
		if strings.HasPrefix(text, "ok") {
			booked = append(booked, fmt.Sprint("hotel ", i))
		} else if !strings.HasPrefix(text, instead) {
			w.Errorf("call %d: %s", i, text)
		}
	}
	if w.holds(booked...); len(booked) != 1 {
		w.Errorf("booked %q", booked)
	}
}

func badArguments(w *world) {
	a := w.start()
	for pattern, change := range map[string]object{
		`do not fit the tool's schema.*hotel`: {"hotel": 7},
		`guest must be given`:                 {"guest": " "},
		`"03/04/2027" is not a date`:          {"check_in": "03/04/2027"},
		`hold no day`:                         {"check_out": "2027-03-03"},
		`amount "1.005"`:                      {"price": 1.005},
		`amount "-1"`:                         {"price": -1},
		`subject`:                             {"guest": strings.Repeat("a", 300)},
		`less than 1 MiB`:                     {"notes": strings.Repeat("a", 1<<20)},
	} {
		a.expect(harbour("Quayside", change), `error: Not done: .*`+pattern)
	}
	a.expect(harbour("Quayside", object{"notes": strings.Repeat("é", 100_000)}), `ok`)
	w.holds("Quayside")
}
