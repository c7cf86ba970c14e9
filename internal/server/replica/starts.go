package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/members"
	"intentledger/internal/server/wire"
)

// This file carries the start numbers that keep a member's old process out of its group. Package
// standing has the rules.

// admits takes what a message says of starts, and reports whether the rest of it may be used.
func (r *Replica) admits(from uint64, m *wire.GroupMessage) bool {
	wasVouched := r.standing.Vouched()
	superseded := r.standing.NoteStarts(from, m.Start, m.KnownStarts)
	if superseded && wasVouched {
		r.logger.Warn("a peer knows a later start of this node; if another process has its name and address, stop one of the two", "told_by", from)
		r.reopen("asking the other voters to vouch for this replica again")
		return false
	}
	if !r.standing.Outdated(from, m.Start) {
		return true
	}
	// A message with no content shows the sender the later start. It is not answered in turn.
	if m.Kind != nil {
		r.send(from, &wire.GroupMessage{})
	}
	return false
}

// Vouched reports whether the replica needs nobody's word to take part.
func (r *Replica) Vouched() bool { return r.standing.Vouched() }

// Accepted reports whether the replica is known to be its member's latest start. That takes a peer's
// recent word, unless the group has no other voter.
func (r *Replica) Accepted() bool {
	return r.standing.Accepted() || slices.Equal(members.Voters(r.config), []uint64{r.self})
}

// addStarts puts the replica's own number on a message, and on most messages all that it knows.
func (r *Replica) addStarts(m *wire.GroupMessage) {
	m.Start = r.standing.OwnStart()
	if !isPlainReplication(m.GetRaft()) {
		m.KnownStarts = r.standing.Starts()
	}
}

// isPlainReplication is true of the messages that make up most of the traffic: acknowledgements, and
// appends with no Config. One with a Config may make its receiver a voter, who must know by then which
// starts the other voters have reported to.
func isPlainReplication(m *wire.RaftMessage) bool {
	isConfig := func(e *wire.RaftEntry) bool { return pb.EntryType(e.Type) == pb.EntryConfChangeV2 }
	kind := pb.MessageType(m.GetType())
	return kind == pb.MsgAppResp || kind == pb.MsgApp && !slices.ContainsFunc(m.Entries, isConfig)
}
