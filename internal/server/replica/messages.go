package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

func (r *Replica) sendRaft(m *pb.Message) {
	out := &wire.RaftMessage{
		Type:       int32(m.GetType()),
		Term:       m.GetTerm(),
		LogTerm:    m.GetLogTerm(),
		Index:      m.GetIndex(),
		Commit:     m.GetCommit(),
		Reject:     m.GetReject(),
		RejectHint: m.GetRejectHint(),
		Context:    m.Context,
		Damaged:    r.Damaged(),
	}
	switch m.GetType() {
	case pb.MsgApp:
		if len(m.Entries) == 0 && !r.needsProbe(m.GetTo()) {
			return // it only bears the commit index, and so will the next append or heartbeat
		}
		entries := make([]wire.RaftEntry, len(m.Entries))
		out.Entries = make([]*wire.RaftEntry, len(m.Entries))
		for i, e := range m.Entries {
			out.Entries[i] = &entries[i]
			entries[i].Term, entries[i].Type, entries[i].Data = e.GetTerm(), int32(e.GetType()), e.Data
		}
	case pb.MsgAppResp:
		if ack := (storage.Point{Term: out.Term, Index: out.Index}); !out.Reject && out.Index > 0 && behind(r.acked, ack) {
			r.acked = ack
		}
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		out.Applied = position(r.applied)
	case pb.MsgHeartbeat:
		out.Match = max(out.Commit, r.progress(m.GetTo()).Match)
	case pb.MsgTimeoutNow:
		out.Bequest = r.bequeath()
	case pb.MsgSnap:
		at := m.Snapshot.Metadata
		out.Index, out.LogTerm, out.Context = at.GetIndex(), at.GetTerm(), m.Snapshot.Data
		r.offered(m.GetTo())
	}
	r.send(m.GetTo(), &wire.GroupMessage{Kind: &wire.GroupMessage_Raft{Raft: out}})
}

// needsProbe reports whether an empty append could find out something: that the follower's
// log differs, or that the last appends or their acknowledgements were lost.
func (r *Replica) needsProbe(id uint64) bool {
	p := r.progress(id)
	return p.State != tracker.StateReplicate || p.Match < r.lastAtBeat
}

// receiveRaft applies the rules that the library lacks, and then steps the message.
func (r *Replica) receiveRaft(from uint64, in *wire.RaftMessage) {
	m := r.decode(from, in)
	current := in.Term >= r.term
	if t := m.GetType(); (t == pb.MsgApp || t == pb.MsgSnap) && current && r.contradictsCommitted(in) {
		r.host.Diverged(r)
		return
	}
	if in.Applied != nil {
		r.learnCommitted(from, in.Applied)
	}
	switch m.GetType() {
	case pb.MsgApp:
		r.heardLeader(in.Term)
		r.leaderCommit = in.Commit
	case pb.MsgHeartbeat:
		if current && r.lostAcknowledged(in) {
			r.forceNewTerm(in.Term)
		} else {
			r.heardLeader(in.Term)
		}
	case pb.MsgSnap:
		if current {
			r.pullSnapshot(m)
		}
		return
	case pb.MsgAppResp:
		r.heardFollower(from, in)
		// A follower that rejects what it once acknowledged has lost it. Raft would send the
		// same append again at once, for ever; the next heartbeat brings an election instead.
		if r.holdAck(m) || in.Reject && in.Term == r.term && in.Index <= r.progress(from).Match {
			return
		}
	case pb.MsgHeartbeatResp:
		r.heardFollower(from, in)
	case pb.MsgPreVote, pb.MsgVote:
		candidate := storage.Point{Index: in.Index, Term: in.LogTerm}
		r.heardCandidate(from, in.Term, candidate)
		if !r.mayVoteFor(candidate) {
			return
		}
	case pb.MsgTimeoutNow:
		if !r.mayCampaign() {
			return
		}
		if current {
			r.bequest, r.bequeathedIn = in.Bequest, in.Term
		}
	case pb.MsgTransferLeader:
		if r.role != raft.StateLeader || !r.mayHandTo(from) || !r.host.MayHandBack(r, from) {
			return
		}
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
	default:
		return
	}
	if t := m.GetType(); t == pb.MsgApp || t == pb.MsgHeartbeat {
		r.delayCommit(m)
	}
	r.step(m)
}

// decode points into in, rather than allocating each of the library's optional fields.
func (r *Replica) decode(from uint64, in *wire.RaftMessage) *pb.Message {
	m := &pb.Message{
		Type:       (*pb.MessageType)(&in.Type),
		From:       &from,
		To:         &r.self,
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
		m.Entries[i] = &pb.Entry{Term: &e.Term, Index: new(in.Index + 1 + uint64(i)), Type: (*pb.EntryType)(&e.Type), Data: e.Data}
	}
	return m
}
