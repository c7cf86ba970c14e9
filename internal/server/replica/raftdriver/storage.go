package raftdriver

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Log is a group's log, staged entries included. The first four methods are as in raft.Storage.
type Log interface {
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
	Term(index uint64) (uint64, error)
	Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error)
	HardState() (term, vote, commit uint64)
}

// Replica is the driver's owner. Its methods run in the middle of the driver's, and must not call those.
type Replica interface {
	// Wake asks for a call of Ready.
	Wake()
	// DiskStalled reports that a write has been out for too long.
	DiskStalled() bool
	// VotersSettled reports that Raft has one set of voters, and that the log holds no change of them that is unapplied.
	VotersSettled() bool
	// Snapshot is as in raft.Storage.
	Snapshot() (*pb.Snapshot, error)
	// ReadableBefore returns hi, or the index of the first entry from lo on whose data is lost.
	ReadableBefore(lo, hi uint64) uint64
	// OldThrough is the last entry that only a follower who is catching up can lack.
	OldThrough() uint64
	// MayCopy reports whether old entries may be sent now, and Copied how many bytes were.
	MayCopy() bool
	Copied(size int)
}

// libraryStorage implements raft.Storage.
type libraryStorage struct {
	Log
	driver  *Driver
	members *pb.ConfState
}

func (s libraryStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	term, vote, commit := s.HardState()
	return &pb.HardState{Term: &term, Vote: &vote, Commit: &commit}, s.members, nil
}

// LastIndex hides the entries that the library has yet to be shown.
func (s libraryStorage) LastIndex() (uint64, error) {
	if unshown := s.driver.lead.unshown + len(s.driver.follow.unshown); unshown > 0 {
		return s.driver.last.index - uint64(unshown), nil
	}
	return s.Log.LastIndex()
}

func (s libraryStorage) Snapshot() (*pb.Snapshot, error) { return s.driver.replica.Snapshot() }

// Entries departs from raft.Storage in two ways.
//
// It calls a lost entry compacted, so that a follower who needs it is offered a snapshot.
//
// It may return no entries and no error, though the contract demands at least one. That is how
// catching up is paced: the library would send as fast as the follower acknowledges, and a full
// append for every heartbeat that the follower had let pile up. When sending, the library takes no
// entries to mean "not now". When applying or campaigning it would panic, but it then asks only for
// entries beyond those that it counts as applied. That count trails the replica's within a batch.
func (s libraryStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	d := s.driver
	hi = d.replica.ReadableBefore(lo, hi)
	if hi == lo {
		return nil, raft.ErrCompacted
	}
	forCatchingUp := lo <= d.replica.OldThrough() && lo <= d.node.BasicStatus().Applied
	if !forCatchingUp {
		return s.Log.Entries(lo, hi, maxSize)
	}
	if !d.replica.MayCopy() {
		d.withheld = true
		return nil, nil
	}
	entries, err := s.Log.Entries(lo, hi, maxSize)
	size := 0
	for _, e := range entries {
		size += len(e.Data)
	}
	d.replica.Copied(size)
	return entries, err
}

// Withheld reports whether a follower waits for ResumeAppends.
func (d *Driver) Withheld() bool { return d.withheld }
