package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// docs/observe-only.md describes what every SDK does in this mode, and the names that they share.
const (
	observeOnlyWarning = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: every call goes out, duplicates included"
	// shadowProvider stands for all providers in the ledger, so that no real worker is given a chore.
	shadowProvider = "observe-only"
	// maxBacklog bounds the memory that a slow ledger can cost.
	maxBacklog = 10_000
	// replayTimeout bounds one job of the backlog.
	replayTimeout = 30 * time.Second
)

// The verdicts that are no refusal's name.
const (
	verdictGranted  = "granted"
	verdictRepeat   = "repeat"
	verdictReplaced = "replaced"
	verdictFinished = "finished"
	verdictUnjudged = "unjudged"
)

var errBacklogFull = errors.New("too many calls are waiting to be judged")

// Observed counts the calls of a client that is in observe-only mode, by what protection would have
// done: "granted", "repeat", "finished", "replaced", a refusal's name such as "differs", or "unjudged"
// if the ledger could not tell. A call is counted a moment after it has started.
func (c *Client) Observed() map[string]int {
	if c.observer == nil {
		return nil
	}
	c.observer.mu.Lock()
	defer c.observer.mu.Unlock()
	return maps.Clone(c.observer.counts)
}

// observer talks to the ledger in the background for a client whose callers must never wait for it.
type observer struct {
	ledger   *Client // An ordinary client.
	complain rate.Sometimes

	preparing sync.Mutex
	prepared  bool

	mu      sync.Mutex
	queues  map[string][]func() // By task. The first job of each is running.
	backlog int
	counts  map[string]int
}

func newObserver(ledger *Client) *observer {
	ledger.log.Warn(observeOnlyWarning)
	return &observer{ledger: ledger, complain: rate.Sometimes{Interval: time.Second}, queues: map[string][]func(){}, counts: map[string]int{}}
}

func (o *observer) full() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.backlog >= maxBacklog
}

// later runs a job after the task's earlier ones.
func (o *observer) later(task string, job func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.backlog++
	o.queues[task] = append(o.queues[task], job)
	if len(o.queues[task]) == 1 {
		go o.work(task, job)
	}
}

func (o *observer) work(task string, job func()) {
	for ; job != nil; job = o.next(task) {
		job()
	}
}

// next drops the job that has run, and returns the one after it, or nil.
func (o *observer) next(task string) func() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.backlog--
	rest := o.queues[task][1:]
	if len(rest) == 0 {
		delete(o.queues, task)
		return nil
	}
	o.queues[task] = rest
	return rest[0]
}

// setLater sends settings that a caller would otherwise wait for on its way to a call.
func (o *observer) setLater(task string, set func(context.Context) error) {
	if o.full() {
		o.warn(errBacklogFull)
		return
	}
	o.later(task, func() {
		ctx, cancel := context.WithTimeout(o.ledger.open, replayTimeout)
		defer cancel()
		if err := set(ctx); err != nil {
			o.warn(err)
		}
	})
}

// drain gives the backlog a moment, so that a short program's calls are judged too.
func (o *observer) drain() {
	for deadline := time.Now().Add(grace); time.Now().Before(deadline); time.Sleep(renewTick / 4) {
		o.mu.Lock()
		left := o.backlog
		o.mu.Unlock()
		if left == 0 {
			return
		}
	}
}

// prepare sets and serves the shadow provider. Its answers leave no claim waiting, and reach no real provider.
func (o *observer) prepare(ctx context.Context) error {
	o.preparing.Lock()
	defer o.preparing.Unlock()
	if o.prepared {
		return nil
	}
	p := Provider{
		Name:   shadowProvider,
		Check:  func(context.Context, *Claim) (Finding, error) { return Finding{Outcome: Barred}, nil },
		Cancel: func(context.Context, *Claim) (Finding, error) { return Finding{Outcome: Cancelled}, nil },
	}
	// With an agent's key, an operator must have set it.
	if err := o.ledger.SetProvider(ctx, p); err != nil && !errors.Is(err, ErrDenied) {
		return err
	}
	o.prepared = true
	go func() {
		for open := o.ledger.open; open.Err() == nil; _ = o.ledger.sleep(open, time.Second) {
			_ = o.ledger.Serve(open, p) // Each call that it leaves unjudged gives the cause.
		}
	}()
	return nil
}

func (o *observer) count(verdict string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.counts[verdict]++
}

func (o *observer) warn(err error) {
	o.complain.Do(func() { o.ledger.log.Warn("intentledger: observe-only mode could not use the ledger", "error", err) })
}

func (o *observer) unjudged(err error) {
	o.warn(err)
	o.count(verdictUnjudged)
}

// judged counts a call. One that protection would have changed is also logged, and put on the day's list.
func (o *observer) judged(ctx context.Context, step *Step, e *Effect, verdict string) {
	defer o.count(verdict)
	if verdict == verdictGranted {
		return
	}
	kind := e.Intent.GetKind()
	o.ledger.log.Warn("intentledger: a call went out UNPROTECTED, and protection would have stepped in",
		"verdict", verdict, "task", step.Task, "step", step.Name, "kind", kind, "provider", e.Provider)
	entry, _ := json.Marshal(map[string]string{"task": step.Task, "step": step.Name, "kind": kind, "provider": e.Provider}) // Text cannot fail.
	id := rand.Text()
	list := Step{Task: shadowProvider + ":" + time.Now().UTC().Format(time.DateOnly), Name: id}
	_, err := o.ledger.Run(ctx, list, func(ctx context.Context, a *Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, Effect{
			Intent: &Intent{Kind: verdict, Subject: id}, Provider: shadowProvider, Request: entry, Amount: 1,
			Call: func(context.Context, *Grant) ([]byte, error) { return nil, nil },
		})
		return nil, err
	})
	if err != nil {
		o.warn(err)
	}
}
