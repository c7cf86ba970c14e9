package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/raftdriver"
	"intentledger/internal/server/storage"
)

// unsynced is an append that is staged in the log. Its answer is Raft's responses, or else an Ack.
type unsynced struct {
	responses []*pb.Message
	ack       raftdriver.Ack

	last  storage.Point // The log's end, with the append.
	bytes int
}

// awaitSync follows the staging of entries.
func (r *Replica) awaitSync(entries []*pb.Entry, u unsynced) {
	for _, e := range entries {
		u.bytes += len(e.Data)
	}
	u.last = r.log.Last()
	r.unsynced, r.unsyncedBytes = append(r.unsynced, u), r.unsyncedBytes+u.bytes
	r.host.AfterSync(r.oldestIsSynced)
}

// answerOldest is what oldestIsSynced calls.
func (r *Replica) answerOldest() {
	u := r.unsynced[0]
	r.unsynced = withoutFirst(r.unsynced)
	if r.closed {
		return
	}
	r.synced, r.unsyncedBytes = u.last, r.unsyncedBytes-u.bytes
	r.standing.Synced()
	r.deliver(u.responses)
	if u.ack != (raftdriver.Ack{}) {
		r.respond(r.raft.Acknowledge(u.ack))
	}
	r.releaseAcks()
	r.writeCheckpointIfReady()
}

// withoutFirst keeps the memory of a short list. It does not move a long one, which a slow disk may leave.
func withoutFirst(list []unsynced) []unsynced {
	const short = 8
	if len(list) <= short {
		return slices.Delete(list, 0, 1)
	}
	list[0] = unsynced{}
	return list[1:]
}
