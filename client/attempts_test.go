package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// shortLease lets tests outwait a lease. Those that need an attempt to stay alive don't use it.
const shortLease = 600 * time.Millisecond

// patient is the hotel step, waiting for a live attempt to end.
func (tr *trip) patient() client.Step { return client.Step{Task: tr.task, Name: "hotel"} }

func aTakeoverCancelsTheCall(t *trip) {
	calling, result := make(chan struct{}), make(chan error)
	s := t.step("hotel")
	s.Lease = 2 * time.Second
	go func() {
		_, err := t.client.Run(t.ctx, s, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			e := t.a.stay(3, 6)
			e.Call = func(ctx context.Context, _ *client.Grant) ([]byte, error) {
				close(calling)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			_, _ = a.Perform(ctx, e)
			return nil, ctx.Err()
		})
		result <- err
	}()
	<-calling
	hurried := t.patient()
	hurried.Patience = client.NoWait
	_, err := t.client.Begin(t.ctx, hurried)
	wantErr(t, err, client.ErrBusy)
	s.Rank = 2
	equal(t, "epoch", t.begin(s).Epoch(), 2)
	wantErr(t, <-result, client.ErrFenced)
	equal(t, "begins", strings.Count(t.writes(t.task), "Begin"), 3)
	s.Rank = 1
	_, err = t.client.Begin(t.ctx, s)
	wantErr(t, err, client.ErrFenced)
}

func aThawedZombieCallsAndCommits(t *trip) {
	s := t.step("hotel")
	s.Lease = 2 * time.Second
	zombie, end := t.hold(s, t.opaque.stay(3, 6))
	zombie.Freeze()
	retry := t.begin(t.patient()) // Only the lease's expiry lets it in.
	equal(t, "a frozen attempt knows it is fenced", zombie.Context().Err() != nil, false)

	result := make(chan error, 1)
	go func() { result <- end(nil) }()
	eventually(t, "the zombie calls", func() bool { return t.opaque.called() == 1 })
	equal(t, "writes while frozen", t.writes(t.task), "Begin Claim Mark Begin")
	zombie.Thaw()
	wantErr(t, <-result, client.ErrFenced)

	// Nobody can check this provider, so the retry gets on only by the zombie's receipt.
	done := t.perform(retry, t.opaque.stay(3, 6))
	equal(t, "receipt", string(done.Receipt), "room "+done.Token)
	equal(t, "epoch that committed", done.CommitEpoch, retry.Epoch())
}

func aCrashedAttemptSaysNothing(t *trip) {
	s := t.step("hotel")
	s.Lease = 2 * time.Second
	_, err := t.client.Run(t.ctx, s, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		t.perform(a, t.a.stay(3, 6))
		a.Crash()
		return nil, nil
	})
	wantErr(t, err, client.ErrCrashed)
	t.begin(t.patient())
	equal(t, "writes", t.writes(t.task), "Begin Claim Mark Commit Begin")
}

func aDuplicateWaitsForTheResult(t *trip) {
	first := t.begin(t.step("hotel"))
	time.AfterFunc(100*time.Millisecond, func() { _ = first.Finish(t.ctx, []byte("first")) })
	result, err := t.client.Run(t.ctx, t.patient(), func(context.Context, *client.Attempt) ([]byte, error) {
		return nil, errors.New("the duplicate ran")
	})
	must(t, err)
	equal(t, "result", string(result), "first")
}

func releaseLetsCallsEnd(t *trip) {
	_, endOther := t.hold(t.step("other"), t.b.stay(10, 12))
	a, end := t.hold(t.step("hotel"), t.a.stay(3, 6))
	waiting, released := make(chan error), make(chan error)
	go func() {
		_, err := a.Perform(t.ctx, t.a.stay(10, 12))
		waiting <- err
	}()
	time.AfterFunc(100*time.Millisecond, func() { released <- a.Release(t.ctx) })
	wantErr(t, <-waiting, client.ErrEnded)
	must(t, end(nil))
	must(t, <-released)
	equal(t, "Release comes last", strings.HasSuffix(t.writes(t.task), "Commit Release"), true)
	must(t, endOther(nil))
	equal(t, "open claims", len(t.open()), 0)
}

