package client

import (
	"context"
	"math"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const (
	maxDuration = math.MaxUint32 * time.Millisecond
	// maxSlice bounds one request's wait_ms.
	maxSlice = 30 * time.Second
	// minRound keeps a refusal that the ledger does not park from being repeated in a tight loop.
	minRound = 50 * time.Millisecond
	// A caller that has been told of a parked claim more often than this asks in a loop, so its further looks last a whole slice.
	// In a provider's outage, thousands of attempts come to that point within seconds.
	quickLooks = 4
	// answerTime is kept back from a context's deadline, so that the caller gets the
	// refusal, with its claims, rather than a timeout.
	answerTime = 250 * time.Millisecond
)

// millis rounds up, so that no bound or lease becomes shorter than stated.
func millis(d time.Duration) uint32 {
	return uint32((min(max(d, 0), maxDuration) + time.Millisecond - 1) / time.Millisecond)
}

// wait spends a step's Patience on one refusal. The waiting itself is done by the ledger,
// in slices; between two of them the SDK can clear what is in the way.
type wait struct {
	start   time.Time
	limit   time.Duration
	slice   time.Duration // Also how long counts as having waited long.
	patient bool          // limit is the whole Patience, not what the context leaves.
	round   time.Duration // When the last slice began.

	lookFirst bool // The next request is not to wait.
}

func newWait(ctx context.Context, s *Step) wait {
	w := wait{start: time.Now(), limit: max(s.Patience, 0), patient: s.Patience > 0}
	if deadline, ok := ctx.Deadline(); ok {
		left := deadline.Sub(w.start)
		if left -= min(left/5, answerTime); left < w.limit {
			w.limit, w.patient = max(left, 0), false
		}
	}
	// A step that will be retried has usually been within two leases. Half the limit
	// makes sure that even a hurried caller gets to adopt what one that won't has left.
	w.slice = min(2*s.Lease, w.limit/2, maxSlice)
	return w
}

// next returns the wait_ms of the next request.
func (w *wait) next() uint32 {
	w.round = time.Since(w.start)
	if w.lookFirst {
		w.lookFirst = false
		return 0
	}
	return millis(min(w.slice, w.limit-w.round))
}

func (w *wait) long() bool { return time.Since(w.start) >= w.slice }

// again reports, after a refusal, whether there is patience left for another request.
func (w *wait) again(ctx context.Context, c *core) bool {
	now := time.Since(w.start)
	if now >= w.limit {
		return false
	}
	if pause := min(w.round+minRound, w.limit) - now; pause > 0 {
		_ = c.sleep(ctx, pause) // The next request reports the cause.
	}
	w.round = time.Since(w.start)
	return true
}

// newWait starts a wait of the attempt's. If a claim has used the patience up before, the first
// request only looks, since the same claim may be in the way again.
func (a *Attempt) newWait(ctx context.Context) wait {
	w := newWait(ctx, &a.step)
	a.mu.Lock()
	defer a.mu.Unlock()
	w.lookFirst = len(a.tokens.parked) > 0 && a.tokens.timesParked <= quickLooks
	return w
}

// outlasts is again, but has no patience left for a claim that has already parked the attempt.
func (w *wait) outlasts(ctx context.Context, a *Attempt, refusal *Error) bool {
	a.mu.Lock()
	parked := slices.ContainsFunc(inDoubtOf(refusal), func(token string) bool { return a.tokens.parked[token] })
	a.mu.Unlock()
	parked = parked || w.limit > 0 && slices.ContainsFunc(refusal.Claims, (*Claim).GetNoCheck)
	again := w.again(ctx, a.client.core) // It also slows a caller that asks in a loop.
	w.patient = w.patient || parked
	return again && !parked
}

// verdict returns the refusal that ended the wait.
func (w *wait) verdict(a *Attempt, refusal *Error) error {
	tokens := inDoubtOf(refusal)
	if !w.patient || len(tokens) == 0 {
		return refusal
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tokens.parked == nil {
		a.tokens.parked = map[string]bool{}
	}
	for _, token := range tokens {
		a.tokens.parked[token] = true
	}
	a.tokens.timesParked++
	parked := *refusal
	parked.parked = true
	return &parked
}

// inDoubtOf returns the tokens of the claims in doubt that make a request UNRESOLVED.
func inDoubtOf(refusal *Error) (tokens []string) {
	for _, c := range refusal.Claims {
		if c.State == inDoubt && refusal.Reason == v1.Reason_REASON_UNRESOLVED {
			tokens = append(tokens, c.Token)
		}
	}
	return tokens
}
