package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// The ledger's refusals. Match them with errors.Is; InTheWay gives the claims involved.
var (
	// ErrFenced means that the attempt was superseded or lost its lease. Stop: running
	// the step again is the orchestrator's decision.
	ErrFenced = errors.New("the attempt is fenced")
	// ErrBusy means that another attempt at the step is alive, or that a later step whose effect this one would
	// change has yet to finish. Retry later.
	ErrBusy = errors.New("the step has a live attempt")
	// ErrUnresolved means that a claim's outcome must be settled first.
	ErrUnresolved = errors.New("a claim is unresolved")
	// ErrParked is an ErrUnresolved that outlasted the step's whole Patience with a claim
	// still in doubt: no check has been able to tell whether its provider acted. It comes at once if the provider's worker has no check.
	ErrParked = errors.New("the step is parked behind a claim in doubt")
	// ErrConflict means that overlapping claims hold the slot, or that the request does
	// not fit the state of its claim or task, or that another step has already replaced the
	// effect that this one cancelled, or that the step was first begun with another Input.
	ErrConflict = errors.New("conflict")
	// ErrDrift means that effects of earlier attempts must first be kept or cancelled.
	ErrDrift = errors.New("an inherited effect is not accounted for")
	// ErrOverBudget means that the amount does not fit the budget, or a shared account.
	ErrOverBudget = errors.New("over budget")
	// ErrKept means that the provider will not undo the effect.
	ErrKept = errors.New("the provider keeps the effect")
	// ErrTaskClosed means that the task has ended for good. Do not retry.
	ErrTaskClosed = errors.New("the task is closed")
	// ErrUndone means that a later request has overtaken the step. The error is an *Undone. Do not retry.
	ErrUndone = errors.New("the step's result no longer holds")
	// ErrStale means that someone else has changed what the attempt counts on or needs, since it last looked.
	// Nothing was sent. Decide again, and ask again for any approval. The attempt may then go on.
	ErrStale = errors.New("the attempt's view is out of date")
	// ErrUnmet means that one of Effect.Needs does not stand or is not final, so nothing was sent; or
	// that no effect stands for one of Step.Requires, so the step did not finish.
	ErrUnmet = errors.New("the step's need is unmet")
	// ErrUnfounded means that the step has ended an effect which others need, and cannot finish until
	// each of those is cancelled, corrected, or given new needs with KeepOn.
	ErrUnfounded = errors.New("an effect has lost what it was for")
	// ErrDiffers means that the slot holds an effect other than the one asked for, and
	// Effect.IfDiffers is Refuse.
	ErrDiffers = errors.New("a different effect holds the slot")
	// ErrWithheld means that a call of a turn was not sent, because another failed.
	ErrWithheld = errors.New("the call was withheld, since another of its turn failed")
	// ErrProviderDown means that nothing was sent, because the provider has been failing its calls. Use another,
	// or end the attempt and retry the step after Error.RetryAfter.
	ErrProviderDown = errors.New("the provider is down")
)

// Other failures of a request.
var (
	// ErrInvalid is bad input. Nothing changed.
	ErrInvalid = errors.New("invalid argument")
	// ErrNotFound is an unknown provider, budget, account or token.
	ErrNotFound = errors.New("not found")
	// ErrDenied is a wrong key or certificate, or a key whose role does not allow the request.
	ErrDenied = errors.New("access denied")
	// ErrOverloaded accompanies the context's error if the cluster was shedding load
	// until the context ended.
	ErrOverloaded = errors.New("the cluster is overloaded")
	// ErrUnavailable accompanies the context's error if no majority could be reached
	// until the context ended. A write may or may not have landed.
	ErrUnavailable = errors.New("the cluster is unavailable")
)

