package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/replica/raftdriver"
)

// This file carries the entries of a steady group, for which Raft makes no Ready. See package raftdriver.

// propose appends an entry to a leader's log, and sends it.
func (r *Replica) propose(data []byte) error {
	entries, ack, ok := r.raft.LeadDirectly(data)
	if !ok {
		return r.raft.Propose(data)
	}
	for m := range r.raft.Appends {
		r.sendRaft(m)
	}
	r.storeDirectly(entries, ack)
	return nil
}

// storeDirectly is store for entries that change neither the term nor the members.
func (r *Replica) storeDirectly(entries []*pb.Entry, ack raftdriver.Ack) {
	r.log.Together(func() {
		r.log.Append(entries)
		r.standing.Appended()
	})
	r.awaitSync(entries, unsynced{ack: ack})
}

// takeCommitted queues the entries that a leader's majority has acknowledged.
func (r *Replica) takeCommitted() {
	entries := r.raft.TakeCommitted()
	if len(entries) == 0 {
		return
	}
	status := r.raft.BasicStatus()
	r.log.SetHardState(status.GetTerm(), status.GetVote(), entries[len(entries)-1].GetIndex())
	r.committed = append(r.committed, committedBatch{entries: entries})
}
