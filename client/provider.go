package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client/internal/ready"
)

// What a Check or Cancel function can find.
const (
	// Exists is a check's answer that the provider acted.
	Exists = v1.Outcome_OUTCOME_EXISTS
	// Barred is a check's answer that it did not, and never will under this token.
	Barred = v1.Outcome_OUTCOME_BARRED
	// Absent is a check's answer that it sees nothing, though a late call could still land.
	Absent = v1.Outcome_OUTCOME_ABSENT
	// Ended is a check's or a cancel's answer that the effect has failed, lapsed or been cancelled at its
	// provider, for good.
	Ended = v1.Outcome_OUTCOME_ENDED
	// Cancelled is a cancel's answer that the effect is undone for good.
	Cancelled = v1.Outcome_OUTCOME_CANCELLED
	// Kept is a cancel's answer that the effect exists and will never be undone.
	Kept = v1.Outcome_OUTCOME_KEPT
	// Unknown asks for the chore again later. Any error, panic or unfitting answer is this.
	Unknown = v1.Outcome_OUTCOME_UNKNOWN
	// Throttled asks for the chore again later, and for fewer at once.
	Throttled = v1.Outcome_OUTCOME_THROTTLED
)

// Finding is what a provider said about one claim.
type Finding struct {
	Outcome v1.Outcome
	Receipt []byte // With Exists: what the call would have returned.
	Amount  *int64 // Optional. With Exists: the actual amount. With Cancelled: the fee retained.
	Pending bool   // With Exists: the provider has only accepted the call.
	// Confirmed, with Exists, says that the effect is final. No other answer of a check makes a pending effect final.
	Confirmed bool
}

func (f Finding) about(task, token string) *v1.Finding {
	return &v1.Finding{Task: task, Token: token, Outcome: f.Outcome, Receipt: f.Receipt, Amount: f.Amount, Pending: f.Pending}
}

// CancelKey is the idempotency key for a cancel function to send. It is the same for all repeats of one cancellation,
// and new once that has failed, so that the provider does not give a second try the first one's answer.
func CancelKey(c *Claim) string {
	return fmt.Sprintf("%s-cancel-%d", c.GetToken(), c.GetPart().GetFailedCancels())
}

// IfUnknown is a provider's standing order for calls in doubt.
type IfUnknown = v1.IfUnknown

const (
	// AskPerson leaves the claim to Client.Settle. Once a worker has said that it has no check, callers get ErrParked at once.
	AskPerson = v1.IfUnknown_IF_UNKNOWN_UNSPECIFIED
	// AssumeDone counts the call as made, so it may be lost, and is never sent twice. The effect then has Claim.Assumed, and no
	// receipt. It never applies to a call with an amount, a purpose, a budget or an account.
	AssumeDone = v1.IfUnknown_IF_UNKNOWN_ASSUME_DONE
)

// Provider describes an outside system that effects are made at. SetProvider gives its
// settings to the cluster, and Serve runs its functions.
type Provider struct {
	Name string
	// NeedsToken says that no call goes to the provider without its token. A Call that fails with its token
	// unread is then declined, and no check makes the call that it refused. Otherwise no search can
	// free that claim, and it may need a person. It is implied if Check is checks.Idempotent's or checks.Fencing's; set it if you
	// wrap those or write your own. SetProvider tells the cluster, and so every other process.
	NeedsToken bool
	// Fencing says that the check finds a token's effect or bars the token, and never sends the call. It implies
	// NeedsToken, and checks.Fencing implies it. A client that has set or serves such a provider saves a write on each call.
	Fencing bool
	// KeysPerItem says that a batch call takes a token for each item, so a check may repeat one alone.
	KeysPerItem bool
	// PendingCheck is how long after its commit a pending effect is first checked. Later checks are
	// ever further apart. Default one minute.
	PendingCheck time.Duration

	// MaxChecks is the most batches out at once over the whole cluster. 0: adaptive only.
	MaxChecks uint32
	// MaxChecksPerSecond is the most batches started a second. 0: no limit.
	MaxChecksPerSecond uint32
	// Capacity is the most requests that the provider serves at once, calls and batches
	// together; chores get what the calls leave. 0: inferred from latency and Throttled.
	Capacity uint32
	// StormControlOff leaves only MaxChecks and MaxChecksPerSecond to hold chores back. It is for
	// comparisons.
	StormControlOff bool
	// BatchSize is the most chores in a batch. Default 1.
	BatchSize uint32
	// LateCallBound is the longest that a call can take to show at the provider after its
	// claim fell in doubt. With 0 there is no bound, and Absent never frees a slot.
	LateCallBound time.Duration
	// Version is that of the settings being replaced. It is needed only to weaken them.
	Version uint64
	// ChoreTimeout is how long a worker that has gone silent keeps its chores. Default 5 s.
	ChoreTimeout time.Duration

	// Check finds out whether the call under the claim's token acted. With neither Check
	// nor CheckBatch, a claim in doubt waits for Client.Settle.
	Check func(context.Context, *Claim) (Finding, error)
	// Cancel undoes the claim's effect. It must be safe to repeat: see CancelKey. While no worker of the provider
	// has this or CancelBatch, a cancellation is ErrKept at once.
	Cancel func(context.Context, *Claim) (Finding, error)
	// NothingToUndo says that its effects, such as mails, need no cancel function. Without either, a close that
	// cancels a task lists them for a person.
	NothingToUndo bool
	// IfLeftOut is Keep if a retry need not account for an earlier attempt's effects here, as when a list of recipients
	// has changed. It needs NothingToUndo. An effect that is left out is listed if another attempt sent one of its kind.
	IfLeftOut Policy
	// IfUnknown says what becomes of a call in doubt, at a provider that has no check.
	IfUnknown IfUnknown
	// CancelsAmendments says that the cancel function also undoes all that a claim's Amended lists: for a sale,
	// it refunds Part.Paid and releases Part.Held. Without
	// it the function is not given an amended effect, whose cancellation is then ErrKept.
	CancelsAmendments bool
	// LeavesToOthers is for a worker that can do only some of the provider's checks or cancellations. If it returns
	// true, the chore goes to another worker. This one is asked only if there is none.
	LeavesToOthers func(ctx context.Context, c *Claim, cancels bool) bool
	// CheckBatch and CancelBatch replace Check and Cancel for a provider that takes
	// several claims in one request. They return one finding for each, in order.
	CheckBatch, CancelBatch func(context.Context, []*Claim) ([]Finding, error)

	// Timeout bounds one call of any of the four functions. Default 5 minutes.
	Timeout time.Duration
	// MaxBatches is the most that one Serve has in progress. Default 2,048.
	MaxBatches int
}

