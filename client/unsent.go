package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	v1 "intentledger/api/intentledger/v1"
)

// Where no check can tell, the ledger goes by what it was told: a call that has no start on record never left, and one that has may be
// assumed. So a start is recorded before Call runs, and word that the call was made, or was not, is sent until it is heard.

// markStart comes before Call. After an error no call may be made, and the grants have been given back.
func (a *Attempt) markStart(all ...*sending) error {
	if !slices.ContainsFunc(all, func(s *sending) bool { return s.grant.marksStart }) {
		return nil
	}
	ctx, errs := all[0].grant.ctx, make(chan error, len(all))
	inParallel(all, func(s *sending) {
		s.grant.asked.Store(true)
		if _, err := a.do(ctx, &v1.Op{Request: &v1.Op_Mark{Mark: &v1.MarkRequest{Attempt: a.ref, Token: s.grant.token, Read: true}}}); err != nil {
			errs <- err
		}
	})
	var err error
	if len(errs) > 0 {
		err = <-errs
	} else if err = a.checkLease(ctx); err == nil {
		return nil
	}
	inParallel(all, func(s *sending) {
		s.grant.seal()
		s.recorded, s.ledgerErr = true, a.fail(ctx, s.grant.token)
	})
	if slices.ContainsFunc(all, (*sending).mayPassForMade) {
		return fmt.Errorf("%w (%w)", err, ErrUnheard)
	}
	return err
}

// mayPassForMade is for a call that was not made, once its decline has been sent.
func (s *sending) mayPassForMade() bool {
	_, unanswered := errors.AsType[*interrupted](s.ledgerErr)
	// A fenced attempt's decline stops no check that repeats the call.
	return s.grant.asked.Load() && (unanswered || s.ledgerErr != nil && s.grant.needed)
}

// showsNoSend reports whether a Call's error must not be taken for a call that left.
func (s *sending) showsNoSend() bool {
	if _, said := errors.AsType[*neverAssumed](s.callErr); said {
		return true
	}
	if cause := context.Cause(s.grant.ctx); cause != nil && errors.Is(s.callErr, cause) {
		return false // It was cut off.
	}
	_, isOwn := errors.AsType[*Error](s.callErr)
	return isOwn || errors.Is(s.callErr, ErrPaused) || errors.Is(s.callErr, ErrSealed) || errors.Is(s.callErr, errNoOutcome)
}

// unheardReports are the Commits and Fails that their callers have stopped waiting for. There is at most one for each call that was under way when the ledger went.
type unheardReports struct {
	mu     sync.Mutex
	byTask map[string]map[string]chan struct{} // By token. Each is closed once it is answered.
}

// lateWord returns what the ledger must still hear of an unanswered report, or nil. Its caller has been told that the step failed,
// so it does not finish that. The caller may reuse its receipt's memory.
func lateWord(op *v1.Op) (_ *v1.Op, token string) {
	if c := op.GetCommit(); c != nil {
		late := &v1.CommitRequest{Attempt: c.Attempt, Token: c.Token, Receipt: slices.Clone(c.Receipt), Amount: c.Amount, Pending: c.Pending}
		return &v1.Op{Request: &v1.Op_Commit{Commit: late}}, c.Token
	}
	if fail := op.GetFail(); fail.GetDeclined() || fail.GetNeverAssume() {
		return op, fail.Token
	}
	return nil, ""
}

// reportUntilHeard sends a Commit or Fail in the background, for as long as the client is open.
func (c *Client) reportUntilHeard(op *v1.Op, token string) {
	u, task, heard := &c.unheard, op.Task(), make(chan struct{})
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byTask[task][token] != nil {
		return
	}
	if u.byTask[task] == nil {
		u.byTask[task] = map[string]chan struct{}{}
	}
	u.byTask[task][token] = heard
	go func() {
		if event := c.exchange(c.open, op, nil); event.Result == nil {
			c.log.Warn("intentledger: the ledger never heard how a call ended, so it may take that call for made", "task", task, "token", token, "error", event.Err)
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		if delete(u.byTask[task], token); len(u.byTask[task]) == 0 {
			delete(u.byTask, task)
		}
		close(heard)
	}()
}

// await returns once the ledger has heard those of a task. Until then the end of their attempt could have their calls assumed, or left to a person.
func (u *unheardReports) await(ctx context.Context, task string) error {
	u.mu.Lock()
	var waits []chan struct{}
	if reports := u.byTask[task]; reports != nil {
		waits = slices.Collect(maps.Values(reports))
	}
	u.mu.Unlock()
	for _, heard := range waits {
		if err := waitFor(ctx, heard); err != nil {
			return giveUp(ctx, err, ErrUnavailable, false)
		}
	}
	return nil
}

// drain waits briefly for those of all tasks.
func (u *unheardReports) drain() {
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	u.mu.Lock()
	tasks := slices.Collect(maps.Keys(u.byTask))
	u.mu.Unlock()
	for _, task := range tasks {
		_ = u.await(ctx, task)
	}
}
