// Package firm is the travel firm: stub agents that work through a workload's trips, the
// orchestrator that retries them, and the workers that do the ledger's chores. They reach
// the ledger through the public SDK alone, and tell the audit all that they send and see.
package firm

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/plan"
	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// Options say how the firm uses the ledger.
type Options struct {
	Unprotected bool // no ledger, only idempotency keys made from requests
	GateTask    bool // also for the tasks that several agents share
	// LateCallBound replaces the lookup providers' bound, if set. 0 states none.
	LateCallBound   *time.Duration
	StormControlOff bool
	HideCapacity    bool
	Relays          []string  // If there are any, each worker uses one.
	Erase           bool      // End the audit with a retention period for the namespace.
	History         io.Writer `json:"-"`
	// Witness, if set, is shown the events of each task that is still whole at the end.
	Witness func(task string, events []audit.Event) `json:"-"`
}

// wholeTasks is how many ended tasks keep their stories, at about 2 KiB each.
const wholeTasks = 20_000

// Firm runs one workload, once: New, Start, Drain, Audit, Close.
type Firm struct {
	Options
	Meter *report.Meter

	w          *workload.Workload
	planner    *plan.Planner
	ledger     client.Options
	prefix     string // of all names in the ledger
	origin     time.Time
	audit      *audit.Auditor
	providers  []*provider.Provider
	names      []string // the providers' names in the ledger
	fail       func(error)
	wholeTrips bool
	steps      sync.Map // by audit.Step, for webhooks to find; only with whole trips

	// The agents have a client for each worker. Other parties, which must outlast them, have another.
	fleet        fleet
	killsWorkers bool
	others       *client.Client
	readers      []*client.Client // views of others, one for each node
	gateways     *gateways        // nil unless the stubs go through some
	stopWorkers  context.CancelFunc
	workers      sync.WaitGroup

	// Tasks are numbered with the shared ones first, then by the trip that may open them.
	shared      [][]*task
	sharedCount uint32
	trips       atomic.Uint32
	ended       endedTasks
	parked      parkedSteps
	orphans     orphanage

	busy    atomic.Int64 // arrivals, deliveries and reads that are scheduled or under way
	stopped atomic.Bool
	chores  atomic.Uint64
	counts  struct{ live, commits, crashes, pauses, redelivered, overBudget, heldByOthers, healthyFenced, unfounded, surprises atomic.Int64 }
	first   atomic.Pointer[error] // the first surprise
}

// New prepares a run. prefix keeps its names apart from other runs' on the same cluster.
// fail is told of what makes it pointless to go on.
func New(w *workload.Workload, o Options, prefix string, fail func(error)) *Firm {
	f := &Firm{Options: o, Meter: report.NewMeter(len(w.Shapes), w.Warmup), w: w, planner: plan.New(w), prefix: prefix, fail: fail, wholeTrips: w.HasWholeTrips()}
	var known []audit.Provider
	for i, spec := range w.Providers {
		known = append(known, audit.Provider{Name: spec.Name, Lookup: spec.Kind == workload.Lookup, Opaque: spec.Kind == workload.Opaque, Assumes: spec.AssumesDone})
		f.names = append(f.names, prefix+spec.Name)
		f.providers = append(f.providers, provider.New(spec, dice.Dice(w.Seed).Fork(forProviders, uint64(i)), func(task uint32, id provider.ID) {
			f.audit.Record(task, audit.Event{What: audit.Undone, At: f.Now(), Provider: i, Booking: uint64(id)})
		}))
	}
	f.audit = audit.New(audit.Options{
		Providers: known, TaskName: f.taskName, NoLedger: o.Unprotected, Sharing: w.Sharing,
		From: w.Warmup, To: w.Duration, KeepWhole: wholeTasks, History: o.History,
	})
	for _, shape := range w.Shapes {
		tasks := make([]*task, shape.SharedTasks)
		for i := range tasks {
			f.sharedCount++
			tasks[i] = f.openTask(f.sharedCount-1, 0) // Its first hold is never let go.
		}
		f.shared = append(f.shared, tasks)
	}
	f.orphans.wanted = slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.How == workload.Attempts })
	f.killsWorkers = slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.How.OfWorkers() })
	if o.Unprotected { // It has no workers, so its attempts crash one by one.
		f.orphans.wanted, f.killsWorkers = f.orphans.wanted || f.killsWorkers, false
	}
	return f
}

