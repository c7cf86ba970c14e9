package rules

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// Slack lets the ledger's own refusal, which says more, come before a gateway or a proxy gives up.
const Slack = 2 * time.Second

// ErrNoAnswer ends a call's wait for the ledger.
var ErrNoAnswer = errors.New("the ledger gave no answer in time")

// A Sending makes an agent's protected call, and says how it ended. REST and MCP differ only in
// how the request travels, and in the words for each Outcome.
type Sending[A interface {
	comparable
	Answer
}] struct {
	Granted bool   // The ledger has let the call go.
	Token   string // Set once the call has one.
	Answer  A      // Set once the call has been sent, or is known not to have been.

	ctx      context.Context
	place    place
	rule     *Rule
	log      *slog.Logger
	patience time.Duration
	deadline *time.Timer
	detach   func() bool
}

// Start returns the context for the call's dealings with the ledger. It ends after wait, before the send and again after it.
// That the agent has gone counts only before the send. After that, giving up would turn an answer that is on its way into a doubt.
func (s *Sending[A]) Start(agent context.Context, rule *Rule, wait time.Duration, log *slog.Logger) (_ context.Context, end func()) {
	ctx, stop := context.WithCancelCause(context.WithoutCancel(agent))
	s.ctx, s.rule, s.log, s.patience = ctx, rule, log, wait+Slack
	s.detach = context.AfterFunc(agent, func() { stop(context.Cause(agent)) })
	s.deadline = time.AfterFunc(s.patience, func() { stop(ErrNoAnswer) })
	return ctx, func() {
		s.place.leave()
		s.deadline.Stop()
		s.detach()
		stop(nil)
	}
}

// AwaitPlace comes before the call's Begin.
func (s *Sending[A]) AwaitPlace(line *Line) error { return s.place.await(s.ctx, line) }

// Send is the body of the effect's Call. It runs send at most once.
func (s *Sending[A]) Send(g *client.Grant, send func(token string) A) (receipt []byte, err error) {
	s.Granted = true
	defer s.place.leave()
	if err := s.place.keep(s.ctx); err != nil {
		return nil, client.Declined(err)
	}
	if s.Token, err = g.ReadToken(); err != nil {
		return nil, err
	}
	if !s.detach() || !s.deadline.Stop() {
		return nil, client.Declined(ErrNoAnswer)
	}
	defer s.deadline.Reset(s.patience)
	s.Answer = send(s.Token)
	return s.rule.Conclude(s.Answer, g, s.log)
}

// An Outcome is what an agent is told of its call.
type Outcome int

const (
	// Made is a call whose own answer was a success.
	Made Outcome = iota
	// Found is one whose answer was unclear, and whose effect a check or a person has found.
	Found
	// MadeBefore is one that was not sent, since an earlier call's effect stands.
	MadeBefore
	// Assumed is one that counts as made by its provider's standing order, or that repeats such a call.
	Assumed
	// Gone is one whose effect was made, and has failed or been cancelled since.
	Gone

	// Unsent is one that the ledger did not let go. The error says why.
	Unsent
	// UnsentUnheard is one that was not sent, though the ledger may think so. It may yet be assumed, or made by a check.
	UnsentUnheard
	// Unknown is one that was sent, and has no outcome on record.
	Unknown
	// NeverRan is one that was turned away before it could act. Its answer says why.
	NeverRan
	// Declined is one to which the provider said no.
	Declined
	// NoEffect is one whose answer was unclear, and that is known by now to have done nothing.
	NoEffect
)

// Outcome takes the effect as it is now, or else why there is none. Not even a clear answer is final unless the ledger has
// recorded it: a late success may be cancelled as a stray, and a check may repeat a call that was declined.
func (s *Sending[A]) Outcome(effect *client.Claim, err error) Outcome {
	var none A
	a, hasAnswer := s.Answer, s.Answer != none
	switch {
	case err == nil && !Stands(effect):
		return Gone
	case err == nil && effect.Assumed:
		return Assumed
	case err == nil && !hasAnswer:
		return MadeBefore
	case err == nil && s.rule.Succeeded(a):
		return Made
	case err == nil:
		return Found
	case !hasAnswer && errors.Is(err, client.ErrUnheard):
		return UnsentUnheard
	case !hasAnswer && s.Granted && !errors.Is(err, client.ErrSealed) && !errors.Is(err, client.ErrNotPerformed):
		return UnsentUnheard
	case !hasAnswer:
		return Unsent
	case !errors.Is(err, client.ErrNotPerformed):
		return Unknown
	case a.NeverRan() != nil:
		return NeverRan
	case s.rule.WasDeclined(a):
		return Declined
	case s.rule.Succeeded(a):
		return Gone
	}
	return NoEffect
}

// Stands reports whether the ledger has a call's effect as in force. A call that others have followed up still is, and so is a
// release that has freed its slot. Whether such a call has gone with its sale, only its step's Begin says.
func Stands(effect *client.Claim) bool {
	isKept := effect.State == v1.ClaimState_CLAIM_STATE_COMMITTED || effect.State == v1.ClaimState_CLAIM_STATE_AMENDED
	return (isKept || effect.Part.GetPurpose() == client.Release) && !HasFailed(effect)
}

// HasFailed reports an effect that its provider took, and has since said to have failed.
func HasFailed(effect *client.Claim) bool { return effect.Ended || effect.Part.GetFailed() }

// Keep accounts for effects that an attempt has inherited, or that were imported.
func Keep(ctx context.Context, a *client.Attempt, effects []*client.Claim) error {
	var keeps errgroup.Group
	keeps.SetLimit(64)
	for _, effect := range effects {
		keeps.Go(func() error {
			if _, err := a.Keep(ctx, effect.Token); !errors.Is(err, client.ErrNotPerformed) {
				return err
			}
			return nil // It was cancelled meanwhile.
		})
	}
	return keeps.Wait()
}
