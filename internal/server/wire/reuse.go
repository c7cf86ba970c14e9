package wire

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// A busy node exchanges some 10,000 envelopes and Raft messages a second, of 300 bytes each before any data.
// So they are reused. Nothing else in an envelope is: its calls, its other messages and all bytes are left to the
// collector, and may be kept. Forgetting to free is safe. journal/garbage.md has the measurements.

// The field numbers of an Envelope's messages, and of a GroupMessage's RaftMessage.
const fieldMessages, fieldRaft = 8, 2

var (
	spareEnvelopes    = sync.Pool{New: func() any { return &Envelope{} }}
	spareRaftMessages = sync.Pool{New: func() any { return &GroupMessage{Kind: &GroupMessage_Raft{Raft: &RaftMessage{}}} }}
)

// NewEnvelope returns an empty one.
func NewEnvelope() *Envelope { return spareEnvelopes.Get().(*Envelope) }

// NewRaftMessage returns a message that has only an empty RaftMessage.
func NewRaftMessage() *GroupMessage { return spareRaftMessages.Get().(*GroupMessage) }

// AddEntry appends an empty entry, and returns it.
func (m *RaftMessage) AddEntry() *RaftEntry {
	n := len(m.Entries)
	if n < cap(m.Entries) && m.Entries[:n+1][n] != nil {
		m.Entries = m.Entries[:n+1]
	} else {
		m.Entries = append(m.Entries, &RaftEntry{})
	}
	return m.Entries[n]
}

// Free ends all use of an envelope, of its lists, and of its Raft messages and their entries.
func (e *Envelope) Free() {
	for _, m := range e.Messages {
		if raft := m.GetRaft(); raft != nil {
			for _, entry := range raft.Entries {
				*entry = RaftEntry{}
			}
			*raft = RaftMessage{Entries: raft.Entries[:0]}
			*m = GroupMessage{Kind: m.Kind}
			spareRaftMessages.Put(m)
		}
	}
	e.FreeEmptied()
}

// FreeEmptied is Free for an envelope whose messages have gone into others.
func (e *Envelope) FreeEmptied() {
	*e = Envelope{Messages: emptied(e.Messages), Forwards: emptied(e.Forwards), Answers: emptied(e.Answers)}
	spareEnvelopes.Put(e)
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

// DecodeEnvelope returns an envelope whose strings and bytes share data.
func DecodeEnvelope(data []byte) (*Envelope, error) {
	e := NewEnvelope()
	for rest := data; len(rest) > 0; {
		number, body, after := nextField(rest)
		if number == fieldMessages && hasField(body, fieldRaft) {
			m := NewRaftMessage() // The generated decoder fills in what it finds in place.
			if err := cmp.Or(e.UnmarshalVTUnsafe(data[:len(data)-len(rest)]), m.UnmarshalVTUnsafe(body)); err != nil {
				return nil, err
			}
			e.Messages, data = append(e.Messages, m), after
		}
		rest = after
	}
	return e, e.UnmarshalVTUnsafe(data)
}

// A Delivery is an envelope that several loops read, each in its own time.
type Delivery struct {
	*Envelope
	readers atomic.Int32
}

// Deliver shares an envelope among so many readers.
func Deliver(e *Envelope, readers int) *Delivery {
	d := &Delivery{Envelope: e}
	d.readers.Store(int32(readers))
	return d
}

// Done is for each reader to call once. The last frees the envelope.
func (d *Delivery) Done() {
	if d.readers.Add(-1) == 0 {
		d.Free()
	}
}
