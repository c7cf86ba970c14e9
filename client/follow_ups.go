package client

import (
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// The ledger judges a failed call by its slot, which all the calls of a sale share. The refund of one return would then make
// good the failed refund of another. So the SDK judges a failed follow-up, and keeps it among the outcomes under a name in
// place of a token. Only that very call makes it good, or the end of its sale.

const followUpMark = "follow-up "

func (e *Effect) followUpName() string { return followUpMark + e.Purpose.String() + " " + e.Key }

func isFailedFollowUp(end *v1.CallOutcome) bool { return strings.HasPrefix(end.Token, followUpMark) }

// wronglyPut reports whether a follow-up was refused for how it was asked. The corrected call may have another key.
func wronglyPut(err error) bool {
	refused := errors.Is(err, ErrDiffers) || errors.Is(err, ErrConflict) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrNotFound)
	return refused && !errors.Is(err, ErrNotPerformed)
}

// madeFollowUps takes a call that has got what it asked for.
func (o *outcomes) madeFollowUps(e *Effect, done Performed) {
	newSale := !done.Existed && !isFollowUp(e.Purpose) && e.Amends == ""
	o.dropFollowUps(e.Intent, func(name string) bool { return newSale || name == e.followUpName() })
}

func (o *outcomes) dropFollowUps(slot *Intent, named func(string) bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ends = slices.DeleteFunc(o.ends, func(end *v1.CallOutcome) bool {
		return isFailedFollowUp(end) && mayOverlap(end.Intent, slot) && named(end.Token)
	})
}

// unmetFollowUp is nil unless one has failed and is not made good.
func unmetFollowUp(ends []*v1.CallOutcome) error {
	i := slices.IndexFunc(ends, isFailedFollowUp)
	if i < 0 {
		return nil
	}
	what := strings.TrimSpace(strings.TrimPrefix(ends[i].Token, followUpMark+"PURPOSE_"))
	return &Error{
		Code: connect.CodeFailedPrecondition, Reason: v1.Reason_REASON_UNMET, Missing: []*Intent{ends[i].Intent},
		Message: "UNMET: this call has failed, and has not been made anew: " + what,
		details: &v1.Refusal{Advice: "Not finished: a capture, release, addition or refund has failed. Try it again, or tell the user."},
	}
}
