package checks

import (
	"cmp"
	"context"
	"errors"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

// ErrKeyTooOld is why an [Idempotent] check no longer repeats a call, and has no answer.
var ErrKeyTooOld = errors.New("the provider may have forgotten the key, so the call is not repeated; settle the claim by hand")

var errPendingUnsearched = errors.New("the effect is pending, and a repeat would only say so again; it waits for a search or a report")

var errIncomplete = errors.New("the claim lacks its amount or its request, so the call is not repeated")

var errVoided = errors.New("the claim is void, so the call is not repeated")

// Idempotent describes a provider that replays its answer to a key it has seen. Its Check
// method sends the journaled request again, which makes the effect if the first call never
// arrived. Once the key is forgotten that would make a second one, so the repeats end early.
type Idempotent struct {
	// KeyLifetime is the least time for which the provider remembers a key. With none, no
	// call is repeated.
	KeyLifetime time.Duration
	// Margin is how long before the key's end the repeats stop. It must cover a call's time
	// in transit. Default: a tenth of KeyLifetime, and five minutes at least.
	Margin time.Duration
	// Repeat sends the claim's Request under its Token. Only an error that wraps ErrBarred
	// frees the slot; a stored server error does not. Its context ends where Margin begins.
	Repeat func(context.Context, *client.Claim) (receipt []byte, err error)
	// Search, if set, is asked when a repeat fails unclearly, as with a stored server error, and
	// takes over once repeats have ended. Its miss frees nothing, since a LateCallBound counts from
	// the first call, and a repeat may have been sent long after that.
	Search Search
}

// Check is the provider's client.Provider.Check.
func (p Idempotent) Check(ctx context.Context, c *client.Claim) (client.Finding, error) {
	// No send comes before the grant, so the key is no older than the claim.
	age := client.Age(ctx, c)
	margin := cmp.Or(max(p.Margin, 0), max(p.KeyLifetime/10, 5*time.Minute))
	timeLeft := p.KeyLifetime - margin - max(age, 0)
	// A claim from the future shows that the clocks are too far apart to tell its age.
	ageUnknown := c.SearchOnly || time.Until(time.UnixMilli(c.ClaimedAtMs)) > margin/2
	// A voided claim's slot may have been booked again, so its recheck must not bring the effect about.
	voided := c.State == v1.ClaimState_CLAIM_STATE_VOID
	switch {
	case voided:
		return p.search(ctx, c, errVoided)
	case c.AmountUnknown, c.RequestUnknown:
		return p.search(ctx, c, errIncomplete)
	case c.Pending:
		return p.search(ctx, c, errPendingUnsearched)
	case timeLeft <= 0, ageUnknown:
		return p.search(ctx, c, ErrKeyTooOld)
	}
	repeating, cancel := context.WithTimeout(ctx, timeLeft)
	defer cancel()
	switch receipt, err := p.Repeat(repeating, c); {
	case errors.Is(err, ErrBarred):
		return client.Finding{Outcome: client.Barred}, nil
	case errors.Is(err, ErrThrottled):
		return failed(err)
	case err != nil && !tookCall(err):
		return p.search(ctx, c, err)
	default:
		return taken(receipt, err), nil
	}
}

// search fails with the reason why no repeat has answered, unless it finds the effect.
func (p Idempotent) search(ctx context.Context, c *client.Claim, noRepeat error) (client.Finding, error) {
	if p.Search == nil {
		return failed(noRepeat)
	}
	finding, err := Lookup(p.Search)(ctx, c)
	if finding.Outcome == client.Absent {
		return failed(noRepeat)
	}
	return finding, err
}
