package client_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// granting says yes to everything.
func granting(op *v1.Op) *v1.Result {
	switch r := op.Request.(type) {
	case *v1.Op_Begin:
		return &v1.Result{Response: &v1.Result_Begin{Begin: &v1.BeginResponse{Attempt: &v1.Attempt{Task: r.Begin.Task, Step: r.Begin.Step, Epoch: 1}, View: "v"}}}
	case *v1.Op_Claim:
		return &v1.Result{Response: &v1.Result_Claim{Claim: &v1.ClaimResponse{Granted: true, Claim: &v1.Claim{Token: r.Claim.ClaimId}}}}
	case *v1.Op_Commit:
		return &v1.Result{Response: &v1.Result_Commit{Commit: &v1.CommitResponse{Claim: &v1.Claim{Token: r.Commit.Token}, Finished: r.Commit.Finish}}}
	}
	return renewed(&v1.RenewResponse{})
}

func renewed(res *v1.RenewResponse) *v1.Result {
	return &v1.Result{Response: &v1.Result_Renew{Renew: res}}
}

// It counts goroutines, so it is not parallel.
func TestRenewalsAreBatchedAndNeedNoGoroutines(t *testing.T) {
	const attempts = 5000
	var seen sync.Map
	var renewals, messages atomic.Int64
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		for i, a := range op.GetRenew().GetAttempts() {
			if _, again := seen.LoadOrStore(a.Task, true); !again {
				renewals.Add(1)
			}
			if i == 0 {
				messages.Add(1)
			}
		}
		return granting(op)
	}, "r0", "r1", "r2")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	var all sync.WaitGroup
	for i := range attempts {
		all.Go(func() {
			if _, err := c.Begin(t.Context(), client.Step{Task: strconv.Itoa(i), Name: "s", Lease: 2 * time.Second}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	eventually(t, "every attempt is renewed", func() bool { return renewals.Load() == attempts })
	runtime.GC() // While a collection frees the stacks of ended goroutines, they are counted again.
	if m, g := messages.Load(), runtime.NumGoroutine(); m > attempts/5 || g > attempts/5 {
		t.Errorf("%d attempts took %d messages and %d goroutines", attempts, m, g)
	}
}

func TestARenewalGoesElsewhereBeforeTheNodeIsKnownToBeDead(t *testing.T) {
	t.Parallel()
	var renewedAt [2]atomic.Bool
	nodes := fakeCluster(t, func(node int, _ context.Context, op *v1.Op) *v1.Result {
		renewedAt[node].Store(renewedAt[node].Load() || op.GetRenew() != nil)
		res := granting(op)
		res.ServedBy = 1
		return res
	}, "r0", "r1")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Hour})
	_, err := c.Begin(t.Context(), client.Step{Task: taskIn(nodes, 0), Name: "s", Lease: 600 * time.Millisecond})
	must(t, err)
	eventually(t, "the leader gets a renewal", renewedAt[0].Load)
	nodes[0].silent.Store(true)
	renewedAt[1].Store(false)
	eventually(t, "the other node gets one", renewedAt[1].Load)
}

func TestRenewalsPassACrowdThatTheNodeHasYetToRead(t *testing.T) {
	t.Parallel()
	var renewals atomic.Int64
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		renewals.Add(int64(len(op.GetRenew().GetAttempts())))
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Hour})
	_, err := c.Begin(t.Context(), client.Step{Task: "t", Name: "s", Lease: 600 * time.Millisecond})
	must(t, err)
	nodes[0].stalled.Store(true)
	defer nodes[0].stalled.Store(false)
	for range 3000 {
		go func() { _, _ = c.GetTask(t.Context(), "other") }()
	}
	eventually(t, "the lease is renewed again and again", func() bool { return renewals.Load() > 5 })
}

func TestAFinishingAttemptIsRenewedApart(t *testing.T) {
	t.Parallel()
	var finishing atomic.Bool
	var renewals, mixed atomic.Int64
	nodes := fakeCluster(t, func(_ int, ctx context.Context, op *v1.Op) *v1.Result {
		attempts := op.GetRenew().GetAttempts()
		switch {
		case op.GetFinish() != nil:
			finishing.Store(true)
			<-ctx.Done()
		case finishing.Load() && slices.ContainsFunc(attempts, func(a *v1.Attempt) bool { return a.Task == "0" }):
			// The first two may have left before the Finish did.
			if renewals.Add(1) > 2 {
				mixed.Add(int64(len(attempts) - 1))
			}
		}
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	for i := range 20 {
		a, err := c.Begin(t.Context(), client.Step{Task: strconv.Itoa(i), Name: "s", Lease: 600 * time.Millisecond})
		must(t, err)
		if i == 0 {
			go func() { _ = a.Finish(t.Context(), nil) }()
		}
	}
	eventually(t, "it is still renewed", func() bool { return renewals.Load() > 4 })
	equal(t, "others in its batches", mixed.Load(), 0)
}

func TestNoCallIsMadeOnALeaseThatMayHaveRunOut(t *testing.T) {
	t.Parallel()
	const lease = 600 * time.Millisecond
	for _, verdict := range []string{"alive", "fenced", "unknown"} {
		t.Run(verdict, func(t *testing.T) {
			t.Parallel()
			var reachable, declined atomic.Bool
			nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
				switch attempts := op.GetRenew().GetAttempts(); {
				case op.GetClaim() != nil:
					time.Sleep(lease)
					time.AfterFunc(lease/2, func() { reachable.Store(verdict != "unknown") })
				case op.GetFail() != nil:
					declined.Store(op.GetFail().Declined)
				case attempts != nil && !reachable.Load():
					return renewed(&v1.RenewResponse{Unreached: attempts})
				case attempts != nil && verdict == "fenced":
					return renewed(&v1.RenewResponse{Fenced: attempts})
				}
				return granting(op)
			}, "r0")
			c := connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: time.Hour})
			a, err := c.Begin(t.Context(), client.Step{Task: "t", Name: "s", Lease: lease})
			must(t, err)
			ctx, called := t.Context(), false
			if verdict == "unknown" {
				ctx = within(t, 4*lease)
			}
			_, err = a.Perform(ctx, client.Effect{Request: []byte("room"), Call: func(context.Context, *client.Grant) ([]byte, error) {
				called = true
				equal(t, "the lease was confirmed before the call", reachable.Load(), true)
				return nil, nil
			}})
			want := map[string]error{"fenced": client.ErrFenced, "unknown": context.DeadlineExceeded}[verdict]
			equal(t, "error is as expected", errors.Is(err, want), true)
			equal(t, "called", called, verdict == "alive")
			equal(t, "grant declined", declined.Load(), verdict != "alive") // Even a fenced one, which the ledger may have assumed.
		})
	}
}

