package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/storage"
)

// A backup is fed from the store and from the committed log, never from the machine, whose memory
// runs ahead of the commit on a leader. Both are read on the state lane.

// logPageBytes bounds the time for which a page of the log holds the lane.
const logPageBytes = 1 << 20

// ErrNotExtended means that a backup holds a write that the group does not.
var ErrNotExtended = errors.New("the backup has writes that the cluster lacks")

// Random draws a number from the host's source.
func (r *Replica) Random() uint64 { return r.host.Rand().Uint64() }

// Unsaved is the size of the applied entries that wait for a checkpoint.
func (r *Replica) Unsaved() int {
	if !r.running() || r.saved == r.applied.Index { // None is coming, as after a snapshot.
		return 0
	}
	return r.unsaved
}

// CheckReached returns ErrNotExtended if an index that was once committed no longer is. Only a
// machine's Read may call it, since a deposed leader may be behind.
func (r *Replica) CheckReached(index uint64) error {
	if index > r.applied.Index {
		return fmt.Errorf("%w: the backup has the log up to entry %d, and the log ends at %d", ErrNotExtended, index, r.applied.Index)
	}
	return nil
}

// ReadStore runs read on the lane, and then done on the loop. The store is written only on that
// lane, so it stands still meanwhile.
func (r *Replica) ReadStore(read func(*storage.GroupState), done func()) {
	r.host.Work(func() error {
		read(r.state)
		return nil
	}, done)
}

// ReadLog gives done a page of the committed entries that follow a position, or ErrNotExtended.
// Only a machine's Read may call it.
func (r *Replica) ReadLog(after *v1.LogPosition, done func(*v1.ReadLogResponse, error)) {
	if err := r.CheckReached(after.GetIndex()); err != nil {
		done(nil, err)
		return
	}
	committed := r.applied.Index
	var excerpt *storage.Excerpt
	var err error
	// A compaction between the check and the excerpt would leave a gap in the backup.
	r.log.Together(func() { excerpt, err = r.excerptFrom(after, committed) })
	switch {
	case errors.Is(err, ErrNotExtended):
		done(nil, err)
		return
	case err != nil:
		done(&v1.ReadLogResponse{Compacted: true}, nil)
		return
	}
	var page *v1.ReadLogResponse
	r.host.Work(func() error {
		page, err = logPage(excerpt, after, committed)
		return nil
	}, func() { done(page, err) })
}

// excerptFrom includes the entry at the position, for its checksum, unless the log starts after it.
func (r *Replica) excerptFrom(at *v1.LogPosition, last uint64) (*storage.Excerpt, error) {
	term, err := r.log.Term(at.GetIndex())
	if err != nil {
		return nil, err
	}
	if term != at.GetTerm() {
		return nil, otherEntry(at)
	}
	first, _ := r.log.FirstIndex()
	return r.log.Excerpt(max(first, at.GetIndex()), last, logPageBytes), nil
}

func logPage(excerpt *storage.Excerpt, after *v1.LogPosition, committed uint64) (*v1.ReadLogResponse, error) {
	entries, ok := excerpt.Read()
	if !ok {
		return &v1.ReadLogResponse{Compacted: true}, nil
	}
	page := &v1.ReadLogResponse{Last: after}
	for _, e := range entries {
		switch {
		case e.GetIndex() == after.GetIndex():
			if after.Checksum != 0 && after.Checksum != xxhash.Sum64(e.Data) {
				return nil, otherEntry(after)
			}
			page.SamePast = after.Checksum != 0 && stamped(e)
		case !judged(e):
		case facts.IsFormat1(e.Data): // It holds commands. Their facts are only in the store.
			return &v1.ReadLogResponse{Compacted: true}, nil
		default:
			page.Entries = append(page.Entries, e.Data)
		}
	}
	if len(entries) == 0 {
		page.Current = after.GetIndex() == committed
		return page, nil
	}
	last := entries[len(entries)-1]
	page.Current = last.GetIndex() == committed
	if page.Current {
		last = restingPlace(entries)
	}
	page.Last = &v1.LogPosition{Index: last.GetIndex(), Term: last.GetTerm(), Checksum: xxhash.Sum64(last.Data)}
	if judged(last) {
		page.Last.Stamp = stampOf(last.Data)
	}
	return page, nil
}

// restingPlace picks the entry after which a backup that has all of these should go on. Raft's own entries
// have no stamp, so a backup that stopped at one would have to compare all tasks after the next election.
func restingPlace(entries []*pb.Entry) *pb.Entry {
	for _, e := range slices.Backward(entries) {
		if stamped(e) {
			return e
		}
		if judged(e) {
			break
		}
	}
	return entries[len(entries)-1]
}

// judged tells a machine's entries from Raft's own.
func judged(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) > 0 }

func stamped(e *pb.Entry) bool { return judged(e) && facts.HasStamp(e.Data) }

func otherEntry(at *v1.LogPosition) error {
	return fmt.Errorf("%w: entry %d of the log is not the one that was copied", ErrNotExtended, at.GetIndex())
}
