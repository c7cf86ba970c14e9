package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/raftdriver"
)

// A busy follower applies its entries in runs. A task's commands come a few milliseconds
// apart, so within a run all but the first find the task in the processor's cache. A run is
// also the most that this adds to the work of a new leader, about a millisecond.
const (
	runEvery = 40 * time.Millisecond
	runBytes = 192 << 10
)

type applyRuns struct {
	nextAt   time.Duration
	gathered int // bytes of entries since the last run
}

// delayCommit hides a leader's commit index until the next run is due.
//
// It never hides one beside a Config. Whoever holds a Config must know that the one before is
// committed, or it could be elected by voters who have long since left.
func (r *Replica) delayCommit(m *pb.Message) {
	changing := len(r.unapplied) > 0
	for _, e := range m.Entries {
		r.applyRuns.gathered += len(e.Data)
		changing = changing || e.GetType() == pb.EntryConfChangeV2
	}
	if m.GetCommit() <= r.applied.Index || changing {
		return
	}
	now := r.host.Now()
	runDue := now >= r.applyRuns.nextAt || r.applyRuns.gathered >= runBytes
	if runDue {
		r.applyRuns = applyRuns{nextAt: now + r.jitter(runEvery)}
	} else {
		raftdriver.HideCommit(m)
	}
}
