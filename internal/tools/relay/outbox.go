package relay

import (
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/duplex"
)

// An outbox holds the frames that a worker has yet to take. So a worker that does not read holds up no other.
type outbox struct {
	queued, writing []byte
	closed          bool
	filled          chan struct{} // Wakes the writer.
}

func (o *outbox) unread() int { return len(o.queued) + len(o.writing) }

// put needs the stream's lock, as does close.
func (o *outbox) put(message *v1.ExchangeResponse) {
	if o.closed {
		return
	}
	start, size := len(o.queued), duplex.HeaderBytes+message.SizeVT()
	o.queued = slices.Grow(o.queued, size)[:start+size]
	_, _ = message.MarshalToSizedBufferVT(duplex.Seal(o.queued[start:])[duplex.HeaderBytes:]) // It fails only for lack of room.
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

func (o *outbox) close(last []byte) {
	o.queued, o.closed = append(o.queued, last...), true
	close(o.filled)
}

// write returns once the outbox is closed and empty, or the worker has gone.
func (s *stream) write() {
	for o, open := &s.outbox, true; open; {
		_, open = <-o.filled
		s.mu.Lock()
		o.queued, o.writing = o.writing, o.queued
		s.mu.Unlock()
		_ = s.conn.SetWriteDeadline(time.Now().Add(readWithin))
		if _, err := s.conn.Write(o.writing); err != nil {
			s.end(err)
			return
		}
		s.mu.Lock()
		if o.writing = o.writing[:0]; cap(o.writing) > maxIdleBytes {
			o.writing = nil
		}
		s.mu.Unlock()
	}
}