// What the SDK reports by itself.
var (
	// ErrNotPerformed means that a provider call failed and is proven to have had no
	// effect. The slot is free, so it is safe to try again, at any provider.
	ErrNotPerformed = errors.New("the effect did not happen")
	// ErrSealed is Grant.ReadToken's error once the claim has been declined. Send nothing.
	ErrSealed = errors.New("the grant is sealed: its claim was declined, so no call may be sent")
	// ErrUnheard accompanies the error of a call that was not made, if the ledger may have its start on record and has yet to
	// hear that. The client goes on telling it. If this process ends first, the call may be taken for made.
	ErrUnheard = errors.New("the ledger has yet to hear that the call was not made")
	// ErrEnded means that the attempt has finished or was released.
	ErrEnded = errors.New("the attempt has ended")
	// ErrPaused means that a guard has asked a person, and the step was released. The error is a *Paused.
	ErrPaused = errors.New("the step waits for an approval")
	// ErrCrashed follows Attempt.Crash.
	ErrCrashed = errors.New("the attempt was crashed")
	// ErrClosed follows Client.Close.
	ErrClosed = errors.New("the client is closed")
)

// Error is a request that failed. It matches the Err variables that describe it.
type Error struct {
	Code    connect.Code
	Reason  v1.Reason // Set if the ledger refused.
	Message string
	Claims  []*Claim // The claims in the way.
	// Standing is what stands now, where the claims in the way are effects that were cancelled.
	Standing   []*Claim
	RetryAfter time.Duration // With ErrProviderDown and ErrOverloaded.
	Version    uint64        // Of a provider's settings, if SetProvider had another.

	Missing []*Intent   // With Finish's ErrUnmet: what is still to be done.
	Account *Account    // With ErrOverBudget: the shared account that has no room, if it is not the task's budget.
	Holder  *SlotHolder // With ErrConflict: the other task that holds an exclusive slot.

	details *v1.Refusal // nil unless the ledger refused.
	parked  bool
}

var (
	reasonErrors = map[v1.Reason]error{
		v1.Reason_REASON_FENCED:        ErrFenced,
		v1.Reason_REASON_BUSY:          ErrBusy,
		v1.Reason_REASON_UNRESOLVED:    ErrUnresolved,
		v1.Reason_REASON_CONFLICT:      ErrConflict,
		v1.Reason_REASON_DRIFT:         ErrDrift,
		v1.Reason_REASON_OVER_BUDGET:   ErrOverBudget,
		v1.Reason_REASON_KEPT:          ErrKept,
		v1.Reason_REASON_CLOSED:        ErrTaskClosed,
		v1.Reason_REASON_UNDONE:        ErrUndone,
		v1.Reason_REASON_UNMET:         ErrUnmet,
		v1.Reason_REASON_UNFOUNDED:     ErrUnfounded,
		v1.Reason_REASON_STALE:         ErrStale,
		v1.Reason_REASON_DIFFERS:       ErrDiffers,
		v1.Reason_REASON_WITHHELD:      ErrWithheld,
		v1.Reason_REASON_PROVIDER_DOWN: ErrProviderDown,
	}
	codeErrors = map[connect.Code]error{
		connect.CodeInvalidArgument:   ErrInvalid,
		connect.CodeNotFound:          ErrNotFound,
		connect.CodeUnauthenticated:   ErrDenied,
		connect.CodePermissionDenied:  ErrDenied,
		connect.CodeResourceExhausted: ErrOverloaded,
		connect.CodeUnavailable:       ErrUnavailable,
	}
)

// errorNames are the same in every SDK. Where several fit an error, the first counts.
var errorNames = []struct {
	err  error
	name string
}{
	{ErrNotPerformed, "not_performed"}, {ErrFenced, "fenced"}, {ErrBusy, "busy"}, {ErrUnresolved, "unresolved"},
	{ErrConflict, "conflict"}, {ErrDrift, "drift"}, {ErrOverBudget, "over_budget"}, {ErrKept, "kept"},
	{ErrTaskClosed, "task_closed"}, {ErrUndone, "undone"}, {ErrUnmet, "unmet"}, {ErrUnfounded, "unfounded"},
	{ErrDiffers, "differs"}, {ErrInvalid, "invalid"}, {ErrNotFound, "not_found"}, {ErrDenied, "denied"},
	{ErrOverloaded, "overloaded"}, {ErrUnavailable, "unavailable"}, {ErrPaused, "paused"}, {ErrEnded, "ended"}, {ErrStale, "stale"},
	{ErrWithheld, "withheld"}, {ErrProviderDown, "provider_down"},
}

