package mcpproxy

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// choreWait is how long a question waits for the chores in progress to end. A chore that
// is still running by then may be waiting for the answer.
const choreWait = 2 * time.Second

var (
	errNoCall       = errors.New("the proxy passes on questions only during a tool call of its agent")
	errMayBeChore   = errors.New("the proxy passes on no question that may come from a check or a cancellation")
	errAfterTimeout = errors.New("the proxy passes on no more questions on this connection, since a call that it gave up on could still ask; call again")
	errCallOver     = errors.New("the tool call that asked is over")
)

// openCalls decides whether the agent may answer a question from the upstream. MCP does not say
// which call a question comes from, so it is tied to all that were in progress when it came.
type openCalls struct {
	mu       sync.Mutex
	calls    map[*openCall]struct{}
	stopped  bool
	hasAsked bool
}

// An openCall is a tool call that the upstream is working on.
type openCall struct {
	chore          bool // It is a check or a cancellation, perhaps for another task and another user.
	mustNotAskLate bool // If it is given up on, no more questions pass, since any might be its own.
	deadline       time.Time
	ended          chan struct{}
	answered       bool // Set before ended is closed. If false, the tool may still be running.
}

// add records a call until end is called.
func (o *openCalls) add(c *openCall) (end func(answered bool)) {
	c.ended = make(chan struct{})
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.calls == nil {
		o.calls = map[*openCall]struct{}{}
	}
	o.calls[c] = struct{}{}
	return func(answered bool) {
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.calls, c)
		c.answered = answered
		o.stopped = o.stopped || c.mustNotAskLate && !answered
		close(c.ended)
	}
}

// missesQuestions reports that the upstream asks questions, and that no more of them can pass.
func (o *openCalls) missesQuestions() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stopped && o.hasAsked
}

// ask runs askAgent, and returns nil if its answer may go to the upstream. It may not once the proxy
// has given up on a call that could have asked: that call's slot may be free by then, and a late
// "yes" would book it a second time.
func (o *openCalls) ask(ctx context.Context, askAgent func(context.Context) error) error {
	o.mu.Lock()
	askers := slices.Collect(maps.Keys(o.calls))
	stopped := o.stopped
	o.hasAsked = true
	o.mu.Unlock()
	if stopped {
		return errAfterTimeout
	}
	if err := awaitChores(askers); err != nil {
		return err
	}
	if stillWanted(askers) != nil {
		return errNoCall
	}
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	for _, c := range askers {
		go func() {
			select {
			case <-c.ended:
				if stillWanted(askers) != nil {
					withdraw()
				}
			case <-ctx.Done():
			}
		}()
	}
	err := askAgent(ctx)
	if over := stillWanted(askers); over != nil {
		return over
	}
	return err
}

func awaitChores(calls []*openCall) error {
	limit := time.After(choreWait)
	for _, c := range calls {
		if !c.chore {
			continue
		}
		select {
		case <-c.ended:
		case <-limit:
			return errMayBeChore
		}
	}
	return nil
}

// stillWanted returns nil if one of the calls is waiting, and none has been given up on.
func stillWanted(calls []*openCall) error {
	waiting := false
	for _, c := range calls {
		select {
		case <-c.ended:
			if !c.answered {
				return errCallOver
			}
		default:
			if time.Now().After(c.deadline) { // After a pause of the process, its timer may not have run yet.
				return errCallOver
			}
			waiting = true
		}
	}
	if !waiting {
		return errCallOver
	}
	return nil
}
