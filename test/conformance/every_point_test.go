package conformance

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A worker makes a step of one call. Its link stalls at each write in turn, from the Begin to the Commit's answer, and a fault strikes there.
// Another worker then retries the step. The call must be made once. It may be lost, or wait for a person, only if its start was on its way
// to the ledger, and a loss must be listed unless the worker has died.

// A providerKind has the line that serves it, or else the settings of one that has no check.
type providerKind struct {
	name, serve string
	settings    client.Provider
}

var providerKinds = []providerKind{
	{name: "assume_done", settings: client.Provider{IfUnknown: client.AssumeDone, NothingToUndo: true}},
	{name: "unchecked"},
	{name: "fencing", serve: "serve provider=post kind=fencing"},
	{name: "idempotent", serve: "serve provider=post kind=idempotent"},
	{name: "lookup", serve: "serve provider=post late_call_bound_ms=300"},
	{name: "lookup with needs_token", serve: "serve provider=post late_call_bound_ms=300 needs_token=yes"},
}

func TestAFaultAtEveryPoint(t *testing.T) {
	argv, cluster := driverCommand(t), clustertest.Start(t, 3)
	relay := clustertest.StartRelay(t, cluster)
	var all sync.WaitGroup
	turns := make(chan struct{}, atOnce)
	for _, kind := range providerKinds {
		for _, fault := range []string{"cut", "pause", "abort", "kill"} {
			turns <- struct{}{}
			all.Go(func() {
				defer func() { <-turns }()
				t.Run(kind.name+": "+fault, func(t *testing.T) {
					u := upset{scenario: newScenario(t, cluster, argv), kind: kind, fault: fault, link: newLink(t, relay.Addr)}
					u.serve()
					point := 0
					for u.strikeAt(point) {
						point++
					}
					if point < 4 {
						t.Errorf("a call took only %d writes", point)
					}
				})
			})
		}
	}
	all.Wait()
}

// An upset is one fault at one kind of provider.
type upset struct {
	*scenario
	kind  providerKind
	fault string
	link  *link
}

func (u *upset) must(format string, args ...any) {
	u.t.Helper()
	text := fmt.Sprintf(format, args...)
	if problem := u.do(parseLine("", strings.Fields(text))); problem != "" {
		u.t.Fatalf("%s: %s", text, problem)
	}
}

func (u *upset) serve() {
	if strings.HasPrefix(u.kind.name, "lookup") {
		u.must("providers check=lookup")
	}
	if u.kind.serve != "" {
		u.must("%s", u.kind.serve)
		return
	}
	p := u.kind.settings
	p.Name = u.task + ".post"
	if err := u.ledger.SetProvider(u.t.Context(), p); err != nil {
		u.t.Fatal(err)
	}
	go u.ledger.Serve(u.t.Context(), p) //nolint:errcheck // It ends with the test.
}

// strikeAt reports whether the call has that many writes.
func (u *upset) strikeAt(point int) bool {
	trip := fmt.Sprint("p", point)
	if u.drivers["victim"] == nil {
		u.drivers["victim"] = spawn(u.t, u.argv, []string{"INTENTLEDGER_ADDR=" + u.link.addr}, u.world.asked)
		if u.kind.name == "fencing" { // It then asks for no unread grant.
			u.must("set_provider on=victim provider=post kind=fencing")
		}
		u.must("one_call on=victim provider=post trip=warm-%s", trip)
	}
	before, stalled := u.made(), u.link.stallAfter(point)
	u.must("first& one_call on=victim provider=post trip=%s lease_ms=800", trip)
	first := u.requests["first"]
	select {
	case <-stalled:
	case <-first.reply:
		u.link.heal()
		return false
	}
	retry := func() fields {
		return replyTo(u.driver("main").send("one_call", u.complete(fields{"provider": "post", "trip": trip, "patience_ms": 2500})))
	}
	requests := 0
	switch u.fault {
	case "cut":
		retry()
		requests = u.link.heal()
	case "pause":
		u.must("driver on=victim do=pause")
		requests = u.link.heal()
		retry()
		u.must("driver on=victim do=resume")
	case "abort":
		u.must("abort of=first")
		time.Sleep(50 * time.Millisecond)
		requests = u.link.heal()
	case "kill":
		u.must("driver on=victim do=kill")
		delete(u.drivers, "victim")
		requests = u.link.heal()
	}
	ended := replyTo(first)
	if problem := eventually(func() string { return u.judge(trip, retry(), u.made()-before, requests > 1) }); problem != "" {
		u.t.Errorf("after write %d, where the first attempt got %v: %s", point, ended, problem)
	}
	return true
}

// made counts the effects that the provider has ever made.
func (u *upset) made() int {
	u.world.mu.Lock()
	defer u.world.mu.Unlock()
	return len(u.world.bookings)
}

// judge takes the reply to a retry. mayHaveStarted says that the worker had sent more than its Begin.
func (u *upset) judge(trip string, reply fields, made int, mayHaveStarted bool) (problem string) {
	task, err := u.ledger.GetTask(u.t.Context(), u.task+"."+trip)
	if err != nil {
		return err.Error()
	}
	failure, listed, died := reply.text("error"), len(task.Open) > 0, u.fault == "kill"
	switch {
	case made == 1 && failure == "":
		return ""
	case made == 2 && u.fault == "pause" && u.kind.name == "lookup" && mayHaveStarted:
		// It may have been frozen between its token and its send, for longer than the late-call bound. The later call is cancelled.
		return strings.Repeat("a stray stands", min(len(task.Open), 1))
	case made > 1 || !mayHaveStarted:
	case u.kind.name == "assume_done" && (died && failure == "" || listed && failure == "undone"):
		return ""
	case (u.kind.name == "unchecked" || u.kind.name == "lookup") && died && listed && failure == "parked":
		return ""
	}
	return fmt.Sprintf("%d effects were made, a retry gets %q, and the open claims are %v", made, cmp.Or(failure, "done"), task.Open)
}
