package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	v1 "intentledger/api/intentledger/v1"
)

// With Step.Pipelined, a plain call returns once its Commit is on its way. Nothing builds on that effect before the Commit is
// answered: the attempt makes no provider call, and sends nothing but plain claims. See journal/fewer-waits.md.

// commitsOut are the pipelined Commits that have no answer yet.
type commitsOut struct {
	mu     sync.Mutex
	byTask map[string][]*commitOut
}

type commitOut struct {
	attempt  *Attempt
	answered chan struct{}
}

func (c *commitsOut) add(a *Attempt) (remove func()) {
	task, out := a.step.Task, &commitOut{a, make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byTask == nil {
		c.byTask = map[string][]*commitOut{}
	}
	c.byTask[task] = append(c.byTask[task], out)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		close(out.answered)
		if c.byTask[task] = slices.DeleteFunc(c.byTask[task], func(other *commitOut) bool { return other == out }); len(c.byTask[task]) == 0 {
			delete(c.byTask, task)
		}
	}
}

// await waits for those of a task that are out now: one attempt's, or with nil, all.
func (c *commitsOut) await(ctx context.Context, task string, a *Attempt) error {
	c.mu.Lock()
	all := slices.DeleteFunc(slices.Clone(c.byTask[task]), func(out *commitOut) bool { return a != nil && out.attempt != a })
	c.mu.Unlock()
	for _, out := range all {
		if err := waitFor(ctx, out.answered); err != nil {
			return &interrupted{causes: []error{err}}
		}
	}
	return nil
}

// pipelines reports whether the attempt may return before a Commit is answered. A retry is answered from its step's
// book of calls, and a step that stands alone has no Finish to report a failure.
func (a *Attempt) pipelines() bool {
	return a.step.Pipelined && a.Epoch() == 1 && !a.step.StandsAlone && a.standIn == nil && a.client.hooks.Reached == nil
}

// isPlain reports whether a call that has returned needs nothing more than a Commit, which only a fence or a late word could refuse.
func (s *sending) isPlain(e *Effect, granted *Claim) bool {
	g := s.grant
	return s.callErr == nil && len(s.receipt) <= maxPayload && g.state.Load() == tokenRead && !g.pending && g.charged.Load() == nil &&
		e.Finish == nil && e.turn == nil && len(e.Needs) == 0 && granted.Follows == nil
}

// commitLater sends a call's Commit in a flight of its own, which Finish and Release wait for. It returns the claim as it
// was granted, with its receipt, or nil if the attempt admits no more flights.
func (a *Attempt) commitLater(s *sending, granted *Claim) *Claim {
	f, err := a.enter(context.WithoutCancel(s.grant.ctx))
	if err != nil {
		return nil
	}
	a.mu.Lock()
	f.calling = true
	a.mu.Unlock()
	s.recorded = true
	claim := granted.CloneVT()
	claim.Receipt = s.receipt
	req := &v1.CommitRequest{Attempt: a.ref, Token: claim.Token, Receipt: slices.Clone(s.receipt), Seen: s.grant.seen}
	answered := a.client.commits.add(a)
	go func() {
		defer answered()
		defer a.leave(f)
		res, err := a.report(f.ctx, &v1.Op{Request: &v1.Op_Commit{Commit: req}})
		if now := res.GetCommit().GetClaim(); err == nil && now.State != committed && now.State != amended {
			err = notStanding(now)
		}
		if err != nil { // It is only text, since it must not pass for the refusal of a later call.
			a.uncommitted.CompareAndSwap(nil, new(fmt.Errorf("%w: the call under %s has returned, and its commit has failed: %s", ErrEnded, req.Token, err.Error())))
		}
	}()
	return claim
}

// awaitCommits waits for the attempt's pipelined Commits. If one has failed, the attempt can only be released.
func (a *Attempt) awaitCommits(ctx context.Context) error {
	if !a.step.Pipelined {
		return nil
	}
	if err := a.client.commits.await(ctx, a.step.Task, a); err != nil {
		return err
	}
	if failure := a.uncommitted.Load(); failure != nil {
		return cmp.Or(context.Cause(a.ctx), *failure)
	}
	return nil
}

// passesCommits reports whether an operation may be sent while the attempt's Commits are out. If a claim meets one
// of their claims still open, its refusal is one that may pass, as between parallel calls.
func passesCommits(op *v1.Op) bool {
	return op.GetCommit() != nil || op.GetFail() != nil || op.GetMark() != nil || op.GetRelease() != nil || isPlainClaim(op.GetClaim())
}

// isPlainClaim is false for a claim that builds on an effect, or could begin to cancel one. c may be nil.
func isPlainClaim(c *v1.ClaimRequest) bool {
	return c != nil && c.Dry == nil && c.Turn == nil && c.Follows == nil && len(c.Needs) == 0 && c.IfDiffers != policies[Replace] && !isFollowUp(c.Terms.GetPurpose())
}

func readsTask(op *v1.Op) bool {
	switch op.Request.(type) {
	case *v1.Op_GetTask, *v1.Op_GetStanding, *v1.Op_ListEffects, *v1.Op_ListEntries:
		return true
	}
	return false
}
