package audit

import (
	"encoding/binary"
	"iter"
	"time"
)

// diary is a task's events in the order in which they were recorded, packed into about 35
// bytes each. It grows by pages, so that a huge task is never copied.
type diary struct {
	full [][]byte
	page []byte
}

const (
	pageBytes     = 64 << 10
	maxEventBytes = 256
	hasToken      = 1
	isZombie      = 2
	isPending     = 4
	hasBase       = 8
	isAmendment   = 16
	hasHeld       = 32
	isRefund      = 64
)

func (d *diary) add(e *Event) {
	if len(d.page) > pageBytes-maxEventBytes {
		d.full, d.page = append(d.full, d.page), make([]byte, 0, pageBytes)
	}
	var flags byte
	if e.Token != (Token{}) {
		flags |= hasToken
	}
	if e.Zombie {
		flags |= isZombie
	}
	if e.Pending {
		flags |= isPending
	}
	if e.Follows.Base != (Token{}) {
		flags |= hasBase
	}
	if e.Follows.Amends {
		flags |= isAmendment
	}
	if e.Money.Held != 0 {
		flags |= hasHeld
	}
	if e.Money.Refund {
		flags |= isRefund
	}
	b := append(d.page, byte(e.What), byte(e.Outcome), byte(e.State), flags)
	if flags&hasToken != 0 {
		b = append(b, e.Token[:]...)
	}
	for _, n := range [...]uint64{
		uint64(e.Since), uint64(e.At), uint64(e.Step.Trip), uint64(e.Step.Agent), uint64(e.Step.Index), e.Epoch,
		e.Seq, uint64(e.Provider), uint64(e.Intent.First), uint64(e.Intent.Nights), uint64(e.Amount), e.Booking, e.Sum,
	} {
		b = binary.AppendUvarint(b, n)
	}
	if flags&hasHeld != 0 {
		b = binary.AppendUvarint(b, uint64(e.Money.Held))
	}
	if flags&hasBase != 0 {
		b = append(binary.AppendUvarint(b, uint64(e.Follows.Was)), e.Follows.Base[:]...)
	}
	d.page = b
}

// events yields each event in turn. The pointer is valid until the next.
func (d *diary) events() iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		var e Event
		for _, b := range append(d.full[:len(d.full):len(d.full)], d.page) {
			for len(b) > 0 {
				if b = unpack(b, &e); !yield(&e) {
					return
				}
			}
		}
	}
}

func unpack(b []byte, e *Event) (rest []byte) {
	flags := b[3]
	*e = Event{What: What(b[0]), Outcome: Outcome(b[1]), State: State(b[2]), Zombie: flags&isZombie != 0, Pending: flags&isPending != 0}
	if b = b[4:]; flags&hasToken != 0 {
		b = b[copy(e.Token[:], b):]
	}
	next := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[size:]
		return n
	}
	e.Since, e.At = time.Duration(next()), time.Duration(next())
	e.Step, e.Epoch = Step{uint32(next()), uint32(next()), uint32(next())}, next()
	e.Seq, e.Provider = next(), int(next())
	e.Intent, e.Amount = Intent{int64(next()), int64(next())}, int64(next())
	e.Booking, e.Sum = next(), next()
	if e.Money.Refund = flags&isRefund != 0; flags&hasHeld != 0 {
		e.Money.Held = int64(next())
	}
	if flags&hasBase != 0 {
		e.Follows.Amends, e.Follows.Was = flags&isAmendment != 0, int64(next())
		b = b[copy(e.Follows.Base[:], b):]
	}
	return b
}
