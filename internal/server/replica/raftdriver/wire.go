package raftdriver

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// Encode makes out the message as peers exchange it. It shares the entries' data. A snapshot travels as
// its position, with its data as the context.
func Encode(m *pb.Message, out *wire.RaftMessage) {
	*out = wire.RaftMessage{
		Entries:    out.Entries[:0],
		Type:       int32(m.GetType()),
		Term:       m.GetTerm(),
		LogTerm:    m.GetLogTerm(),
		Index:      m.GetIndex(),
		Commit:     m.GetCommit(),
		Reject:     m.GetReject(),
		RejectHint: m.GetRejectHint(),
		Context:    m.Context,
	}
	switch m.GetType() {
	case pb.MsgApp:
		for _, e := range m.Entries {
			entry := out.AddEntry()
			entry.Term, entry.Type, entry.Data = e.GetTerm(), int32(e.GetType()), e.Data
		}
	case pb.MsgSnap:
		at := m.Snapshot.Metadata
		out.Index, out.LogTerm, out.Context = at.GetIndex(), at.GetTerm(), m.Snapshot.Data
	}
}

// numbers holds a message's optional fields in one allocation. It is not reused once the library has seen it, since the library's
// answers point to the fields of their questions.
type numbers struct {
	from, to, term, logTerm, index, commit, rejectHint uint64
	kind                                               pb.MessageType
	reject                                             bool
}

// fill makes m a message of these numbers.
func (n *numbers) fill(m *pb.Message, entries []*pb.Entry) {
	*m = pb.Message{
		Type: &n.kind, From: &n.from, To: &n.to, Term: &n.term, LogTerm: &n.logTerm, Index: &n.index, Commit: &n.commit,
		Reject: &n.reject, RejectHint: &n.rejectHint, Entries: entries,
	}
}

// numbered is the memory of a message that the driver makes, and then reuses.
type numbered struct {
	message pb.Message
	numbers numbers
}

func (m *numbered) set(n numbers, entries []*pb.Entry) *pb.Message {
	m.numbers = n
	m.numbers.fill(&m.message, entries)
	return &m.message
}

// An Ack says that a member's log is durable through an entry.
type Ack struct{ leader, term, index uint64 }

// Acknowledge returns the message for an Ack. It is valid until the next call.
func (d *Driver) Acknowledge(a Ack) *pb.Message {
	return d.ack.set(numbers{kind: pb.MsgAppResp, from: d.self, to: a.leader, term: a.term, index: a.index}, nil)
}

// Decode undoes Encode, except for a snapshot, which needs StepSnapshot. The result shares only bytes
// with in. It is valid until the next Decode, unless it is given to Keep.
func (d *Driver) Decode(from uint64, in *wire.RaftMessage) *pb.Message {
	if d.decoded == nil {
		d.decoded = &pb.Message{}
	}
	if d.numbers == nil {
		d.numbers, d.decoded.Entries = &numbers{}, nil
	}
	m, n := d.decoded, d.numbers
	*n = numbers{from, d.self, in.Term, in.LogTerm, in.Index, in.Commit, in.RejectHint, pb.MessageType(in.Type), in.Reject}
	n.fill(m, slices.Grow(m.Entries[:0], len(in.Entries))[:len(in.Entries)])
	m.Context = in.Context
	for i, e := range in.Entries {
		m.Entries[i] = DecodeEntry(in.Index+1+uint64(i), e)
	}
	if n.kind == pb.MsgTransferLeader { // The library passes this very message on. It keeps no other that a peer sends.
		return d.Keep(m)
	}
	return m
}

// Keep makes sure that a message is not reused, and returns it.
func (d *Driver) Keep(m *pb.Message) *pb.Message {
	if m == d.decoded {
		d.decoded, d.numbers = nil, nil
	}
	return m
}

// DecodeEntry returns an entry that shares only its data with e.
func DecodeEntry(index uint64, e *wire.RaftEntry) *pb.Entry {
	whole := &struct {
		pb.Entry
		term, index uint64
		kind        pb.EntryType
	}{term: e.Term, index: index, kind: pb.EntryType(e.Type)}
	whole.Term, whole.Index, whole.Type, whole.Data = &whole.term, &whole.index, &whole.kind, e.Data
	return &whole.Entry
}
