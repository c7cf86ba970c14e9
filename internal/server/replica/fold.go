package replica

import (
	"fmt"
	"iter"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/storage"
)

// A leader's machine runs ahead of the commit. If the entries that it judged are then overwritten,
// its memory holds what never happened. The replica rewinds: the machine goes back to the store,
// which only ever shows committed entries, and folds the log again from there.
type folding struct {
	// stale is set from the start of a rewind to its end, and while the replica is damaged. It goes on
	// in Raft meanwhile, but its machine is given nothing, and is not saved.
	stale bool
	// ahead is the last entry that the store may show in part, after a partial checkpoint or in records from
	// a peer. Beyond it, an entry that does not fit the state is an error. Its term is 0 after mending.
	ahead storage.Point

	// forgotten is the end of the log at the last rewind. Entries of this leader's that are still on
	// their way are no longer in memory, so it must not judge before they are applied.
	forgotten storage.Point
	level     uint32 // the highest that the machine has met
	failure   error  // why the replica has stopped for good

	prefetching bool   // The next entry waits for the machine's Prefetch.
	prefetched  uint64 // the last entry that has been offered to it
}

// A Prefetcher is a Machine that can read what Fold needs beside the loop.
type Prefetcher interface {
	// NeedsPrefetch spares most entries the allocations of a Prefetch.
	NeedsPrefetch(next []byte) bool
	// Prefetch is given the committed entries, from the next to be folded. If that one needs reads,
	// it returns true, and calls ready later. Fold must work all the same if it comes sooner.
	Prefetch(entries iter.Seq[[]byte], ready func()) (waits bool)
}

// waitsForReads reports whether the next entry would have to read the store on the loop.
func (r *Replica) waitsForReads() bool { return r.Loading() || r.prefetching }

func (r *Replica) readyToApply(next *pb.Entry) bool {
	if !r.waitsForReads() {
		r.prefetch(next)
	}
	return !r.waitsForReads()
}

// prefetch offers an entry only once, so that it is folded even if the machine has lost what it read.
func (r *Replica) prefetch(next *pb.Entry) {
	machine, ok := r.machine.(Prefetcher)
	willFold := len(r.proposals) == 0 && !r.stale
	if !ok || !willFold || next.GetIndex() == r.prefetched || !hasFacts(next) {
		return
	}
	r.prefetched = next.GetIndex()
	r.prefetching = machine.NeedsPrefetch(next.Data) && machine.Prefetch(r.committedFacts, func() { r.prefetching = false })
}

func (r *Replica) committedFacts(yield func([]byte) bool) {
	for _, batch := range r.committed {
		for _, e := range batch.entries {
			if hasFacts(e) && !yield(e.Data) {
				return
			}
		}
	}
}

func hasFacts(e *pb.Entry) bool {
	return e.GetType() == pb.EntryNormal && len(e.Data) > 0 && !facts.IsFormat1(e.Data)
}

// InStep reports whether the machine holds exactly the applied entries.
func (r *Replica) InStep() bool {
	return !r.stale && !r.Loading() && len(r.proposals) == 0 && !r.closed
}

func (r *Replica) apply(e *pb.Entry) {
	if len(r.proposals) > 0 && r.proposals[0].term != e.GetTerm() {
		r.rewind()
		if r.closed {
			return
		}
	}
	r.applied = storage.Point{Index: e.GetIndex(), Term: e.GetTerm()}
	r.noteUnsaved(e)
	if r.leads() && e.GetTerm() == r.term && e.GetIndex() <= r.ahead.Index && !r.Damaged() {
		r.partial.givenUp = true
	}
	switch {
	case e.GetType() == pb.EntryConfChangeV2:
		r.applyConfig(e)
	case len(r.proposals) > 0:
		r.level = max(r.level, facts.LevelOf(e.Data))
		r.noteWait(&r.proposals[0])
		r.commitProposal(len(e.Data))
	case !r.stale:
		r.fold(e)
	}
	r.serveIfReady()
	if r.role != raft.StateLeader {
		// One that lags far behind reads its entries back, rather than hold them all.
		r.log.Release(max(r.applied.Index, r.synced.Index-min(r.synced.Index, maxInflightMessages)))
	}
}

// fold gives the machine a committed entry that it has not judged.
func (r *Replica) fold(e *pb.Entry) {
	if e.GetType() != pb.EntryNormal || len(e.Data) == 0 { // A leader's first entry is empty.
		return
	}
	if !facts.IsFormat1(e.Data) && !r.meetLevel(facts.LevelOf(e.Data)) {
		return
	}
	mayRepeat := e.GetIndex() <= r.ahead.Index
	if mayRepeat && facts.IsFormat1(e.Data) {
		r.startRenewal(r.ahead.Index) // Commands mean something else in a later state.
		return
	}
	if err := r.machine.Fold(e.GetTerm(), e.Data, mayRepeat); err != nil {
		r.stop(fmt.Errorf("entry %d does not fit its state: %w", e.GetIndex(), err))
	}
}

// meetLevel stops the replica, and returns false, at a level that this release cannot read.
func (r *Replica) meetLevel(level uint32) bool {
	if !r.host.Knows(level) {
		r.stop(fmt.Errorf("its group is at level %d, which this release does not know", level))
		return false
	}
	r.level = max(r.level, level)
	return true
}

// stop takes the replica out of its group, and leaves its disk as it is.
func (r *Replica) stop(why error) {
	r.logger.Error("this replica stops, and changes nothing", "because", why)
	r.failure = why
	r.Close()
	r.host.LeaderChanged(r)
}

func (r *Replica) rewind() {
	r.dropUncommitted()
	r.stale = true
	r.refold()
}

// dropUncommitted gives up what the machine judged, and a checkpoint that waits for it.
func (r *Replica) dropUncommitted() {
	r.stopServing()
	r.proposals, r.forgotten = nil, r.log.Last()
	r.queued.Deposed()
	r.saving, r.unwritten = r.writing, nil
	r.partial.earlier, r.partial.left = nil, 0
	clear(r.jobs[:])
}

// refold starts the end of a rewind, unless the store is about to change. It is then called again.
func (r *Replica) refold() {
	if !r.stale || r.writing || !r.running() || r.Damaged() || r.jobs.underway(jobRefold) {
		return
	}
	r.logger.Info("folding the log again", "from", r.saved+1, "to", r.applied.Index)
	r.machine.Forget()
	next := r.saved + 1
	// Entries that are applied meanwhile are not folded, since the replica is stale. This catches up with them.
	r.Start(jobRefold, func() (done bool) {
		if next <= r.applied.Index && !r.Damaged() {
			r.fold(r.loggedEntry(next))
			next++
			return false
		}
		r.stale = r.Damaged()
		r.serveIfReady()
		return true
	})
}

func (r *Replica) loggedEntry(index uint64) *pb.Entry {
	entries, err := r.log.Entries(index, index+1, 0)
	if err != nil {
		panic(fmt.Errorf("group %d, entry %d: %w", r.group, index, err))
	}
	return entries[0]
}