func aDeadlineEndsAHungAttempt(t *trip) {
	s := t.step("hotel")
	s.Lease = shortLease
	ctx, cancel := context.WithCancel(t.ctx)
	hung, err := t.client.Begin(ctx, s)
	must(t, err)
	cancel()
	t.begin(t.patient())
	_, err = hung.Perform(t.ctx, t.a.stay(3, 6))
	wantErr(t, err, context.Canceled)
}

func aCancelledCallerStillCommits(t *trip) {
	ctx, cancel := context.WithCancel(t.ctx)
	e := t.opaque.stay(3, 6)
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		cancel()
		return t.opaque.book(ctx, g)
	}
	done, err := t.begin(t.step("hotel")).Perform(ctx, e)
	must(t, err)
	equal(t, "state", done.State, v1.ClaimState_CLAIM_STATE_COMMITTED)
}

func anAbandonedClaimHoldsNoSlot(t *trip) {
	a := t.begin(t.step("hotel"))
	for i := range int64(60) {
		// The caller gives up before, during or after the grant.
		ctx, cancel := context.WithCancel(t.ctx)
		time.AfterFunc(time.Duration(i*i)*time.Microsecond, cancel)
		began := time.Now()
		_, _ = a.Perform(ctx, t.opaque.stay(i, i+1))
		if time.Since(began) >= client.Grace { // Perform waits no longer than that, and the rest goes on behind it.
			eventually(t, "the claim is withdrawn", func() bool { return len(t.open()) == 0 })
		}
		equal(t, "open claims", len(t.open()), 0)
	}
	effects, err := t.client.Effects(t.ctx, t.task, 0)
	must(t, err)
	equal(t, "effects", len(effects), t.opaque.rooms())
	if len(t.where(func(e client.TraceEvent) bool { return e.Op.GetFail().GetDeclined() })) == 0 {
		t.Error("no grant was declined, so nothing was tested")
	}
}

// lastOp returns the latest traced operation that is of interest.
func (tr *trip) lastOp(is func(*v1.Op) bool) *v1.Op {
	events := tr.where(func(e client.TraceEvent) bool { return is(e.Op) })
	return events[len(events)-1].Op
}

func aLateGrantIsDeclined(t *trip) {
	s := t.step("hotel")
	s.Patience, s.AllowUndone = client.NoWait, true
	a := t.begin(s)
	lateGrant := func(from, to int64) {
		_, end := t.hold(t.step("other"), t.b.stay(from, to))
		_, err := a.Perform(t.ctx, t.opaque.stay(from, to))
		wantErr(t, err, client.ErrConflict)
		wantErr(t, end(client.Declined(nil)), client.ErrNotPerformed)
		late := t.lastOp(func(op *v1.Op) bool { return op.GetClaim() != nil }).CloneVT()
		_, err = t.client.Do(t.ctx, late)
		wantErr(t, err, client.ErrConflict)
		late.GetClaim().Seq += 100 // Below cluster level 7, the copy is granted as it is.
		res, err := t.client.Do(t.ctx, late)
		must(t, err)
		equal(t, "the late copy is granted", res.GetClaim().Granted, true)
	}
	lateGrant(3, 6)
	t.perform(a, t.a.stay(3, 6))
	lateGrant(10, 12)
	must(t, a.Finish(t.ctx, nil))
	equal(t, "open claims", len(t.open()), 0)
	equal(t, "calls under late grants", t.opaque.called(), 0)
}

