package wire

import (
	"sync"

	v1 "intentledger/api/intentledger/v1"
)

// The field numbers of a Renew in an Op, and of its attempts.
const fieldRenew, fieldAttempts = 3, 1

// mostRenewalBytes hold about 100 attempts. So a spare Renewal stays small.
const mostRenewalBytes = 4 << 10

// A Renewal is a decoded Renew, with its own copy of the bytes, in memory that is reused.
// The generated decoder would make five objects, and one more for each attempt.
type Renewal struct {
	commandParts
	op      v1.Op
	kind    v1.Op_Renew
	request v1.RenewRequest

	data     []byte
	attempts []*v1.Attempt // Those of the request, and then spare ones.
}

var renewals = sync.Pool{New: func() any { return new(Renewal) }}

// IsSmallRenewal reports whether an encoded operation is for DecodeRenewal.
func IsSmallRenewal(data []byte) bool {
	return len(data) <= mostRenewalBytes && onlyKind(data) == fieldRenew
}

// DecodeRenewal keeps no part of data. Its result need never be freed.
func DecodeRenewal(data []byte) (*Renewal, error) {
	r := renewals.Get().(*Renewal)
	*r = Renewal{data: append(r.data[:0], data...), attempts: r.attempts}
	r.op.Request, r.kind.Renew = &r.kind, &r.request
	return r, decodeAround(r.data, fieldRenew, r.op.UnmarshalVTUnsafe, func(request []byte) error {
		return decodeAround(request, fieldAttempts, r.request.UnmarshalVTUnsafe, r.addAttempt)
	})
}

func (r *Renewal) addAttempt(data []byte) error {
	n := len(r.request.Attempts)
	if n == len(r.attempts) {
		r.attempts = append(r.attempts, new(v1.Attempt))
	}
	*r.attempts[n], r.request.Attempts = v1.Attempt{}, r.attempts[:n+1:n+1]
	return r.attempts[n].UnmarshalVTUnsafe(data)
}

// Op is valid until Free.
func (r *Renewal) Op() *v1.Op { return &r.op }

// Command is ForOp for the renewal's operation, and is valid as long.
func (r *Renewal) Command(namespace string) *Command { return r.wrap(namespace, &r.op) }

// Free ends the use of a Renewal, which may be nil. It clears the names, so that a late reader finds no attempt.
func (r *Renewal) Free() {
	if r != nil {
		clear(r.data)
		renewals.Put(r)
	}
}
