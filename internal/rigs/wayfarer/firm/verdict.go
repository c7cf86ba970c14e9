package firm

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/rigs/wayfarer/report"
)

const (
	drainPoll = 50 * time.Millisecond
	// finalReaders is how many final reads are out at once.
	finalReaders = 256
	// finalPatience is how long the final reads go on when none of them gets an answer.
	finalPatience = 20 * time.Second
)

// Drain returns when no attempt, zombie or delayed call is left and more time would not
// change the audit's verdict, or when ctx ends. Either way, all work then stops.
func (f *Firm) Drain(ctx context.Context) {
	for ctx.Err() == nil && !f.atRest(ctx) {
		time.Sleep(drainPoll)
	}
	f.stopped.Store(true)
	if f.Unprotected {
		return
	}
	f.fleet.close()
	f.stopWorkers()
	// Those that were waiting on the ledger now account for it.
	for before := int64(-1); f.busy.Load() > 0 && f.busy.Load() != before; time.Sleep(4 * drainPoll) {
		before = f.busy.Load()
	}
}

func (f *Firm) idle() bool {
	return f.busy.Load() == 0 && !slices.ContainsFunc(f.providers, func(p *provider.Provider) bool { return p.Pending() > 0 })
}

func (f *Firm) atRest(ctx context.Context) bool {
	if !f.idle() || f.Unprotected {
		return f.idle()
	}
	for unsettled := f.audit.Unsettled(); ; time.Sleep(4 * drainPoll) {
		if f.wakeParked(ctx); !f.idle() || ctx.Err() != nil {
			return false
		}
		settled := make([]bool, len(unsettled))
		inParallel(len(unsettled), func(i int) {
			final := f.final(ctx, unsettled[i], true, nil)
			settled[i] = final != nil && f.audit.Settled(unsettled[i], final)
		})
		var rest []uint32
		for i, task := range unsettled {
			if !settled[i] {
				rest = append(rest, task)
			}
		}
		if unsettled = rest; len(rest) == 0 {
			return f.idle()
		}
	}
}

func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range min(n, finalReaders) {
		group.Go(func() {
			for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
				do(int(i))
			}
		})
	}
	group.Wait()
}

// final reads a task for the audit, or returns nil.
func (f *Firm) final(ctx context.Context, task uint32, withOpen bool, progress func()) *audit.Final {
	final := &audit.Final{Since: f.Now()}
	var err error
	if final.List, err = f.list(ctx, f.others, task, progress); err != nil {
		return nil
	}
	if final.At = f.Now(); !withOpen {
		return final
	}
	if f.wholeTrips {
		if final.Entries, err = f.entries(ctx, task); err != nil {
			return nil
		}
	}
	state, err := f.others.GetTask(ctx, f.taskName(task))
	if err != nil {
		return nil
	}
	for _, c := range state.Open {
		o := audit.OpenClaim{Token: audit.TokenOf(c.Token), State: stateOf(c), Provider: slices.Index(f.names, c.Provider)}
		o.ForPerson = o.State == audit.Duplicate || c.Unfounded || c.Disputed
		if _, err := fmt.Sscanf(c.Step, "t%d-a%d-s%d", &o.Step.Trip, &o.Step.Agent, &o.Step.Index); err == nil && o.Provider >= 0 {
			final.Open = append(final.Open, o)
		}
	}
	return final
}

// Tasks is an upper bound on the tasks that Audit will read.
func (f *Firm) Tasks() int { return int(f.sharedCount + f.trips.Load()) }

// Audit reads every task once more, after all faults, and writes the verdict into the report.
func (f *Firm) Audit(ctx context.Context, r *report.Report) {
	f.auditTasks(ctx)
	if err := f.auditRetention(ctx); err != nil {
		r.Failures = append(r.Failures, "the audit of retention: "+err.Error())
	}
	if err := f.auditAccounts(ctx, f.audit.Result().ParkedSteps > 0); err != nil {
		r.Failures = append(r.Failures, err.Error())
	}
	f.fill(r, f.audit.Result())
	if err := f.audit.Flush(); err != nil {
		r.Failures = append(r.Failures, "write the history: "+err.Error())
	}
}

