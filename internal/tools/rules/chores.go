package rules

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"intentledger/client"
	"intentledger/client/checks"
)

// A Sender makes the requests of a provider's checks, in one protocol.
type Sender interface {
	// SearchFor returns what a search for the claim would send. Equal texts are equal searches.
	SearchFor(*client.Claim) (string, error)
	Search(context.Context, *client.Claim) (Answer, error)
	Asked(*client.Claim) Asked
	// Repeat sends the claim's own call again, with its token.
	Repeat(context.Context, *client.Claim) (Answer, error)
	// RuleOf is nil unless one of the file's rules made the claim.
	RuleOf(*client.Claim) *Rule
	// Stored is the inverse of Answer.Receipt. It also reads a receipt from a person or an SDK.
	Stored(receipt []byte) Answer
}

// Checker finds out what became of a call.
type Checker struct {
	*Check
	Sender
	Searches  bool
	Throttled Matchers
	Ledger    *client.Client
	Log       *slog.Logger
}

// Find is a client.Provider's Check.
func (c Checker) Find(ctx context.Context, claim *client.Claim) (client.Finding, error) {
	finding, err := c.ofKind()(ctx, claim)
	if r := c.RuleOf(claim); r != nil && finding.Receipt != nil {
		finding.Amount = r.chargedOrNil(c.Stored(finding.Receipt), c.Log)
	}
	return finding, err
}

func (c Checker) ofKind() checks.Func {
	switch {
	case c.Repeats():
		keyed := checks.Idempotent{KeyLifetime: c.KeyLifetime.Duration, Repeat: c.repeat}
		if c.Searches {
			keyed.Search = c.search(c.Absent)
		}
		return keyed.Check
	case c.Barred != nil:
		return checks.Fencing(c.search(c.Barred))
	default:
		return checks.Lookup(c.search(c.Absent))
	}
}

func (c Checker) search(miss Matchers) checks.Search {
	return func(ctx context.Context, claim *client.Claim) ([]byte, bool, error) {
		a, err := c.Search(ctx, claim)
		if err != nil {
			return nil, false, err
		}
		found, err := yesOrNo(a, slices.Concat(c.Exists, c.Pending, c.Confirmed, c.Ended), miss, c.Throttled)
		if found && c.Unique {
			found, err = c.isItsOwn(ctx, claim, a)
		}
		if !found {
			return nil, false, err
		}
		return c.readRecord(claim, a)
	}
}

// readRecord takes an answer that has found the effect.
func (c Checker) readRecord(claim *client.Claim, a Answer) ([]byte, bool, error) {
	// Either says more than exists, which may match the same record.
	pending, ended := c.Pending.Match(a), c.Ended.Match(a)
	switch {
	case ended && (pending || !c.Ended.MatchNegative(a)):
		return nil, false, a.Unread()
	case ended:
		return nil, false, checks.ErrEnded
	}
	receipt, err := a.Record(c.Result)
	if err != nil {
		return nil, false, err
	}
	// The record stands in for the call's result, so what the rule's own matchers say of it counts too.
	r, record := c.RuleOf(claim), c.Stored(receipt)
	switch {
	case r != nil && (r.WasDeclined(record) || r.showsDecline(record)):
		return nil, false, a.Unread()
	case pending, r != nil && r.Pending.Match(record):
		return receipt, true, checks.ErrPending
	case c.Confirmed.Match(a):
		return receipt, true, checks.ErrConfirmed
	case c.Confirmed != nil: // A status that the file does not know.
		return receipt, true, checks.ErrPending
	case r != nil && r.rulesOut(record) && !c.Exists.readAFieldOf(r.Done, a):
		return nil, false, errNotDone
	}
	return receipt, true, nil
}

var errNotDone = errors.New("the call's record does not show what done asks for; if it is a success all the same, give the check a confirmed, and if it is a failure, an ended")

func (c Checker) repeat(ctx context.Context, claim *client.Claim) ([]byte, error) {
	r := c.RuleOf(claim)
	if r == nil {
		return nil, errors.New("the claim is not for one of this provider's configured calls")
	}
	a, err := c.Repeat(ctx, claim)
	if err != nil {
		return nil, err
	}
	// A decline alone is not enough: unless it is stored, the first call could still succeed.
	switch barred := c.Barred.MatchNegative(a); {
	case isThrottled(a, c.Throttled):
		return nil, checks.ErrThrottled
	case barred && !r.accepted(a):
		return nil, checks.ErrBarred
	case !barred && r.Succeeded(a) && r.Pending.Match(a):
		return a.Receipt(), checks.ErrPending
	case !barred && r.Succeeded(a):
		return a.Receipt(), checks.ErrConfirmed
	}
	return nil, a.Unread()
}

// Read returns what checks.Cancel wants to hear of a cancellation's answer.
func (u *Cancel) Read(a Answer, throttled Matchers) error {
	cancelled, err := yesOrNo(a, u.Cancelled, u.Kept, throttled)
	if err == nil && !cancelled {
		return checks.ErrKept
	}
	return err
}

// CouldBeReplayed reports whether a cancellation with these placeholders must not be sent. Without {cancel_key}, the
// token may be its idempotency key. A second try would then be given the answer of the one that failed.
func CouldBeReplayed(refs Template, claim *client.Claim) bool {
	return refs.Uses(FromToken) && !refs.Uses(FromCancelKey) && claim.Part.GetFailedCancels() > 0
}

func isThrottled(a Answer, throttled Matchers) bool {
	return errors.Is(a.NeverRan(), ErrTooManyRequests) || throttled.Match(a)
}

// yesOrNo reads the answer of a chore. One that is both, or neither, is an error.
func yesOrNo(a Answer, yes, no, throttled Matchers) (bool, error) {
	switch {
	case isThrottled(a, throttled):
		return false, checks.ErrThrottled
	case yes.Match(a) == no.MatchNegative(a):
		return false, a.Unread()
	}
	return yes.Match(a), nil
}