// Connect makes the clients, and tells the ledger of the providers and the shared tasks.
func (f *Firm) Connect(ctx context.Context, o client.Options) (err error) {
	f.ledger, o.Trace = o, f.observe
	f.fleet.relays = f.Relays
	if err := f.fleet.start(ctx, f.w.Workers, o, f.fail); err != nil {
		return err
	}
	if f.others, err = client.New(o); err != nil {
		return err
	}
	for _, addr := range o.Addrs {
		reader, err := f.others.At(addr)
		if err != nil {
			return err
		}
		f.readers = append(f.readers, reader)
	}
	for i := range f.providers {
		if err := f.fleet.first().SetProvider(ctx, f.describe(i)); err != nil {
			return fmt.Errorf("set provider %s: %w", f.names[i], err)
		}
	}
	if err := f.openCards(ctx); err != nil {
		return fmt.Errorf("set the cards: %w", err)
	}
	for number := range f.sharedCount {
		if err := f.setTask(ctx, f.taskName(number), 0, true); err != nil {
			return fmt.Errorf("set task %s: %w", f.taskName(number), err)
		}
	}
	return f.startGateways(o)
}

const budgetName = "trip"

func (f *Firm) setTask(ctx context.Context, name string, budget int64, wide bool) error {
	var s client.TaskSettings
	if budget > 0 {
		s.Budgets = map[string]int64{budgetName: budget}
	}
	if wide && !f.GateTask {
		s.Gate = client.GateStep
	} else if budget == 0 {
		return nil
	}
	_, err := f.fleet.first().SetTask(ctx, name, s)
	return err
}

// Start starts the clock, and the trips with it.
func (f *Firm) Start() {
	f.origin = time.Now()
	time.AfterFunc(f.w.Duration, func() {
		for _, p := range f.providers {
			p.Calm()
		}
	})
	if !f.Unprotected {
		f.startWorkers()
	}
	f.busy.Add(1)
	go f.dispatch()
}

// Close drops the clients.
func (f *Firm) Close() {
	f.stopped.Store(true)
	f.stopGateways()
	f.fleet.close()
	if f.others != nil {
		f.others.Close()
	}
}

// Now is the time since Start.
func (f *Firm) Now() time.Duration { return time.Since(f.origin) }

// Outage fails a provider's requests for a while.
func (f *Firm) Outage(provider int, d time.Duration) { f.providers[provider].Outage(d) }

// Disconnect resets every connection of every live worker, and returns their number.
func (f *Firm) Disconnect() (reset int) {
	for place := range f.fleet.places {
		reset += f.fleet.places[place].Load().cable.Interrupt()
	}
	return reset
}

// Gauges returns the commits so far, and the attempts and orphaned claims of the moment.
func (f *Firm) Gauges() (commits, live, orphans int64) {
	return f.counts.commits.Load(), f.counts.live.Load(), f.orphans.open.Load()
}

// at runs work at a time, and keeps the run from draining until it has returned.
func (f *Firm) at(due time.Duration, work func()) {
	f.busy.Add(1)
	run := func() {
		defer f.busy.Add(-1)
		if !f.stopped.Load() {
			work()
		}
	}
	if wait := due - f.Now(); wait > 0 {
		time.AfterFunc(wait, run)
	} else {
		go run()
	}
}

// surprise notes an answer that the protocol does not explain.
func (f *Firm) surprise(err error) {
	f.counts.surprises.Add(1)
	f.first.CompareAndSwap(nil, &err)
}

func (f *Firm) taskName(number uint32) string {
	if number < f.sharedCount {
		return f.prefix + "shared-" + strconv.Itoa(int(number))
	}
	return f.prefix + "trip-" + strconv.Itoa(int(number-f.sharedCount))
}

func (f *Firm) taskNumber(name string) (number uint32, ok bool) {
	kind, digits, _ := strings.Cut(strings.TrimPrefix(name, f.prefix), "-")
	n, err := strconv.ParseUint(digits, 10, 32)
	if kind == "trip" {
		n += uint64(f.sharedCount)
	}
	return uint32(n), err == nil
}
