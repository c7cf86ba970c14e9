package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower that was away is sent its entries at a pace that leaves the leader's loop and
// links to clients. Raft would send as fast as it acknowledges, and a full append in answer
// to every heartbeat that it had let pile up.
const (
	// A leader that cannot commit without that follower pays this much less for each byte.
	urgency     = 8
	urgentAfter = 100 * time.Millisecond
	// A follower that is this many entries short of the commit index is catching up.
	farBehind = 256
)

type catchUp struct {
	heldBack     bool   // some follower is owed entries
	leaderCommit uint64 // as of the last append
}

// Entries serves applying, campaigning and sending. Only the sending takes none as "not now", and
// only it asks for what Raft counts as applied. That count trails the replica's within a batch.
func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	r := s.r
	hi = r.readableBefore(lo, hi)
	if hi == lo {
		return nil, raft.ErrCompacted // The state shows that entry, so Raft can offer a snapshot.
	}
	if lo > r.appliedAtBeat || lo > r.raft.BasicStatus().Applied {
		return s.GroupLog.Entries(lo, hi, maxSize)
	}
	if !r.host.MayCopy() {
		r.heldBack = true
		return nil, nil
	}
	entries, err := s.GroupLog.Entries(lo, hi, maxSize)
	size := 0
	for _, e := range entries {
		size += len(e.Data)
	}
	r.copied(size)
	return entries, err
}

func (r *Replica) copied(size int) {
	if !r.serving || len(r.proposals) > 0 && r.host.Now()-r.proposals[0].at > urgentAfter {
		size /= urgency
	}
	r.host.Copied(size)
}

// resumeCatchUp has Raft try again, which it does whenever a follower answers a heartbeat.
func (r *Replica) resumeCatchUp(now time.Duration) {
	if !r.heldBack || !r.host.MayCopy() {
		return
	}
	r.heldBack = false
	for _, id := range r.placement.Holders() {
		if id != r.self && now-r.followerHeard[id] < 2*heartbeatEvery && r.progress(id).Match < r.appliedAtBeat {
			r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &id, Term: new(r.term)})
		}
	}
}

// CatchingUp reports whether the replica is busy with what it missed.
func (r *Replica) CatchingUp() bool {
	return r.pull != nil || r.leader != 0 && r.leaderCommit > r.applied.Index+farBehind
}
