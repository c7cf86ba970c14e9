package client

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

var errMissedCancel = &Error{
	Code: connect.CodeFailedPrecondition, Reason: v1.Reason_REASON_UNMET, Message: "UNMET: a cancel named no effect; cancel or keep the one that was meant",
	details: &v1.Refusal{Advice: "Not finished: a cancel named no effect. Cancel the one that you meant, or keep it."},
}

// outcomes records how an attempt's calls ended, from its first failure on. In a model's step they go
// with the Finish, and the ledger judges whether each failure has been made good.
type outcomes struct {
	count atomic.Bool // The step is a model's.
	// missedCancel: the last cancel named no effect, so the ledger cannot judge it. Another cancel or a keep makes it good.
	missedCancel atomic.Bool

	mu   sync.Mutex
	ends []*v1.CallOutcome
}

func (o *outcomes) add(end *v1.CallOutcome) {
	o.mu.Lock()
	defer o.mu.Unlock()
	failed := end.End == v1.CallEnd_CALL_END_FAILED || end.End == v1.CallEnd_CALL_END_CANCEL_FAILED
	if o.count.Load() && (failed || len(o.ends) > 0) {
		o.ends = append(o.ends, end)
	}
}

func (o *outcomes) all() []*v1.CallOutcome {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.ends)
}

func (o *outcomes) performed(e *Effect, done Performed, err error) {
	switch {
	case !o.count.Load():
	case errors.Is(err, ErrInvalid), errors.Is(err, ErrNotFound): // Its subject, span or base may be what is wrong.
		o.add(&v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: &Intent{Kind: e.Intent.GetKind()}})
	case err != nil:
		failure := &v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: e.Intent, Token: cmp.Or(e.Amends, e.Replaces, e.displaced)}
		for _, c := range InTheWay(err) {
			failure.InTheWay = append(failure.InTheWay, c.Token)
		}
		o.add(failure)
	case done.Differs:
		o.add(&v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: e.Intent, InTheWay: []string{done.Token}})
		o.kept(done.Token)
	default:
		o.add(&v1.CallOutcome{End: v1.CallEnd_CALL_END_OBTAINED, Token: cmp.Or(done.AmendedTo, done.Claim).Token})
	}
}

func (o *outcomes) kept(token string) {
	o.missedCancel.Store(false)
	o.add(&v1.CallOutcome{End: v1.CallEnd_CALL_END_KEPT, Token: token})
}

func (o *outcomes) cancelled(token string, err error) {
	missed := errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid)
	o.missedCancel.Store(missed && o.count.Load())
	if err != nil && !missed {
		o.add(&v1.CallOutcome{End: v1.CallEnd_CALL_END_CANCEL_FAILED, Token: token})
	}
}
