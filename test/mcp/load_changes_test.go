package mcp

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/localcluster/clustertest"
)

// TestLateRetriesChangeNothingWhileProxiesAndANodeDie has each trip book, pay, get two refunds and two
// discounts, and cancel its room. The first request is then delivered again, through another proxy.
func TestLateRetriesChangeNothingWhileProxiesAndANodeDie(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	w := newWorld(t, cluster.Addrs())
	cards := w.addCards()
	off := w.addDiscounts(cards)
	w.set("task", `"{env.TRIP_ID}/{args.guest}"`)
	w.set("tools.summit_reserve", "")
	w.set("providers.harbour.late_call_bound", `"3s"`)
	w.set("providers.cards.late_call_bound", `"3s"`)
	w.set("wait", `"1m"`)
	redeliveries := w.start() // It also serves the chores throughout.

	var (
		current atomic.Pointer[agent]
		trips   atomic.Int64
		over    atomic.Bool
		callers sync.WaitGroup
	)
	current.Store(w.start())
	// insist repeats a call through whichever proxy is alive, and returns the pattern's last group.
	insist := func(call *mcp.CallToolParams, pattern string) string {
		for deadline, wanted := time.Now().Add(3*time.Minute), regexp.MustCompile("(?s)^"+pattern); ; time.Sleep(20 * time.Millisecond) {
			text := current.Load().call(t.Context(), call)
			if groups := wanted.FindStringSubmatch(text); groups != nil {
				return groups[len(groups)-1]
			}
			if strings.HasPrefix(text, "ok") || time.Now().After(deadline) {
				t.Errorf("%s %v answered %q, want %q", call.Name, call.Arguments, text, pattern)
				return ""
			}
		}
	}
	for range 24 {
		callers.Go(func() {
			for !over.Load() {
				guest := object{"guest": fmt.Sprint("guest-", trips.Add(1))}
				room := object{"id": insist(harbour("Quayside", guest), `ok: .*"(B\d+)"`)}
				charge := object{"id": insist(pay(guest, ofTheRoom), `ok: .*"(C\d+)"`)}
				insist(refund(5000, guest, charge), "ok")
				insist(refund(2000, guest, charge), "ok")
				insist(discount(5000, guest, room), "ok")
				further := object{"in_addition_to": insist(discount(2000, guest, room), furtherChange)}
				insist(discount(2000, guest, room, further), "ok")
				// A proxy that has not seen the discounts wants the cancellation confirmed.
				if token := insist(tool("harbour_cancel", guest, room), `(?:ok|error: Not done: it has been changed since.*"despite": "(\w+)")`); token != "" {
					insist(tool("harbour_cancel", guest, room, object{"despite": token}), "ok")
				}
				for _, late := range []*mcp.CallToolParams{harbour("Quayside", guest), pay(guest, ofTheRoom), refund(5000, guest, charge), discount(5000, guest, room)} {
					if text := redeliveries.call(t.Context(), late); late.Name == "harbour_book" && !strings.HasPrefix(text, "error") {
						t.Errorf("the late booking for %v answered %q", guest, text)
					}
				}
			}
		})
	}
	for round := range 4 {
		time.Sleep(700 * time.Millisecond)
		if round == 1 {
			w.must(cluster.Nodes[0].Kill())
		}
		next, killed := w.start(), make(chan struct{})
		w.AfterNextBooking(func() error { defer close(killed); return current.Swap(next).proxy.Process.Kill() })
		<-killed
	}
	over.Store(true)
	callers.Wait()

	w.holds()
	cards.hold(w, trips.Load()*35150)
	w.hasTakenOff(off, trips.Load()*7000)
	if int64(len(cards.charges)) != trips.Load() {
		t.Errorf("%d trips made %d charges", trips.Load(), len(cards.charges))
	}
	t.Logf("%d trips", trips.Load())
}