func (p *Provider) validate() error {
	for name, d := range map[string]time.Duration{"LateCallBound": p.LateCallBound, "ChoreTimeout": p.ChoreTimeout, "Timeout": p.Timeout, "PendingCheck": p.PendingCheck} {
		if d < 0 || d > maxDuration {
			return invalidf("Provider.%s %v is out of range", name, d)
		}
	}
	if p.NothingToUndo && (p.Cancel != nil || p.CancelBatch != nil) {
		return invalidf("a Provider with NothingToUndo has no cancel function")
	}
	if p.IfLeftOut != Refuse && (p.IfLeftOut != Keep || !p.NothingToUndo) {
		return invalidf("Provider.IfLeftOut is Refuse, or else Keep with NothingToUndo")
	}
	if p.IfUnknown != AskPerson && (p.CheckBatch != nil || p.Check != nil && !ready.IsOpaque(p.Check)) {
		return invalidf("a Provider with IfUnknown has no check function, which would never be asked")
	}
	if p.MaxBatches < 0 {
		return invalidf("Provider.MaxBatches %d is negative", p.MaxBatches)
	}
	return nil
}

// learnKind covers a provider whose settings were made by someone who did not know its kind.
func (c *core) learnKind(p *Provider) {
	switch kind := ready.KindOf(p.Check); {
	case kind != ready.Repeating && (p.Fencing || kind == ready.Fencing):
		c.kinds.LoadOrStore(p.Name, ready.Fencing) // Once a check of it may repeat calls, that stands.
	case kind == ready.Repeating || p.NeedsToken:
		c.kinds.Store(p.Name, ready.Repeating)
	}
}

func (c *core) kindOf(provider string) ready.Kind {
	if kind, known := c.kinds.Load(provider); known {
		return kind.(ready.Kind)
	}
	return ready.Other
}

// SetProvider creates a provider or replaces its settings. A claim must name one that has
// been set.
//
// Settings are weaker if they shorten or first set the late-call bound, drop NeedsToken, or add KeysPerItem, IfUnknown or IfLeftOut.
// Those are applied only with the current Version. With another the error is ErrConflict. With none,
// SetProvider logs that and succeeds: an old worker is safe under the stricter settings.
func (c *Client) SetProvider(ctx context.Context, p Provider) error {
	if err := p.validate(); err != nil {
		return err
	}
	if o := c.observer; o != nil && p.Version == 0 {
		o.later(settingsQueue, func(ctx context.Context) error { return o.ledger.SetProvider(ctx, p) })
		return nil
	}
	c.learnKind(&p)
	req := &v1.SetProviderRequest{
		Name: p.Name, MaxChecks: p.MaxChecks, MaxChecksPerS: p.MaxChecksPerSecond,
		Capacity: p.Capacity, StormControlOff: p.StormControlOff,
		BatchSize: p.BatchSize, ChoreTimeoutMs: millis(p.ChoreTimeout),
		NeedsToken: c.kindOf(p.Name) != ready.Other, Version: p.Version,
		KeysPerItem: p.KeysPerItem, PendingCheckMs: millis(p.PendingCheck), NothingToUndo: p.NothingToUndo, IfUnknown: p.IfUnknown,
	}
	if p.IfLeftOut == Keep {
		req.IfLeftOut = v1.IfLeftOut_IF_LEFT_OUT_KEEP
	}
	if p.LateCallBound > 0 {
		req.LateCallBoundMs = new(millis(p.LateCallBound))
	}
	_, err := c.Do(ctx, &v1.Op{Request: &v1.Op_SetProvider{SetProvider: req}})
	if errors.Is(err, ErrConflict) && p.Version == 0 {
		c.log.Warn("intentledger: the provider keeps its stricter settings", "provider", p.Name, "error", err)
		return nil
	}
	return err
}