func TestFinishingIsNotMistakenForBeingFenced(t *testing.T) {
	t.Parallel()
	var finished atomic.Bool
	var told atomic.Int64
	nodes := fakeCluster(t, func(_ int, ctx context.Context, op *v1.Op) *v1.Result {
		if op.GetRenew() != nil && finished.Load() {
			told.Add(1)
			return renewed(&v1.RenewResponse{Fenced: op.GetRenew().Attempts})
		}
		// The answer to the finishing commit is overtaken by two renewals.
		for op.GetCommit() != nil && told.Load() < 2 && ctx.Err() == nil {
			finished.Store(true)
			time.Sleep(time.Millisecond)
		}
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	step := client.Step{Task: "t", Name: "s", Lease: 600 * time.Millisecond}
	result, err := c.Run(within(t, eventuallyWithin), step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, client.Effect{
			Request: []byte("room"),
			Call:    func(context.Context, *client.Grant) ([]byte, error) { return []byte("receipt"), nil },
			Finish:  func(receipt []byte) []byte { return receipt },
		})
		return nil, errors.Join(err, ctx.Err())
	})
	must(t, err)
	equal(t, "result", string(result), "receipt")
}

func TestAnAttemptThatCannotReportGivesUpItsLease(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
		if op.GetCommit() != nil {
			return failure(connect.CodeUnavailable, nil)
		}
		return granting(op)
	}, "r0")
	c := connectTo(t, client.Options{Addrs: addrsOf(nodes)})
	a, err := c.Begin(t.Context(), client.Step{Task: "t", Name: "s"})
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = a.Perform(ctx, client.Effect{Request: []byte("room"), Call: func(context.Context, *client.Grant) ([]byte, error) {
		cancel()
		return nil, nil
	}})
	wantErr(t, err, client.ErrUnavailable)
	wantErr(t, context.Cause(a.Context()), client.ErrUnavailable)
}

func TestTheTimeThatABeginWasQueuedDoesNotAgeItsLease(t *testing.T) {
	const answerTakes = 20 * time.Minute
	for queued, age := range map[time.Duration]time.Duration{0: answerTakes, 15 * time.Minute: 5 * time.Minute, time.Hour: 0} {
		var offset atomic.Int64
		nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
			if op.GetBegin() == nil {
				return renewed(&v1.RenewResponse{Unreached: op.GetRenew().GetAttempts()})
			}
			offset.Add(int64(answerTakes))
			result := granting(op)
			result.GetBegin().QueuedMs = uint32(queued.Milliseconds())
			return result
		}, "r0")
		wall := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		c := connectTo(t, client.Options{Addrs: addrsOf(nodes), WallClock: wall, Silence: time.Minute})
		a, err := c.Begin(t.Context(), client.Step{Task: "trip", Name: "hotel", Lease: time.Hour})
		must(t, err)
		equal(t, "the lease's age after a queue of "+queued.String(), client.LeaseAge(a).Round(time.Minute), age)
	}
}

// While a machine is suspended its monotonic clock stands still, and its wall clock jumps on waking.
func TestAWorkerThatWasSuspendedDoesNotBelieveItsLease(t *testing.T) {
	for name, setBack := range map[string]time.Duration{"with a steady clock": 0, "after its clock was set back": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			var offset atomic.Int64
			nodes := fakeCluster(t, func(_ int, _ context.Context, op *v1.Op) *v1.Result {
				if op.GetClaim() != nil {
					offset.Add(int64(time.Hour))
				}
				if op.GetRenew() != nil {
					return renewed(&v1.RenewResponse{Fenced: op.GetRenew().Attempts})
				}
				return granting(op)
			}, "r0")
			wall := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			c := connectTo(t, client.Options{Addrs: addrsOf(nodes), WallClock: wall})
			offset.Add(-int64(setBack))
			a, err := c.Begin(t.Context(), client.Step{Task: "trip", Name: "hotel", Lease: 10 * time.Minute})
			must(t, err)
			inn := newHotel("inn")
			_, err = a.Perform(within(t, eventuallyWithin), inn.stay(1, 2))
			wantErr(t, err, client.ErrFenced)
			equal(t, "calls", inn.called(), 0)
		})
	}
}
