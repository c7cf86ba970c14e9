package replica

import (
	"math"

	"go.etcd.io/raft/v3"

	"intentledger/internal/server/storage"
)

// TendLog says for how long the group's entries may be needed, so that the node's other groups do not wait for them.
// It gives up a snapshot for which the log has no more room.
func (r *Replica) TendLog() {
	need := storage.Brief
	switch pinned := r.sender.Pinned(); {
	case r.Damaged():
		need = storage.UntilMended
	case pinned == math.MaxUint64:
	case r.log.Overfills(pinned):
		r.logger.Warn("the log has no more room for a snapshot that is being pulled; it begins again")
		r.sender.Unpin()
	default:
		need = r.log.NeedForSnapshot(r.sender.PinnedBytes())
	}
	r.log.SetNeed(need)
}

// OutpacesRebuild reports that the group's new tasks must wait for a follower's pull.
func (r *Replica) OutpacesRebuild() bool { return r.sender.Outpaced() }

// Matched implements snapshot.Host.
func (h snapshotHost) Matched(follower uint64) (index uint64, leads bool) {
	if !h.r.running() || h.r.role != raft.StateLeader {
		return 0, false
	}
	progress := h.r.raft.Progress(follower)
	return progress.Match, progress.Next > 0 // A stranger's is 0.
}
