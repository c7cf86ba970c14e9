package replica

import (
	"slices"
	"time"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A task changes many times in its life, and the log has all those changes already. So a checkpoint may
// leave out the tasks that are still at work, and most are written once, when they have gone idle.
//
//	log:   ... mark ............ ahead ... applied
//	store: shows all entries     shows none
//	       up to here            after here
//
// The mark stays at the last checkpoint whose changes are all written. Whatever goes by the mark is
// therefore still right: the log is kept from there, a restart or a rewind folds it from there, and so do the
// receivers of a snapshot or of mended records, and a backup. Up to ahead, that fold passes over what a task
// shows already. A task is written as of one committed entry, so it shows each change wholly or not at all.
// journal/saving-once.md has the measurements.

const (
	// These bound how far the mark lags, and so how much a restart or a rewind folds again. That fold must
	// read each task that it meets, and after a power cut none is in the system's cache.
	mostUnsavedFor   = 10 * time.Second
	mostUnsavedBytes = 4 << 20
	// partialLevel is the first at which checkpoints may be partial. No entry of format 1, which cannot be
	// folded twice, comes after one of this level.
	partialLevel = 2
)

// A PartialSaver is a Machine that can put off the saving of recent changes.
type PartialSaver interface {
	// SavePart is Save, but may leave out changes that were made since the nth last call of either. It
	// returns the least n that covers those which it has left out.
	SavePart(b *storage.Batch, n int) (left int)
}

type partial struct {
	// earlier has the last checkpoints without a gap, from that of the mark on. It is empty if the next must be whole.
	earlier []pastCheckpoint
	left    int    // by the checkpoint under way
	logged  int    // bytes of the entries that were applied before the last checkpoint began
	wanted  uint64 // see SaveThrough
	givenUp bool   // see skipGivenUp
}

type pastCheckpoint struct {
	storage.Point
	config *wire.Config
	at     time.Duration
	logged int
}

// Repeating reports whether the store may show the next entry in part.
func (r *Replica) Repeating() bool { return r.applied.Index < r.ahead.Index }

// SaveThrough has the next checkpoint bring the mark to an index, or to the applied one if that is lower. It
// is for whoever would otherwise wait for the mark.
func (r *Replica) SaveThrough(index uint64) {
	r.partial.wanted = max(r.partial.wanted, min(index, r.applied.Index))
}

func (r *Replica) saveMachine(batch *storage.Batch, now time.Duration) {
	p := &r.partial
	machine, ok := r.machine.(PartialSaver)
	if !ok {
		r.machine.Save(batch)
		return
	}
	tooOld := func(c pastCheckpoint) bool {
		return now-c.at >= mostUnsavedFor || p.logged-c.logged >= mostUnsavedBytes || c.Index < max(p.wanted, r.config.Index)
	}
	p.earlier = slices.DeleteFunc(p.earlier, tooOld)
	p.left = machine.SavePart(batch, len(p.earlier))
}

// nextMark describes the store after a checkpoint whose batch holds tasks as of the applied entry.
func (r *Replica) nextMark() storage.Mark {
	p := &r.partial
	this := pastCheckpoint{r.applied, r.config, r.host.Now(), p.logged}
	p.earlier = append(p.earlier[len(p.earlier)-p.left:], this)
	whole := p.earlier[0]
	if p.left > 0 {
		r.ahead = r.applied
	}
	if r.level < partialLevel || r.applied.Index < r.ahead.Index {
		p.earlier = nil
	}
	return r.markAt(whole.Point, whole.config)
}

// committedThrough is the last entry of which the replica's tasks show anything, for a leader of a term.
func (r *Replica) committedThrough(term uint64) storage.Point {
	if r.ahead.Index > r.applied.Index && r.ahead.Term != 0 && r.ahead.Term <= term {
		return r.ahead
	}
	return r.applied
}

// skipGivenUp is for a leader whose first entry lies where its store shows older ones in part. Those were
// committed, so an operator has given them up, and no follower could come to the same tasks by this log. The
// replica does not serve. It saves all that it has under a mark beyond its log, and is opened again from
// there. Each follower then needs a snapshot.
func (r *Replica) skipGivenUp() {
	if r.saving || !r.InStep() || !r.leads() || r.applied.Term != r.term {
		return
	}
	r.logger.Warn("the state shows entries that the group has given up", "through", r.ahead.Index)
	beyond := storage.Point{Index: max(r.ahead.Index, r.log.Last().Index) + 1, Term: r.term}
	batch := r.state.NewBatch()
	r.machine.Save(batch)
	for r.jobs.underway(JobSave) {
		r.runJob(JobSave)
	}
	mark := r.markAt(beyond, r.config)
	r.host.Work(func() error { return r.state.Write(batch, mark) }, func() {})
	r.reopen("went on from after the entries that were given up")
}
