package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// choreOwner is a node that hands out whatever batches a test queues.
type choreOwner struct {
	batches  chan []*v1.Chore
	parked   atomic.Int64
	findings sync.Map // Chore id to outcome.
	working  sync.Map // Chore id.
}

func newChoreOwner(t *testing.T, p client.Provider) *choreOwner {
	o := &choreOwner{batches: make(chan []*v1.Chore, 5000)}
	nodes := fakeCluster(t, o.answer, "r0")
	serve(t, connectTo(t, client.Options{Addrs: addrsOf(nodes), Silence: 10 * time.Second}), p)
	return o
}

func (o *choreOwner) answer(_ int, ctx context.Context, op *v1.Op) *v1.Result {
	for _, f := range op.GetSettle().GetFindings() {
		o.findings.Store(f.ChoreId, f.Outcome)
	}
	for _, id := range op.GetPollChores().GetWorking() {
		o.working.Store(id, true)
	}
	res := new(v1.PollChoresResponse)
	if op.WaitMs() > 0 {
		o.parked.Add(1)
		defer o.parked.Add(-1)
		select {
		case res.Chores = <-o.batches:
		case <-time.After(time.Duration(op.WaitMs()) * time.Millisecond):
		case <-ctx.Done():
		}
	}
	return &v1.Result{Response: &v1.Result_PollChores{PollChores: res}}
}

func (o *choreOwner) outcome(t *testing.T, id string) v1.Outcome {
	t.Helper()
	eventually(t, "a finding for "+id, func() bool { _, ok := o.findings.Load(id); return ok })
	outcome, _ := o.findings.Load(id)
	return outcome.(v1.Outcome)
}

func chores(kind v1.ChoreKind, ids ...string) (batch []*v1.Chore) {
	for _, id := range ids {
		batch = append(batch, &v1.Chore{Id: id, Kind: kind, Claim: &v1.Claim{Task: "t", Token: id}})
	}
	return batch
}

const check, cancel = v1.ChoreKind_CHORE_KIND_CHECK, v1.ChoreKind_CHORE_KIND_CANCEL

func TestAStormRunsAtOnceAndThenThePollsLapse(t *testing.T) {
	t.Parallel()
	const storm, most = 1500, 1200
	var running atomic.Int64
	release := make(chan struct{})
	o := newChoreOwner(t, client.Provider{MaxBatches: most, Check: func(ctx context.Context, _ *client.Claim) (client.Finding, error) {
		running.Add(1)
		select {
		case <-release:
		case <-ctx.Done():
		}
		return client.Finding{Outcome: client.Barred}, nil
	}})
	eventually(t, "two polls are parked", func() bool { return o.parked.Load() == 2 })
	for i := range storm {
		o.batches <- chores(check, strconv.Itoa(i))
	}
	eventually(t, "the worker is full", func() bool { return running.Load() >= most })
	eventually(t, "slow chores are kept alive", func() bool { _, ok := o.working.Load("0"); return ok })
	equal(t, "batches in progress", running.Load(), most)
	close(release)
	for i := range storm {
		equal(t, "outcome", o.outcome(t, strconv.Itoa(i)), client.Barred)
	}
	eventually(t, "only two polls are left", func() bool { return o.parked.Load() == 2 })
}

func TestWhatAFunctionGetsWrongIsUnknown(t *testing.T) {
	t.Parallel()
	o := newChoreOwner(t, client.Provider{
		Timeout: 200 * time.Millisecond,
		Check: func(ctx context.Context, c *client.Claim) (client.Finding, error) {
			switch c.Token {
			case "panic":
				panic("boom")
			case "error":
				return client.Finding{Outcome: client.Barred}, errors.New("the provider is down")
			case "hang":
				<-ctx.Done()
				return client.Finding{}, ctx.Err()
			}
			return map[string]client.Finding{
				"unfitting": {Outcome: client.Cancelled},
				"huge":      {Outcome: client.Exists, Receipt: make([]byte, 1<<20+1)},
				"negative":  {Outcome: client.Exists, Amount: new(int64(-1))},
				"throttled": {Outcome: client.Throttled},
				"absent":    {Outcome: client.Absent},
			}[c.Token], nil
		},
		CancelBatch: func(_ context.Context, claims []*client.Claim) ([]client.Finding, error) {
			return []client.Finding{{Outcome: client.Cancelled}, {Outcome: client.Kept}}, nil
		},
	})
	wrong := []string{"panic", "error", "hang", "unfitting", "huge", "negative", "empty"}
	o.batches <- append(chores(check, append(wrong, "throttled", "absent")...), chores(cancel, "undone", "kept")...)
	o.batches <- chores(cancel, "miscounted")
	for _, id := range append(wrong, "miscounted") {
		equal(t, id, o.outcome(t, id), client.Unknown)
	}
	for id, want := range map[string]v1.Outcome{"throttled": client.Throttled, "absent": client.Absent, "undone": client.Cancelled, "kept": client.Kept} {
		equal(t, id, o.outcome(t, id), want)
	}
}

func TestAProviderWithNoFunctionsNeverGuesses(t *testing.T) {
	t.Parallel()
	o := newChoreOwner(t, client.Provider{})
	o.batches <- append(chores(check, "check"), chores(cancel, "cancel")...)
	equal(t, "check", o.outcome(t, "check"), client.Unknown)
	equal(t, "cancel", o.outcome(t, "cancel"), client.Unknown)
}

func TestACheckSeesTheGrantsAmountAndACancelTheTotal(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	note := func(_ context.Context, c *client.Claim) (client.Finding, error) {
		seen.Store(c.Token, c.Amount)
		return client.Finding{Outcome: client.Unknown}, nil
	}
	o := newChoreOwner(t, client.Provider{Check: note, Cancel: note})
	refund := &v1.Part{Stated: true, Purpose: client.Refund, Amount: 80}
	for id, c := range map[string]struct {
		kind v1.ChoreKind
		part *v1.Part
		want int64
	}{
		"refund":   {check, refund, 80},
		"discount": {check, &v1.Part{Stated: true, Purpose: client.Add, Amount: -80}, -80},
		"unstated": {check, &v1.Part{Amount: -80}, 220},
		"cancel":   {cancel, refund, 220},
	} {
		o.batches <- []*v1.Chore{{Id: id, Kind: c.kind, Claim: &v1.Claim{Task: "t", Token: id, Amount: 220, Part: c.part}}}
		o.outcome(t, id)
		got, _ := seen.Load(id)
		equal(t, id, got, any(c.want))
	}
}
