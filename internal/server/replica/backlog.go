package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// Entries wait in memory until the log is synced, and so do the answers that promise them. Raft bounds that only for
// each group, and only the entries. So the node has a bound of its own, above which its replicas drop the messages
// that would add to the backlog. To their senders those were lost, and they send them again.
const (
	// backlogBytes is far more than a sound disk lets gather during one sync.
	backlogBytes = 32 << 20
	// A replica with no entry in the backlog may add to one that is this many times as large, so busy groups cannot shut it out.
	timesForFirstEntry = 8
	// A disk that has stalled gets this fraction.
	partWhenStalled = 32
)

// logHasRoom reports whether the replica may add to what waits for the node's disk.
func (r *Replica) logHasRoom() bool {
	limit := r.tuning.BacklogBytes
	switch {
	case r.host.TakesNothing():
		return false
	case r.host.DiskStalled():
		limit /= partWhenStalled
	case r.unsyncedBytes == 0:
		limit *= timesForFirstEntry
	}
	return r.host.LogBacklog() <= limit
}

// logIsFull keeps a leader from proposing. Its own entries may go as far as any replica's, since commits need not wait for its disk.
func (r *Replica) logIsFull() bool {
	return r.host.LogBacklog() > timesForFirstEntry*r.tuning.BacklogBytes
}

// awaitsSync reports whether a message's answer waits for the log.
func awaitsSync(m *wire.GroupMessage) bool {
	switch pb.MessageType(m.GetRaft().GetType()) {
	case pb.MsgApp, pb.MsgSnap, pb.MsgPreVote, pb.MsgVote:
		return true
	default:
		return m.GetAsk() != nil || m.GetEntryRequest() != nil
	}
}
