package replica

import "go.etcd.io/raft/v3"

// KeepsItsLog reports that the group's entries may be needed for long, so the node's other groups must not wait for them.
func (r *Replica) KeepsItsLog() bool { return r.Damaged() || r.sender.Open() }

// Matched implements snapshot.Host.
func (h snapshotHost) Matched(follower uint64) (index uint64, leads bool) {
	if !h.r.running() || h.r.role != raft.StateLeader {
		return 0, false
	}
	progress := h.r.raft.Progress(follower)
	return progress.Match, progress.Next > 0 // A stranger's is 0.
}
