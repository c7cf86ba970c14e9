package firm

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/workload"
)

// parkedSteps wait behind claims that no check can decide. A zombie's receipt still may, so
// the orchestrator looks now and then, and delivers such a step again.
type parkedSteps struct {
	mu     sync.Mutex
	byTask map[*task][]parkedStep // each has a hold on its task
	unread sync.Map               // the tokens of tools that said that they start, and have had no read answered
}

type parkedStep struct {
	step   *step
	behind string
	next   delivery
}

func (p *parkedSteps) marked(mark *v1.MarkRequest, outcome audit.Outcome) {
	switch {
	case mark.Started:
		p.unread.Store(mark.Token, nil)
	case mark.Read && (outcome == audit.OK || outcome == audit.Fenced): // A read counts after a fence too.
		p.unread.Delete(mark.Token)
	}
}

// undecidable is true if no miss may void c. The ledger's word that a token is unread counts only if the worker's own requests bear it out.
func (f *Firm) undecidable(c *client.Claim) bool {
	i := slices.Index(f.names, c.Provider)
	if i < 0 {
		return false
	}
	_, unread := f.parked.unread.Load(c.Token)
	kind := f.providers[i].Kind
	return kind == workload.Opaque && !f.providers[i].AssumesDone || kind == workload.Lookup && (f.lateCallBound(i) == 0 || unread && c.TokenUnread)
}

func (f *Firm) park(a *attempt) {
	t := a.step.trip.task
	a.record(audit.Event{What: audit.Parked, Token: audit.TokenOf(a.behind)})
	t.holds.Add(1)
	f.parked.mu.Lock()
	if f.parked.byTask == nil {
		f.parked.byTask = map[*task][]parkedStep{}
	}
	f.parked.byTask[t] = append(f.parked.byTask[t], parkedStep{a.step, a.behind, a.delivery.next()})
	f.parked.mu.Unlock()
	f.retire(a.step.trip, a.step.id.Agent)
}

// behind returns a claim that one of the task's booking steps is parked behind, if there is one.
func (p *parkedSteps) behind(t *task) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, parked := range p.byTask[t] {
		if parked.step.closing == nil {
			return parked.behind
		}
	}
	return ""
}

func (f *Firm) watchParked(ctx context.Context) {
	for tick := time.Tick(max(f.w.Lease, time.Second)); ; {
		select {
		case <-tick:
			f.wakeParked(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// wakeParked delivers the parked steps whose claims are decided, or can now be.
func (f *Firm) wakeParked(ctx context.Context) {
	f.parked.mu.Lock()
	tasks := slices.Collect(maps.Keys(f.parked.byTask))
	f.parked.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(16)
	for _, t := range tasks {
		group.Go(func() error {
			if state, err := f.others.GetTask(ctx, t.name); err == nil { // Otherwise the next round asks again.
				f.wake(t, state.Open)
			}
			return nil
		})
	}
	_ = group.Wait()
}

// wake may be given claims from before a step parked. That step then merely parks again.
func (f *Firm) wake(t *task, open []*client.Claim) {
	inDoubt := map[string]bool{}
	for _, c := range open {
		inDoubt[c.Token] = stateOf(c) == audit.InDoubt && f.undecidable(c)
	}
	f.parked.mu.Lock()
	defer f.parked.mu.Unlock()
	f.parked.byTask[t] = slices.DeleteFunc(f.parked.byTask[t], func(p parkedStep) bool {
		if !inDoubt[p.behind] {
			f.deliver(p.step, p.next, f.Now())
			f.letGo(t)
		}
		return !inDoubt[p.behind]
	})
	if len(f.parked.byTask[t]) == 0 {
		delete(f.parked.byTask, t)
	}
}
