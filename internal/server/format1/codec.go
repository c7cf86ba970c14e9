package format1

import (
	"encoding/binary"
	"errors"
)

// A history is a series of facts, and an offset names the fact that starts there. Each is
//
//	kind: byte | ms since the first fact: int | the fields of its kind | payload: bytes
//
// The first fact's time is Unix time. A uint and an int are varints, bytes and text have a uint
// length, and a ref is 0 for none, or 1 + the distance back from the fact that holds it.
const (
	factBorn byte = iota + 1
	factSet
	factBegan
	factEnded
	factDecided
	factGranted
	factMoved
	factAccounted
	factSequenced
	factClosed
	factPassed

	tombstoneTag byte = 0xff // Begins a tombstone's record, which takes the place of a history.
)

// A cause says why an attempt ended or a claim moved.
const (
	causeFinished byte = iota + 1
	causeReleased
	causeExpired
	causeTakenOver
	causeCommit
	causeFail
	causeAdopt
	causeCancel
	causeRefusedCommit
	causeClosed

	causeFinding byte = 32 // Plus the finding's v1.Outcome.
)

// A writer encodes the fact that will start at an offset.
type writer struct {
	at   uint64
	data []byte
}

func (w *writer) byte(b byte)    { w.data = append(w.data, b) }
func (w *writer) uint(n uint64)  { w.data = binary.AppendUvarint(w.data, n) }
func (w *writer) int(n int64)    { w.data = binary.AppendVarint(w.data, n) }
func (w *writer) fixed(b []byte) { w.data = append(w.data, b...) }

func (w *writer) bool(b bool) {
	if b {
		w.byte(1)
	} else {
		w.byte(0)
	}
}

func (w *writer) bytes(b []byte) {
	w.uint(uint64(len(b)))
	w.fixed(b)
}

func (w *writer) text(s string) { w.bytes([]byte(s)) }

func (w *writer) ref(to uint64) {
	if to == 0 {
		w.uint(0)
	} else {
		w.uint(w.at - to + 1)
	}
}

var errMalformed = errors.New("a fact is malformed")

// A reader decodes the fact that starts at an offset. After an error it returns zeros.
type reader struct {
	at   uint64
	rest []byte
	err  error
}

func (r *reader) fail() { r.rest, r.err = nil, errMalformed }

func (r *reader) fixed(into []byte) {
	if len(into) > len(r.rest) {
		r.fail()
	}
	r.rest = r.rest[copy(into, r.rest):]
}

func (r *reader) byte() byte {
	var b [1]byte
	r.fixed(b[:])
	return b[0]
}

func (r *reader) bool() bool { return r.byte() != 0 }

func (r *reader) uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) int() int64 {
	zigzag := r.uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// bytes shares the reader's memory.
func (r *reader) bytes() []byte {
	size := r.uint()
	if size > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	b := r.rest[:size]
	r.rest = r.rest[size:]
	return b
}

func (r *reader) text() string { return string(r.bytes()) }

func (r *reader) ref() uint64 {
	distance := r.uint()
	if distance == 0 {
		return 0
	}
	return r.at - (distance - 1)
}
