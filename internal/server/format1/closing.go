package format1

import (
	"cmp"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// unwindEffects is how many effects one command looks at.
const unwindEffects = 128

func (x *ruling) close(r *v1.CloseTaskRequest, actor string) {
	if x.closure != nil {
		return
	}
	w := x.newFact(factClosed)
	w.bool(r.Cancel)
	w.uint(r.RetentionMs)
	w.text(actor)
	w.text(r.Note)
	x.record(w, nil)
	for _, began := range slices.Sorted(maps.Keys(x.attempts)) {
		if s := x.attempts[began]; s.began == began {
			x.endAttempt(s, causeClosed, nil)
		}
	}
	x.unwind()
}

// unwind does what a closed task's state asks for, and follows each change to it.
func (x *ruling) unwind() {
	if x.closure == nil {
		return
	}
	for _, c := range x.unresolvedByAge() {
		stays := !x.closure.cancel || c.flags.has(flagKept)
		if c.state == found && stays {
			x.recordMoveOfClose(x.commitMove(c, 0, causeClosed))
		}
	}
	if !x.closure.cancel {
		return
	}
	if c := x.nextToCancel(); c != nil {
		x.recordMoveOfClose(x.move(c, cancelling, causeClosed))
	}
}

func (t *task) unresolvedByAge() []*claim {
	return slices.SortedFunc(maps.Keys(t.unresolved), func(a, b *claim) int { return cmp.Compare(a.at, b.at) })
}

// nextToCancel returns nil if there is none, or none yet. A claim that was never committed
// counts as newer than every commit, and one in doubt holds up all that are older.
func (x *ruling) nextToCancel() *claim {
	var newest *claim
	for _, c := range x.unresolvedByAge() {
		switch c.state {
		case cancelling:
			return nil
		case inDoubt, found:
			newest = c
		}
	}
	switch {
	case newest == nil:
		return x.nextCommitToCancel()
	case newest.state == found:
		return newest
	}
	return nil
}

// nextCommitToCancel moves the cursor back to a commit that can be cancelled, or by unwindEffects.
func (x *ruling) nextCommitToCancel() (next *claim) {
	start := x.closure.cursor
	cursor, kept := start, uint64(0)
	for ; cursor > 0 && start-cursor < unwindEffects; cursor-- {
		e := x.effects[cursor-1]
		if e.undone || e.claim.state != committed {
			continue
		}
		if !e.claim.flags.has(flagKept) {
			next = e.claim
			break
		}
		kept++
	}
	if cursor != start {
		w := x.newFact(factPassed)
		w.uint(cursor)
		w.uint(kept)
		x.record(w, nil)
	}
	return next
}

func (x *ruling) upkeep() {
	x.unwind()
	if x.dueToShrink() {
		x.facts = x.tombstone()
		*x.task = task{shrunk: true}
	}
}

// dueToShrink is never true of a command that has recorded a fact, which restarts the retention period.
func (x *ruling) dueToShrink() bool {
	cl := x.closure
	if cl == nil || cl.retentionMs == 0 || cl.cursor > 0 || x.nowMs() < cl.changedMs+int64(cl.retentionMs) {
		return false
	}
	for _, c := range x.claims {
		if c.state.pending() || c.state == duplicate || c.flags.has(flagWatched) {
			return false
		}
	}
	return true
}

func (x *ruling) tombstone() []byte {
	cl := x.closure
	w := &writer{data: []byte{tombstoneTag}}
	w.int(x.bornMs)
	w.int(x.unixMs)
	w.uint(uint64(len(x.claims)))
	w.uint(uint64(len(x.effects)))
	w.bool(cl.cancel)
	w.uint(cl.retentionMs)
	w.text(cl.actor)
	w.text("") // The note is erased.
	w.int(cl.closedMs)
	w.int(cl.changedMs)
	w.uint(cl.cursor)
	w.uint(cl.cancelled)
	w.uint(cl.kept)
	return w.data
}
