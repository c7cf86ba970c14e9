package raftdriver

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// Encode returns a message as peers exchange it. It shares the entries' data. A snapshot travels as
// its position, with its data as the context.
func Encode(m *pb.Message) *wire.RaftMessage {
	out := &wire.RaftMessage{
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
		entries := make([]wire.RaftEntry, len(m.Entries)) // one allocation for all
		out.Entries = make([]*wire.RaftEntry, len(m.Entries))
		for i, e := range m.Entries {
			entries[i].Term, entries[i].Type, entries[i].Data = e.GetTerm(), int32(e.GetType()), e.Data
			out.Entries[i] = &entries[i]
		}
	case pb.MsgSnap:
		at := m.Snapshot.Metadata
		out.Index, out.LogTerm, out.Context = at.GetIndex(), at.GetTerm(), m.Snapshot.Data
	}
	return out
}

// Decode undoes Encode, except for a snapshot, which needs StepSnapshot. The result points
// into in, rather than allocating each of the library's optional fields.
func (d *Driver) Decode(from uint64, in *wire.RaftMessage) *pb.Message {
	m := &pb.Message{
		Type:       (*pb.MessageType)(&in.Type),
		From:       &from,
		To:         &d.self,
		Term:       &in.Term,
		LogTerm:    &in.LogTerm,
		Index:      &in.Index,
		Commit:     &in.Commit,
		Reject:     &in.Reject,
		RejectHint: &in.RejectHint,
		Context:    in.Context,
		Entries:    make([]*pb.Entry, len(in.Entries)),
	}
	for i, e := range in.Entries {
		m.Entries[i] = DecodeEntry(in.Index+1+uint64(i), e)
	}
	return m
}

// DecodeEntry returns an entry that points into e.
func DecodeEntry(index uint64, e *wire.RaftEntry) *pb.Entry {
	return &pb.Entry{Term: &e.Term, Index: &index, Type: (*pb.EntryType)(&e.Type), Data: e.Data}
}
