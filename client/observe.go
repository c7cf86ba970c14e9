package client

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// docs/observe-only.md describes what every SDK does in this mode, and the names that they share.
const (
	observeOnlyWarning = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: every call goes out, duplicates included"
	// maxBacklog bounds the memory that a slow ledger can cost.
	maxBacklog = 10_000
	// settingsQueue takes the place of a task for the jobs that set providers. No task has this name.
	settingsQueue = ""
	// jobTimeout bounds one job of the backlog.
	jobTimeout = 30 * time.Second
	// firstVersion is that of a task's first settings.
	firstVersion = 1
)

// The ledger names the other verdicts.
const (
	verdictGranted    = "granted"
	verdictTaskClosed = "task_closed"
	verdictUnjudged   = "unjudged"
)

var errBacklogFull = errors.New("too many calls are waiting to be recorded")

// Observed counts the calls of a client that is in observe-only mode, by what protection would have done:
// "granted", "repeat", a refusal such as "differs" or "over_budget", or "unjudged" if the ledger could not tell.
// A call is counted a moment after it has ended.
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

	mu      sync.Mutex
	last    map[string]chan struct{} // By task. Each is closed when the task's latest job has ended.
	backlog int
	counts  map[string]int
	refused map[string]error // By task: why its first settings were not taken, until a caller has been told.
}

func newObserver(ledger *Client) *observer {
	ledger.log.Warn(observeOnlyWarning)
	return &observer{
		ledger: ledger, complain: rate.Sometimes{Interval: time.Second},
		last: map[string]chan struct{}{}, counts: map[string]int{}, refused: map[string]error{},
	}
}

// later runs a job in the background, after the task's earlier ones. It reports whether there was room.
func (o *observer) later(task string, job func(context.Context) error) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.backlog >= maxBacklog {
		o.warn(errBacklogFull)
		return false
	}
	before, done := o.last[task], make(chan struct{})
	o.last[task] = done
	o.backlog++
	go func() {
		defer o.ended(task, done)
		_ = waitFor(o.ledger.open, before) // If the client has closed, the job fails at once.
		ctx, cancel := context.WithTimeout(o.ledger.open, jobTimeout)
		defer cancel()
		if err := job(ctx); err != nil {
			o.warn(err)
		}
	}()
	return true
}

func (o *observer) ended(task string, done chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.backlog--
	close(done)
	if o.last[task] == done {
		delete(o.last, task)
	}
}

// caughtUp waits for the jobs that a task has now.
func (o *observer) caughtUp(ctx context.Context, task string) error {
	o.mu.Lock()
	last := o.last[task]
	o.mu.Unlock()
	return waitFor(ctx, last)
}

// drain gives the backlog a moment, so that a short program's calls are recorded too.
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

func (o *observer) count(verdict string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.counts[verdict]++
}

// sentNoToken is for a call that no check could find under protection.
func (o *observer) sentNoToken(task, provider string) {
	o.ledger.log.Warn("intentledger: no_token: a call never read its token, so no check could find it", "task", task, "provider", provider)
}

func (o *observer) warn(err error) {
	o.complain.Do(func() { o.ledger.log.Warn("intentledger: observe-only mode could not use the ledger", "error", err) })
}

// preview returns what a grant would tell a call, once this client's calls are on record. It waits only briefly.
func (o *observer) preview(ctx context.Context, call *v1.ClaimRequest) (*v1.ClaimResponse, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, grace, ErrUnavailable)
	defer cancel()
	if err := o.caughtUp(ctx, call.Attempt.Task); err != nil {
		return nil, err
	}
	res, err := o.ledger.Do(ctx, &v1.Op{Request: &v1.Op_GetStanding{GetStanding: &v1.GetStandingRequest{Task: call.Attempt.Task, Preview: call}}})
	return res.GetGetStanding().GetPreview(), err
}

// setTask sends a task's first settings in the background.
func (o *observer) setTask(task string, op *v1.Op) {
	o.later(task, func(ctx context.Context) error {
		_, err := o.ledger.Do(ctx, op)
		o.mu.Lock()
		defer o.mu.Unlock()
		if errors.Is(err, ErrConflict) && len(o.refused) < maxBacklog {
			o.refused[task] = err
		}
		return err
	})
}

// awaitSettings comes before a read or a change of a task's settings, and waits for those that are on their way.
// If they were refused, the version that their caller holds is that of someone else's settings.
func (o *observer) awaitSettings(ctx context.Context, task string) (refusal, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, jobTimeout, ErrUnavailable)
	defer cancel()
	if err := o.caughtUp(ctx, task); err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	defer delete(o.refused, task)
	return o.refused[task], nil
}

// record imports a call into its task, where a protected worker will find it, and counts the verdict.
func (o *observer) record(call *v1.ImportRequest) {
	queued := o.later(call.Task, func(ctx context.Context) error {
		verdict, err := o.importCall(ctx, call)
		if err != nil {
			verdict = verdictUnjudged
		} else if verdict != verdictGranted {
			o.ledger.log.Warn("intentledger: a call went out UNPROTECTED, and protection would have stepped in",
				"verdict", verdict, "task", call.Task, "step", call.Step, "kind", call.Intent.GetKind(), "provider", call.Provider)
		}
		o.count(verdict)
		return err
	})
	if !queued {
		o.count(verdictUnjudged)
	}
}

func (o *observer) importCall(ctx context.Context, call *v1.ImportRequest) (verdict string, err error) {
	_ = o.caughtUp(ctx, settingsQueue) // Its provider must have been set. If ctx has ended, the import fails.
	err = o.ledger.review(ctx, call.Task, func(ctx context.Context, review ledgerv1connect.ReviewClient) error {
		answer, err := review.Import(ctx, call)
		verdict = answer.GetVerdict()
		return err
	})
	if errors.Is(err, ErrTaskClosed) {
		return verdictTaskClosed, nil
	}
	return verdict, err
}
