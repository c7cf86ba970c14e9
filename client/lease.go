package client

import (
	"context"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// lease is the client's side of an attempt's lease. Times are on the renewer's clock.
type lease struct {
	// confirmed is when the last request that the ledger honoured was sent. The lease
	// holds for at least its length from then.
	confirmed atomic.Int64
	tries     int // Renewals sent since the last that was confirmed; the renewer's own.
	// news is closed at the next confirmation. It is nil while nobody waits for one.
	news atomic.Pointer[chan struct{}]
}

func (l *lease) since(now time.Duration) time.Duration {
	return now - time.Duration(l.confirmed.Load())
}

func (l *lease) confirm(sent time.Duration) {
	for old := l.confirmed.Load(); old < int64(sent) && !l.confirmed.CompareAndSwap(old, int64(sent)); {
		old = l.confirmed.Load()
	}
	if news := l.news.Swap(nil); news != nil {
		close(*news)
	}
}

// nextConfirmation returns a channel that is closed then.
func (l *lease) nextConfirmation() <-chan struct{} {
	for {
		if news := l.news.Load(); news != nil {
			return *news
		}
		l.news.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// awaitLease sleeps until the lease is younger than age, or ctx ends, or the time is up. It does not poll,
// since a process that is short of CPU has thousands of these waits at once.
func (a *Attempt) awaitLease(ctx context.Context, age, atMost time.Duration) error {
	timer := time.NewTimer(atMost)
	defer timer.Stop()
	for {
		confirmed := a.lease.nextConfirmation()
		if a.lease.since(a.client.leases.now()) < age {
			return nil
		}
		select {
		case <-confirmed:
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-a.client.open.Done():
			return ErrClosed
		}
	}
}

// forgive takes the time between from and now off the lease's age.
func (l *lease) forgive(from, now time.Duration) { l.confirm(now - max(l.since(from), 0)) }

const shortLease = 2 * time.Second

// renewEvery leaves most of a lease for finding another node. A short lease needs a larger
// share of itself for that.
func renewEvery(lease time.Duration) time.Duration {
	if lease < shortLease {
		return lease / 4
	}
	return min(lease/3, maxRenewEvery)
}

// resendAfter is how long a renewal may go unconfirmed before it also goes to another
// node. It allows several tries within a lease, but few enough that a slow cluster is
// not buried in them.
func resendAfter(lease time.Duration) time.Duration {
	return min(max(lease/10, 4*renewTick), time.Second)
}

// startLease has the lease renewed from now on. If the grant came late, the first renewal goes by way of
// another node, and is awaited for a while: an attempt that is lost already can still be begun again unseen.
func (a *Attempt) startLease(sent time.Duration, late bool) error {
	if late {
		a.lease.tries = 1
	}
	a.client.leases.add(a, sent)
	if !late {
		return nil
	}
	return a.awaitLease(a.ctx, a.step.Lease/2, renewTimeout)
}

// checkLease comes just before a provider call. It is no guarantee, since the process may
// pause right after, but it stops a zombie that paused before. If the lease may have run
// out, it waits for the renewer to find out.
func (a *Attempt) checkLease(ctx context.Context) error {
	for safe := a.step.Lease - a.step.Lease/8; ; {
		if err := a.client.obstacle(ctx, a); err != nil {
			return err
		}
		if a.lease.since(a.client.leases.now()) < safe {
			return nil
		}
		nudge(a.client.leases.sooner) // Its timer has stood still if the machine was suspended.
		_ = a.awaitLease(ctx, safe, a.step.Lease)
	}
}

// fenced takes a renewal's word that the attempt is fenced, unless the attempt may have
// done that itself by finishing, or is not listening. A later renewal would say it again.
func (a *Attempt) fenced() {
	if a.finishing.Load() == 0 && !a.over.Load() && !a.halted.Load() {
		a.end(leaseLost(a.ref))
	}
}

func leaseLost(ref *v1.Attempt) error {
	return refusef(v1.Reason_REASON_FENCED, nil, "FENCED: epoch %d of %s/%s was superseded or lost its lease", ref.Epoch, ref.Task, ref.Step)
}