func aLateCancelIsDisarmed(t *trip) {
	s := t.step("hotel")
	token := t.crash(s, t.opaque.stay(3, 6), true)
	s.Patience, s.AllowUndone = client.NoWait, true
	a := t.begin(s)
	_, err := a.Cancel(t.ctx, token)
	wantErr(t, err, client.ErrUnresolved)
	late := t.lastOp(func(op *v1.Op) bool { return op.GetResolve() != nil })

	_, err = t.client.Settle(t.ctx, t.task, token, client.Finding{Outcome: client.Exists}, "rang the desk")
	must(t, err)
	equal(t, "existed", t.perform(a, t.opaque.stay(3, 6)).Existed, true)
	_, err = t.client.Do(t.ctx, late)
	wantErr(t, err, client.ErrConflict)
	must(t, a.Finish(t.ctx, nil))
}

func anAbandonedStepDoesNotCloseTheGate(t *trip) {
	token := t.crash(t.step("abandoned"), t.a.stay(3, 6), true)
	t.begin(t.step("abandoned")).Crash()
	eventually(t, "the claim is found", func() bool { return t.open()[0].State == v1.ClaimState_CLAIM_STATE_FOUND })
	s := t.step("car")
	s.Patience = time.Second
	a, began := t.begin(s), time.Now()
	t.perform(a, t.b.stay(10, 12))
	if waited := time.Since(began); waited < s.Patience/2 {
		t.Errorf("another step's claim was adopted after only %v", waited)
	}
	must(t, a.Finish(t.ctx, nil))

	// A retry that comes after all still has to account for it, and may undo it.
	retry := t.begin(t.step("abandoned"))
	wantErr(t, retry.Finish(t.ctx, nil), client.ErrDrift)
	_, err := retry.Cancel(t.ctx, token)
	must(t, err)
	equal(t, "rooms", t.a.rooms(), 0)
}

func parallelCallsShareAnAttempt(t *trip) {
	const slots, callersEach = 8, 4
	a := t.begin(t.step("hotel"))
	var n atomic.Int64
	var all sync.WaitGroup
	for i := range int64(slots * callersEach) {
		all.Go(func() {
			e := t.a.stay(i%slots, i%slots+1)
			e.Call = func(ctx context.Context, g *client.Grant) (receipt []byte, err error) {
				turn := n.Add(1) % 3
				if turn > 0 {
					receipt, err = t.a.book(ctx, g)
				}
				if turn < 2 {
					err = errTimeout
				}
				return receipt, err
			}
			if _, err := a.Perform(t.ctx, e); err != nil && !errors.Is(err, client.ErrNotPerformed) {
				t.Error(err)
			}
		})
	}
	all.Wait()
	must(t, a.Finish(t.ctx, nil))
	effects, err := t.client.Effects(t.ctx, t.task, 0)
	must(t, err)
	if len(effects) != t.a.rooms() || len(effects) > slots || len(effects) == 0 {
		t.Errorf("%d effects and %d rooms for %d slots", len(effects), t.a.rooms(), slots)
	}
}

func slowChecksAreNotRepeated(t *trip) {
	var checks atomic.Int64
	p := client.Provider{Name: t.opaque.name, ChoreTimeout: 1500 * time.Millisecond}
	p.CheckBatch = func(_ context.Context, claims []*client.Claim) ([]client.Finding, error) {
		checks.Add(1)
		time.Sleep(2 * p.ChoreTimeout)
		return []client.Finding{{Outcome: client.Barred}}, nil
	}
	p.Name += "/slow"
	must(t, t.client.SetProvider(t.ctx, p))
	serve(t, t.client, p)
	e := t.opaque.stay(3, 6)
	e.Provider = p.Name
	e.Call = func(context.Context, *client.Grant) ([]byte, error) { return nil, errTimeout }
	_, err := t.begin(t.step("hotel")).Perform(t.ctx, e)
	wantErr(t, err, client.ErrNotPerformed)
	equal(t, "checks", checks.Load(), 1)
}