func (f *Firm) auditTasks(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pages atomic.Int64
	go func() {
		for before := int64(-1); pages.Load() != before && ctx.Err() == nil; time.Sleep(finalPatience) {
			before = pages.Load()
		}
		cancel()
	}()
	parked := map[uint32]bool{}
	f.parked.mu.Lock()
	for t := range f.parked.byTask {
		parked[t.number] = true
	}
	f.parked.mu.Unlock()

	inParallel(f.Tasks(), func(i int) {
		task := uint32(i)
		if task >= f.sharedCount && f.w.Shapes[f.planner.Shape(task-f.sharedCount)].SharedTasks > 0 {
			return
		}
		if f.Witness != nil {
			f.Witness(f.taskName(task), f.audit.Events(task))
		}
		var final *audit.Final
		if !f.Unprotected {
			final = f.final(ctx, task, parked[task] || f.wholeTrips, func() { pages.Add(1) })
		}
		f.audit.Close(task, final)
	})
}

func (f *Firm) fill(r *report.Report, result audit.Result) {
	r.Audit = map[string]int64{}
	for item, n := range result.Violations {
		if r.Audit[audit.Item(item).String()] = n; n > 0 {
			r.Failures = append(r.Failures, fmt.Sprintf("the audit found %s: %d", audit.Item(item), n))
		}
	}
	if result.Unread > 0 {
		r.Failures = append(r.Failures, fmt.Sprintf("%d tasks could not be read at the end, so the audit is incomplete", result.Unread))
	}
	if n := f.counts.surprises.Load(); n > 0 {
		r.Failures = append(r.Failures, fmt.Sprintf("%d requests got answers that the protocol does not allow; the first: %v", n, *f.first.Load()))
	}
	for _, v := range result.Examples {
		r.Violations = append(r.Violations, v.String())
	}
	r.EffectsPerS = float64(result.Kept) / (f.w.Duration - f.w.Warmup).Seconds()
	r.EffectsBooked, r.MoneyLost, r.ParkedSteps = result.Booked, result.MoneyLost, result.ParkedSteps
	r.LateEffects, r.LateEffectsStood = len(result.LateEffects), report.WaitsOf(result.LateEffects)
	r.PaidTrips, r.ListedTrips = result.PaidTrips, result.ListedTrips
	r.HealthyAttemptsFenced = f.counts.healthyFenced.Load()
	r.Drawn = report.Drawn{
		Crashes: f.counts.crashes.Load(), Pauses: f.counts.pauses.Load(), Redelivered: f.counts.redelivered.Load(), OverBudget: f.counts.overBudget.Load(),
		Adopted: result.Adopted, Compensated: result.Compensated, Voided: result.Voided, FencedCommits: result.FencedCommits,
		Swapped: result.Swapped, Amended: result.Amended, Unfounded: f.counts.unfounded.Load(), Ended: result.Ended, Assumed: result.Assumed,
		Holds: result.Holds, Captures: result.Captures, Refunds: result.Refunds, HeldByOthers: f.counts.heldByOthers.Load(),
	}

	var providers, shapes, gates []string
	for _, p := range f.providers {
		n := p.Requests()
		r.ProviderRequestsPerEffect += float64(n.Calls+n.Checks+n.Cancels) / float64(max(1, result.Booked-result.Compensated))
		providers = append(providers, p.Name)
	}
	for _, s := range f.w.Shapes {
		gate := "task"
		if !f.GateTask && (s.Fanout.High > 1 || s.SharedTasks > 0) {
			gate = "step"
		}
		shapes, gates = append(shapes, s.Name), append(gates, gate)
	}
	for _, recovery := range f.orphans.recoveries {
		recovery.fill(providers)
	}
	f.Meter.Fill(r, shapes, gates)
}
