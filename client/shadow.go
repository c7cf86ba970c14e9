package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A shadow replays an observed attempt as a protected one, in a task of its own and with calls that do
// nothing, to learn the ledger's verdicts. No protected worker looks in that task. Its methods return at once.
type shadow struct {
	observer *observer
	step     Step // The application's.
	dropped  bool // The backlog was full when it began.
	ctx      context.Context
	giveUp   context.CancelFunc

	// Only the task's jobs use these.
	attempt    *Attempt
	beginErr   error
	hasBudgets bool
}

func newShadow(o *observer, step Step) *shadow {
	s := &shadow{observer: o, step: step, dropped: o.full()}
	if !s.dropped {
		s.ctx, s.giveUp = context.WithCancel(o.ledger.open)
		s.later(s.begin)
	}
	return s
}

func (s *shadow) task() string { return shadowProvider + "/" + s.step.Task }

func (s *shadow) later(job func()) {
	s.observer.later(s.step.Task, func() {
		defer time.AfterFunc(replayTimeout, s.giveUp).Stop()
		job()
	})
}

// begin takes the step over, since the application's attempt is not waiting for a dead one's lease.
func (s *shadow) begin() {
	s.beginErr = s.observer.prepare(s.ctx)
	if s.beginErr == nil {
		s.attempt, s.beginErr = s.observer.ledger.Begin(s.ctx, Step{Task: s.task(), Name: s.step.Name, Rank: s.step.Rank, Takeover: true})
	}
}

// called records a call as made as soon as it starts, so that a worker which dies in it leaves a trace.
func (s *shadow) called(e *Effect, token string) {
	if s.dropped || s.observer.full() {
		s.observer.unjudged(errBacklogFull)
		return
	}
	digest := sha256.Sum256(append([]byte(e.Provider+"\x00"), e.Request...))
	asked := *e // The caller may reuse its own.
	asked.Intent, asked.Request = e.Intent.CloneVT(), []byte(strconv.Quote(hex.EncodeToString(digest[:])))
	s.later(func() {
		verdict, err := s.judge(&asked, token)
		if verdict == "" {
			s.observer.unjudged(err)
			return
		}
		s.observer.judged(s.ctx, &s.step, &asked, verdict)
	})
}

// judge returns a verdict, or else why there is none.
func (s *shadow) judge(e *Effect, token string) (string, error) {
	done, err := s.perform(e, token)
	_, finished := errors.AsType[*Finished](err)
	refusal, _ := errors.AsType[*Error](err)
	switch {
	case finished:
		return verdictFinished, nil
	case refusal != nil && (refusal.Reason != v1.Reason_REASON_UNSPECIFIED || errors.Is(err, ErrDiffers)):
		return errorName(err), nil
	case err != nil:
		return "", err
	case done.Existed:
		return verdictRepeat, nil
	case done.Follows != nil && done.Follows.How != amending:
		return verdictReplaced, nil
	}
	return verdictGranted, nil
}

func (s *shadow) perform(e *Effect, token string) (done Performed, err error) {
	if s.beginErr != nil {
		return done, s.beginErr
	}
	// It has no needs: once unfounded, it would be listed for a person.
	replay := Effect{
		Intent: e.Intent, Provider: shadowProvider, Request: e.Request, Budget: e.Budget, Amount: e.Amount, IfDiffers: e.IfDiffers,
		Call: func(context.Context, *Grant) ([]byte, error) { return receiptFor(token), nil },
	}
	if replay.Replaces, err = s.counterpart(e.Replaces); err != nil {
		return done, err
	}
	if replay.Amends, err = s.counterpart(e.Amends); err != nil {
		return done, err
	}
	if e.Budget != "" {
		if err := s.copyBudgets(); err != nil {
			return done, err
		}
	}
	return s.attempt.Perform(s.ctx, replay)
}

// receiptFor is the receipt in the shadow task of the call that carried a token.
func receiptFor(token string) []byte { return []byte(strconv.Quote(token)) }

// counterpart returns the token in the shadow task of the call that carried the given one, if any is given.
func (s *shadow) counterpart(token string) (string, error) {
	if token == "" {
		return "", nil
	}
	all, _, err := s.observer.ledger.readStanding(s.ctx, s.task())
	if err != nil {
		return "", err
	}
	i := slices.IndexFunc(all.Effects, func(e *v1.StandingEffect) bool { return bytes.Equal(e.Claim.Receipt, receiptFor(token)) })
	if i < 0 {
		return "", fmt.Errorf("no call under the token %s is on record", token)
	}
	return all.Effects[i].Claim.Token, nil
}

// copyBudgets gives the shadow task the limits of the real one, whoever has set those.
func (s *shadow) copyBudgets() error {
	if s.hasBudgets {
		return nil
	}
	ledger := s.observer.ledger
	source, err := ledger.GetTask(s.ctx, s.step.Task)
	if err != nil {
		return err
	}
	target, err := ledger.GetTask(s.ctx, s.task())
	if err != nil {
		return err
	}
	limits := map[string]int64{}
	for _, budget := range slices.Concat(target.Budgets, source.Budgets) {
		limits[budget.Name] = budget.Limit
	}
	_, err = ledger.SetTask(s.ctx, s.task(), TaskSettings{Budgets: limits, Version: target.SettingsVersion})
	if errors.Is(err, ErrConflict) { // Another worker has just copied them.
		err = nil
	}
	s.hasBudgets = err == nil
	return err
}

// declined frees the slot of a call that is known to have had no effect.
func (s *shadow) declined(token string) {
	if s.dropped || s.observer.full() {
		return
	}
	s.later(func() {
		if theirs, err := s.counterpart(token); err == nil { // Otherwise it was never granted.
			_, _ = s.observer.ledger.Report(s.ctx, Report{Token: theirs, Outcome: ReportEnded})
		}
	})
}

// ended is queued however full the backlog is, or the replay's lease would be renewed for ever.
func (s *shadow) ended(finished bool) {
	if s.dropped {
		return
	}
	s.later(func() {
		defer s.giveUp()
		if s.attempt == nil {
			return
		}
		if finished {
			_ = s.attempt.Finish(s.ctx, nil) // After a refusal the step stays open, as it would under protection.
		}
		_ = s.attempt.Release(s.ctx)
	})
}
