package client

import (
	"context"
	"time"
)

// faults is the state of the hooks for testing agents. It is under Attempt.mu.
type faults struct {
	crashed  bool
	thawed   chan struct{} // Set while frozen.
	frozenAt time.Duration
}

// Crash makes the attempt behave as if its process had died: it sends nothing more, not
// even a renewal or a Release, and its methods return ErrCrashed. Its context and that
// of any provider call end. It is for testing, and any goroutine may call it.
//
// To crash between claim and call, or between call and commit, call it from Effect.Call.
func (a *Attempt) Crash() {
	a.mu.Lock()
	a.faults.crashed = true
	a.halted.Store(true)
	a.mu.Unlock()
	a.end(ErrCrashed)
	a.Thaw()
}

// Freeze makes the attempt behave as if its process were paused: until Thaw it sends
// nothing, so its lease may run out, and it learns nothing. Its methods block; the
// caller's own code does not. It is for testing, and any goroutine may call it.
func (a *Attempt) Freeze() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.faults.thawed == nil && !a.faults.crashed {
		a.faults.thawed, a.faults.frozenAt = make(chan struct{}), a.client.leases.now()
		a.halted.Store(true)
	}
}

// Thaw lets a frozen attempt carry on as if no time had passed. It believes in its lease
// until the ledger says otherwise, so one frozen in Effect.Call goes on to commit.
func (a *Attempt) Thaw() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.faults.thawed != nil {
		a.lease.forgive(a.faults.frozenAt, a.client.leases.now())
		close(a.faults.thawed)
		a.faults.thawed = nil
		a.halted.Store(a.faults.crashed)
	}
}

// awake comes before every send. It waits while the attempt is frozen.
func (a *Attempt) awake(ctx context.Context) error {
	for a.halted.Load() {
		a.mu.Lock()
		f := a.faults
		a.mu.Unlock()
		if f.crashed {
			return ErrCrashed
		}
		if err := waitFor(ctx, f.thawed); err != nil {
			return err
		}
	}
	return nil
}
