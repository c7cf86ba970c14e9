package mcpproxy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// A model may ask for a booking and its payment at once. The proxy cannot see which calls belong to
// one turn, so a task's calls go in the order of their arrival. When one fails, those that are
// waiting behind it are withheld: the model asked for them without knowing of the failure. One that comes
// later is stopped by the session's record of failures.

var (
	errWithheld = errors.New("an earlier call did not succeed")
	errNoTurn   = errors.New("an earlier call is still in progress")
)

// line holds the protected calls that have arrived and have not been answered.
type line struct {
	mu     sync.Mutex
	places []*place // In the order of arrival.
}

// place is one call's place in the line.
type place struct {
	task string // Empty if the call's arguments name none. It then counts as every task's.
	kind string // Empty unless the call makes a new effect. Those of one kind go together.

	onWithheld func() // Called in the order of arrival, before the call learns that it is withheld.

	ahead   int           // The calls that it is waiting for.
	decided chan struct{} // Closed once it may go, or is withheld.
	refusal error         // Set before decided is closed.
}

func (p *place) waitsFor(earlier *place) bool {
	sameTask := p.task == earlier.task || p.task == "" || earlier.task == ""
	together := p.kind != "" && p.kind == earlier.kind
	return sameTask && !together
}

// join returns nil if the line is full.
func (l *line) join(task, kind string, onWithheld func()) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.places) >= maxCalls {
		return nil
	}
	p := &place{task: task, kind: kind, onWithheld: onWithheld, decided: make(chan struct{})}
	for _, earlier := range l.places {
		if p.waitsFor(earlier) {
			p.ahead++
		}
	}
	if p.ahead == 0 {
		close(p.decided)
	}
	l.places = append(l.places, p)
	return p
}

// await returns nil once the call may go.
func (p *place) await(ctx context.Context, limit time.Duration) error {
	select {
	case <-p.decided:
		return p.refusal
	case <-time.After(limit):
		return errNoTurn
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// leave lets the calls behind p go on, or withholds them. Only the first call for a place counts.
func (l *line) leave(p *place, succeeded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.places, p)
	if i < 0 {
		return
	}
	l.places = slices.Delete(l.places, i, i+1)
	for _, later := range l.places[i:] {
		if later.ahead == 0 || !later.waitsFor(p) {
			continue
		}
		later.ahead--
		if !succeeded {
			later.ahead, later.refusal = 0, errWithheld
			later.onWithheld()
		}
		if later.ahead == 0 {
			close(later.decided)
		}
	}
}
