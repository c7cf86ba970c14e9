// Package checks builds a provider's Check and Cancel functions from plain calls to its
// API, and gives each kind of provider only the answers that it can stand behind:
//
//	hotels := client.Provider{
//		Name:          "hotels",
//		LateCallBound: 30 * time.Minute,
//		Check:         checks.Lookup(findByReference),
//	}
//
// In every function here, an error that wraps [ErrThrottled] slows the chores down, and any
// error without a stated meaning has the chore come again. docs/providers.md says what each
// kind of provider guarantees.
package checks

import (
	"context"
	"errors"

	"intentledger/client"
	"intentledger/client/internal/ready"
)

var (
	// ErrThrottled says that the provider asked for fewer requests.
	ErrThrottled = errors.New("the provider is throttling")
	// ErrBarred, from [Idempotent.Repeat], says that the provider has stored a refusal under
	// the key, and will answer every other send with it.
	ErrBarred = errors.New("the provider has stored a refusal")
	// ErrPending, from a [Search] or [Idempotent.Repeat] and along with the receipt, says that the
	// provider has accepted the call, and its result is still to come.
	ErrPending = errors.New("the effect is pending")
	// ErrConfirmed, from the same and along with the receipt, says that the effect is final. A pending
	// effect stays pending until then, whatever its receipt.
	ErrConfirmed = errors.New("the effect is final")
	// ErrEnded, from the same, says that the provider took the call, and the effect has since failed,
	// lapsed or been cancelled, for good.
	ErrEnded = errors.New("the effect has ended")
	// ErrKept, from the function given to [Cancel], says that the provider will never undo
	// the effect.
	ErrKept = errors.New("the provider will not undo the effect")
)

// Func is a client.Provider's Check or Cancel.
type Func = func(context.Context, *client.Claim) (client.Finding, error)

// Search asks a provider for the effect made under the claim's token. An effect that is
// pending is ErrPending, and a search that failed is an error. Neither is a miss.
type Search func(context.Context, *client.Claim) (receipt []byte, found bool, err error)

// Fencing checks a provider that, in one transaction, finds the token's effect or else
// refuses the token for good. A miss frees the slot at once.
func Fencing(findOrBar Search) Func { return findOrBar.checkFencing }

func (s Search) checkFencing(ctx context.Context, c *client.Claim) (client.Finding, error) {
	return s.check(client.Finding{Outcome: client.Barred})(ctx, c)
}

func init() {
	ready.Register(Fencing(nil), ready.Fencing)
	ready.Register(Idempotent{}.Check, ready.Repeating)
	ready.Register(Lookup(nil), ready.Other)
	ready.Opaque = Opaque
}

// Lookup checks a provider that can only be searched. A miss frees the slot once the
// provider's LateCallBound has passed, and never if it has none.
func Lookup(search Search) Func { return search.checkLookup }

func (s Search) checkLookup(ctx context.Context, c *client.Claim) (client.Finding, error) {
	return s.check(client.Finding{Outcome: client.Absent})(ctx, c)
}

// Opaque checks a provider that cannot be asked: the claim waits for Client.Settle.
func Opaque(context.Context, *client.Claim) (client.Finding, error) {
	return client.Finding{Outcome: client.Unknown}, nil
}

// Cancel wraps a function that undoes a claim's effect, and returns the fee that the
// provider retains. It must be safe to repeat, as it is under client.CancelKey, and succeed if the effect is undone already.
// If it has only voided a pending charge, it returns [ErrEnded].
func Cancel(undo func(context.Context, *client.Claim) (fee int64, err error)) Func {
	return func(ctx context.Context, c *client.Claim) (client.Finding, error) {
		switch fee, err := undo(ctx, c); {
		case errors.Is(err, ErrKept):
			return client.Finding{Outcome: client.Kept}, nil
		case errors.Is(err, ErrEnded):
			return client.Finding{Outcome: client.Ended}, nil
		case err != nil:
			return failed(err)
		default:
			return client.Finding{Outcome: client.Cancelled, Amount: &fee}, nil
		}
	}
}

func (s Search) check(miss client.Finding) Func {
	return func(ctx context.Context, c *client.Claim) (client.Finding, error) {
		switch receipt, found, err := s(ctx, c); {
		case tookCall(err), err == nil && found:
			return taken(receipt, err), nil
		case err != nil:
			return failed(err)
		default:
			return miss, nil
		}
	}
}

func tookCall(err error) bool {
	return errors.Is(err, ErrPending) || errors.Is(err, ErrConfirmed) || errors.Is(err, ErrEnded)
}

// taken is the finding for a call that reached its provider. err is nil, or one that tookCall knows.
func taken(receipt []byte, err error) client.Finding {
	if errors.Is(err, ErrEnded) {
		return client.Finding{Outcome: client.Ended}
	}
	return client.Finding{Outcome: client.Exists, Receipt: receipt, Pending: errors.Is(err, ErrPending), Confirmed: errors.Is(err, ErrConfirmed)}
}

func failed(err error) (client.Finding, error) {
	if errors.Is(err, ErrThrottled) {
		return client.Finding{Outcome: client.Throttled}, nil
	}
	return client.Finding{Outcome: client.Unknown}, err
}
