package client

import (
	"context"
	"slices"
	"sync"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const (
	renewTick     = 20 * time.Millisecond
	wheelSlots    = 512
	maxRenewEvery = (wheelSlots - 2) * renewTick
	renewBatch    = 1000
	// A client with up to fewLeases renews them together, since a message costs a node far more than
	// a lease in it. With more, its batches are large enough, and better spread out.
	fewLeases = 256
	// renewTimeout bounds the batches in flight to a node that is alive but does not answer.
	renewTimeout = 5 * time.Second
)

// renewer renews all of a client's leases from one goroutine and one timing wheel.
//
// Every live attempt is in exactly one slot, and an ended one is dropped when its slot
// comes up. A renewal that fails needs no handling: its attempt is already scheduled to be
// looked at again, and is then found unconfirmed.
type renewer struct {
	*leaseClock
	core   *core
	sooner chan struct{} // Wakes run for a slot that comes before wakeAt.

	mu     sync.Mutex
	tick   int64 // The last tick whose slot was taken.
	wakeAt int64 // The tick until which run sleeps.
	slots  [wheelSlots][]*Attempt
	len    int // Attempts in all slots.
}

func (r *renewer) add(a *Attempt, sent time.Duration) {
	a.lease.confirm(sent)
	if c := r.core.cluster; a.step.Lease < shortLease && len(c.links()) < 2 {
		c.hurry() // There would be little time for a dial once the home has failed.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	due := sent + renewEvery(a.step.Lease)
	r.schedule(a, due)
	if int64(due/renewTick) < r.wakeAt {
		nudge(r.sooner)
	}
}

// schedule rounds down to a tick. It needs r.mu.
func (r *renewer) schedule(a *Attempt, at time.Duration) {
	slot := &r.slots[min(max(int64(at/renewTick), r.tick+1), r.tick+wheelSlots)%wheelSlots]
	*slot = append(*slot, a)
	r.len++
}

// take empties the slots up to the given tick.
func (r *renewer) take(until int64) (due []*Attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for t := max(r.tick, until-wheelSlots) + 1; t <= until; t++ {
		due = append(due, r.slots[t%wheelSlots]...)
		r.slots[t%wheelSlots] = nil
	}
	r.tick = until
	r.len -= len(due)
	return due
}

// takeEarly removes the attempts that may as well be renewed along with one that is due.
func (r *renewer) takeEarly(now time.Duration) (early []*Attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.len > fewLeases {
		return nil
	}
	for i := range r.slots {
		r.slots[i] = slices.DeleteFunc(r.slots[i], func(a *Attempt) bool {
			worthIt := a.lease.tries == 0 && a.lease.since(now) >= renewEvery(a.step.Lease)/8
			if worthIt {
				early = append(early, a)
			}
			return worthIt
		})
	}
	r.len -= len(early)
	return early
}

// untilDue returns the time to the next slot that is not empty, or to a later look at the wheel.
func (r *renewer) untilDue() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wakeAt = r.tick + 1
	for r.wakeAt < r.tick+wheelSlots/2 && len(r.slots[r.wakeAt%wheelSlots]) == 0 {
		r.wakeAt++
	}
	return time.Duration(r.wakeAt)*renewTick - r.now()
}

func (r *renewer) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ; ; timer.Reset(r.untilDue()) {
		select {
		case <-timer.C:
			now := r.now()
			r.visit(r.take(int64(now/renewTick)), now)
		case <-r.sooner:
		case <-r.core.open.Done():
			for _, a := range r.take(r.tick + wheelSlots) {
				a.end(ErrClosed)
			}
			return
		}
	}
}

// lot is what the renewals of one batch have in common. A node reports an ended attempt only
// once a majority has confirmed it, which takes long under overload. So attempts that may have
// just finished go apart, and do not hold up the answer for the rest.
type lot struct {
	link      *link
	finishing bool
}

// visit renews those of the attempts that need it, in batches.
func (r *renewer) visit(due []*Attempt, now time.Duration) {
	routes := r.core.cluster.table.Load() // Not nil: these attempts have begun.
	batches := map[lot][]*Attempt{}
	untilDue := func(a *Attempt) time.Duration { return renewEvery(a.step.Lease) - a.lease.since(now) }
	firstEarly := len(due)
	if slices.ContainsFunc(due, func(a *Attempt) bool { return !a.over.Load() && a.lease.tries == 0 && untilDue(a) <= renewTick }) {
		due = append(due, r.takeEarly(now)...)
	}
	for i, a := range due {
		if a.over.Load() {
			continue
		}
		if a.ctx.Err() != nil {
			a.end(context.Cause(a.ctx))
			continue
		}
		next := now + resendAfter(a.step.Lease)
		if left := untilDue(a); left > renewTick && i < firstEarly {
			a.lease.tries, next = 0, now+left
		} else if !a.halted.Load() {
			k := lot{renewalLink(routes.find(a.ref.Task), a.lease.tries), a.finishing.Load() > 0}
			if k.link == nil {
				next = now
			} else if batches[k] = append(batches[k], a); len(batches[k]) == renewBatch {
				go r.renew(k.link, batches[k])
				delete(batches, k)
			}
			a.lease.tries++
		}
		r.mu.Lock()
		r.schedule(a, next)
		r.mu.Unlock()
	}
	for k, batch := range batches {
		go r.renew(k.link, batch)
	}
}

// renewalLink alternates between the usual node and another, since a short lease cannot
// wait until the usual one is known to be dead.
func renewalLink(r *route, tries int) *link {
	l := r.pick(nil)
	if l != nil && tries%2 == 1 {
		return r.pick(l.node)
	}
	return l
}

func (r *renewer) renew(l *link, batch []*Attempt) {
	req := &v1.RenewRequest{Attempts: make([]*v1.Attempt, len(batch))}
	for i, a := range batch {
		req.Attempts[i] = a.ref
	}
	ctx, cancel := context.WithTimeout(r.core.open, renewTimeout)
	defer cancel()
	sent := r.now()
	event := TraceEvent{Op: &v1.Op{Request: &v1.Op_Renew{Renew: req}}, Start: time.Now(), Sends: 1}
	event.Result, event.Err = l.exchange(ctx, event.Op, 0)
	if e := event.Result.GetError(); e != nil {
		event.Err = errorOf(e)
	}
	defer r.core.report(ctx, event)
	if event.Err != nil {
		return
	}
	fenced, unreached := refSet(event.Result.GetRenew().GetFenced()), refSet(event.Result.GetRenew().GetUnreached())
	for _, a := range batch {
		switch ref := refOf(a.ref); {
		case fenced[ref]:
			a.fenced()
		case unreached[ref]:
			r.core.cluster.table.Load().find(ref.task).doubt(l.node)
		default:
			a.lease.confirm(sent)
		}
	}
}

type ref struct {
	task, step string
	epoch      uint64
}

func refOf(a *v1.Attempt) ref { return ref{a.Task, a.Step, a.Epoch} }

func refSet(attempts []*v1.Attempt) map[ref]bool {
	set := make(map[ref]bool, len(attempts))
	for _, a := range attempts {
		set[refOf(a)] = true
	}
	return set
}
