package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	v1 "intentledger/api/intentledger/v1"
)

const (
	// An idle worker keeps idlePolls parked, or just one among many workers. It adds one for each poll that
	// soon brings a batch, so in a storm they double with every round trip. Those extra ones lapse soon after.
	idlePolls, maxPolls = 2, 256
	idleWait, extraWait = 20 * time.Second, time.Second
	// In a crowded cluster, the polls of new workers and those that a failover has cut off are spread
	// over pollSpread. Other workers' polls are parked meanwhile, or come soon.
	pollSpread              = 2 * time.Second
	unsetPause              = time.Second
	defaultMaxBatches       = 2048
	defaultChoreTimeout     = 5 * time.Second
	defaultFunctionTimeout  = 5 * time.Minute
	maxWorkingIDs, minPulse = 1000, 10 * time.Millisecond
)

// worker is one call of Serve.
type worker struct {
	name      string
	client    *Client
	provider  Provider
	ctx       context.Context
	stop      context.CancelCauseFunc
	running   sync.WaitGroup
	complain  rate.Sometimes
	warnUnset sync.Once

	mu      sync.Mutex
	polls   int
	extra   int // Polls that are wanted beyond the idle ones.
	batches map[*batch]struct{}
}

// batch is chores in progress. Its fields are under worker.mu.
type batch struct {
	chores   []*v1.Chore
	ages     *choreAges
	received time.Time
	deadline time.Time // Of the function that is running. Past it, the batch is hung.
}

// Serve runs a provider's checks and cancellations until ctx ends, and then returns nil
// once those in progress have returned. It waits for the provider to be set, and fails early only
// if it cannot serve at all, as when its key is refused. Any number of processes may serve a provider; the
// cluster shares the chores out, within the provider's limits.
func (c *Client) Serve(ctx context.Context, p Provider) error {
	if err := p.validate(); err != nil {
		return err
	}
	c.learnKind(&p)
	if c.observer != nil { // It calls no provider by itself.
		if err := c.sleep(ctx, math.MaxInt64); ctx.Err() == nil {
			return err
		}
		return nil
	}
	p.MaxBatches = cmp.Or(p.MaxBatches, defaultMaxBatches)
	p.ChoreTimeout = cmp.Or(p.ChoreTimeout, defaultChoreTimeout)
	p.Timeout = cmp.Or(p.Timeout, defaultFunctionTimeout)
	w := &worker{name: strconv.FormatUint(rand.Uint64(), 16), client: c, provider: p, batches: map[*batch]struct{}{}, complain: rate.Sometimes{Interval: time.Second}}
	w.ctx, w.stop = context.WithCancelCause(ctx)
	defer w.stop(nil)
	w.running.Go(func() {
		c.awaitFirstPoll(w.ctx)
		w.update(func() {})
	})
	w.keepWorking()
	w.running.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(w.ctx)
}

// awaitFirstPoll leaves a crowded cluster's first second to the work that new workers bring.
func (c *core) awaitFirstPoll(ctx context.Context) {
	_, _, _ = c.cluster.await(ctx, "", nil) // The poll meets the same failure.
	if c.cluster.crowded.Load() {
		_ = c.sleep(ctx, time.Second+rand.N(pollSpread))
	}
}

func (c *core) spreadPoll(ctx context.Context) {
	if c.cluster.crowded.Load() {
		_ = c.sleep(ctx, rand.N(pollSpread))
	}
}

// update makes a change, and then starts the polls that are due. Every poll has room for
// the batch that it may bring.
func (w *worker) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	idle := idlePolls
	if w.client.cluster.crowded.Load() {
		idle = 1
	}
	for w.ctx.Err() == nil && w.polls < min(idle+w.extra, maxPolls, w.provider.MaxBatches-len(w.batches)) {
		wait := idleWait
		if w.polls++; w.polls > idle {
			wait = extraWait
		}
		w.running.Go(func() { w.poll(wait) })
	}
}

// poll waits for one batch, and does it.
func (w *worker) poll(wait time.Duration) {
	began := time.Now()
	res, err := w.client.Do(w.ctx, w.pollOp(wait, nil))
	if errors.Is(err, ErrNotFound) { // An operator may be about to set the provider.
		w.warnUnset.Do(func() { w.client.log.Warn("intentledger: waiting for the provider to be set", "error", err) })
		_ = w.client.sleep(w.ctx, unsetPause)
	} else if err != nil {
		w.stop(err) // Do has outlasted everything that passes.
		return
	}
	chores := res.GetPollChores().GetChores()
	if len(chores) == 0 {
		_ = w.client.sleep(w.ctx, minRound-time.Since(began))
		w.update(func() { w.polls, w.extra = w.polls-1, max(w.extra-1, 0) })
		return
	}
	b := &batch{chores: chores, ages: newChoreAges(w.client.wallClock, began, chores), received: time.Now()}
	w.update(func() {
		w.polls--
		w.batches[b] = struct{}{}
		if time.Since(began) < extraWait {
			w.extra = min(w.extra+1, maxPolls)
		}
	})
	defer w.update(func() { delete(w.batches, b) })
	w.work(b, chores)
}

func (w *worker) pollOp(wait time.Duration, working []string) *v1.Op {
	req := &v1.PollChoresRequest{
		Provider: w.provider.Name, WaitMs: millis(wait), Working: working,
		CannotCancel: w.provider.Cancel == nil && w.provider.CancelBatch == nil, HeedsSearchOnly: true,
	}
	if w.provider.LeavesToOthers != nil {
		req.Worker = w.name
	}
	return &v1.Op{Request: &v1.Op_PollChores{PollChores: req}}
}

// keepWorking tells the cluster which slow chores are still in hand, until the worker stops.
func (w *worker) keepWorking() {
	pulse := max(w.provider.ChoreTimeout/5, minPulse)
	for w.client.sleep(w.ctx, pulse) == nil {
		var ids []string
		w.mu.Lock()
		now := time.Now()
		for b := range w.batches {
			if now.Sub(b.received) >= pulse && now.Before(b.deadline) {
				for _, chore := range b.chores {
					ids = append(ids, chore.Id)
				}
			}
		}
		w.mu.Unlock()
		for part := range slices.Chunk(ids, maxWorkingIDs) {
			w.running.Go(func() {
				ctx, cancel := context.WithTimeout(w.ctx, w.provider.ChoreTimeout)
				defer cancel()
				_, _ = w.client.Do(ctx, w.pollOp(0, part)) // The next pulse tries again.
			})
		}
	}
	w.stop(ErrClosed)
}
