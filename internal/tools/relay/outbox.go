package relay

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/duplex"
)

// An outbox holds the frames that a worker has yet to take. Whoever finds it idle writes until it is empty,
// so a result needs no other goroutine, and those that come meanwhile share a system call.
type outbox struct {
	queued, writing []byte
	busy, closed    bool
}

func (o *outbox) unread() int { return len(o.queued) + len(o.writing) }

// send needs s.mu, and lets go of it while it writes.
func (s *stream) send(message *v1.ExchangeResponse) {
	o := &s.outbox
	if o.closed {
		return
	}
	start, size := len(o.queued), duplex.HeaderBytes+message.SizeVT()
	o.queued = slices.Grow(o.queued, size)[:start+size]
	_, _ = message.MarshalToSizedBufferVT(duplex.Seal(o.queued[start:])[duplex.HeaderBytes:]) // It fails only for lack of room.
	s.flush()
}

func (s *stream) flush() {
	o := &s.outbox
	if o.busy {
		return
	}
	for o.busy = true; len(o.queued) > 0; {
		o.queued, o.writing = o.writing, o.queued
		s.mu.Unlock()
		_ = s.conn.SetWriteDeadline(time.Now().Add(readWithin))
		_, err := s.conn.Write(o.writing)
		s.mu.Lock()
		if o.writing = o.writing[:0]; cap(o.writing) > maxIdleBytes {
			o.writing = nil
		}
		if err != nil {
			o.queued, o.closed = nil, true
			s.end(err)
		}
	}
	o.busy = false
}