func errorName(err error) string {
	for _, known := range errorNames {
		if errors.Is(err, known.err) {
			return known.name
		}
	}
	return "error"
}

func (e *Error) Error() string {
	switch {
	case e.parked && slices.ContainsFunc(e.Claims, (*Claim).GetNoCheck):
		return "parked: " + e.Message + ". Its provider has no check, so a person must settle it: see intentledger claims"
	case e.parked && slices.ContainsFunc(e.Claims, (*Claim).GetTokenUnread):
		return "parked: " + e.Message + ". Its call may have gone without its token, so a person must settle it: see intentledger claims. " +
			"To avoid this, set Provider.NeedsToken if every call carries its token, or return Declined from a Call that sent nothing"
	case e.parked:
		return "parked: " + e.Message + ". If no check can decide it, a person must: see intentledger claims"
	case e.Code == connect.CodeFailedPrecondition:
		return e.Message // It starts with the reason.
	}
	return e.Code.String() + ": " + e.Message
}

// Is reports whether target is one of the Err variables that describe e.
func (e *Error) Is(target error) bool {
	if e.details.GetDeclined() {
		return target == ErrNotPerformed
	}
	return target != nil && (e.parked && target == ErrParked || target == reasonErrors[e.Reason] || target == codeErrors[e.Code])
}

// InTheWay returns the claims that caused a refusal, or nil for any other error.
func InTheWay(err error) []*Claim {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Claims
	}
	return nil
}

func errorOf(e *v1.Error) *Error {
	return &Error{
		Code:       connect.Code(e.GetCode()),
		Reason:     e.GetRefusal().GetReason(),
		Message:    e.GetMessage(),
		Claims:     e.GetRefusal().GetClaims(),
		Standing:   e.GetRefusal().GetStanding(),
		Version:    e.GetRefusal().GetVersion(),
		Missing:    e.GetRefusal().GetMissing(),
		Account:    e.GetRefusal().GetAccount(),
		Holder:     e.GetRefusal().GetHolder(),
		details:    e.GetRefusal(),
		RetryAfter: time.Duration(e.GetRefusal().GetRetryAfterMs()) * time.Millisecond,
	}
}

func errorf(code connect.Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// refusef makes a refusal that the SDK gives in the ledger's place.
func refusef(reason v1.Reason, claims []*Claim, format string, args ...any) error {
	e := errorf(connect.CodeFailedPrecondition, format, args...)
	e.Reason, e.Claims = reason, claims
	return e
}

func invalidf(format string, args ...any) error {
	return errorf(connect.CodeInvalidArgument, format, args...)
}

// refusalOf returns nil unless err is the ledger's own answer, with a reason.
func refusalOf(err error) *Error {
	if e, ok := err.(*Error); ok && e.Reason != v1.Reason_REASON_UNSPECIFIED { //nolint:errorlint // A wrapped one is only a context's cause.
		return e
	}
	return nil
}

// interrupted is an operation that was given up before it had a final answer.
type interrupted struct {
	causes []error // Why it was given up; then the last failure, if there was one.
	sent   bool    // It may have landed, or may still.
}

func (e *interrupted) Unwrap() []error { return e.causes }

func (e *interrupted) Error() string {
	if len(e.causes) == 1 {
		return e.causes[0].Error()
	}
	return fmt.Sprintf("%v (last failure: %v)", e.causes[0], e.causes[1])
}
