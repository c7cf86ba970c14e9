package ledger

import "intentledger/internal/server/ledger/taskstore"

// What package mend needs in order to take a damaged task apart, and put it together again.

// Rebuild writes all the records of a task from its whole history, or from its tombstone. It
// reads no store, so it may run beside the loop, and the task's old records must be gone.
func Rebuild(env Env, key Key, history []byte, w Writer) error {
	return taskstore.CatchCorruption(func() error {
		t := New(&Env{Cluster: env.Cluster, Tuning: env.Tuning, Store: emptyStore{}}, key)
		if err := t.Follow(0, history); err != nil {
			return err
		}
		t.Save(w)
		return nil
	})
}

// A Rebuilder is Rebuild for a history that comes in parts. It holds no more of the task than a follower does.
type Rebuilder struct{ task *Task }

// NewRebuilder takes a store that has none of the task's records, but for its chunks.
func NewRebuilder(env Env, key Key, store Store) Rebuilder {
	return Rebuilder{New(&Env{Cluster: env.Cluster, Tuning: env.Tuning, Store: store}, key)}
}

// Add folds the next chunks, and writes the records that follow from them. The caller writes the chunks.
// The store must show both before the next call.
func (r Rebuilder) Add(chunks []byte, last bool, w Writer) error {
	return taskstore.CatchCorruption(func() error {
		t := r.task
		if t.End() > 0 {
			t.Saved()
		}
		if err := t.Follow(t.End(), chunks); err != nil {
			return err
		}
		t.enter()
		defer t.leave()
		t.saveHistory(noChunks{w})
		// A chunk may end among the facts of one command, and no task is loaded from a summary that does.
		if t.archivist().summaryDue() || last && t.summarized() > 0 {
			t.archivist().spill(w)
		}
		if last {
			t.archivist().saveUpkeep(w)
		}
		return nil
	})
}

type noChunks struct{ Writer }

func (noChunks) PutLasting([]byte, [][]byte) {}

type emptyStore struct{}

func (emptyStore) Get([]byte) []byte                              { return nil }
func (emptyStore) Scan(_, _ []byte, _ func(_, _ []byte) bool)     {}
func (emptyStore) ScanBack(_, _ []byte, _ func(_, _ []byte) bool) {}

// Shows reports whether the task has what another copy exported from an offset.
func (t *Task) Shows(from uint64, facts []byte) bool {
	return t.Shrunk() || !taskstore.IsTombstone(facts) && from+uint64(len(facts)) <= t.End()
}

// Relist follows a Save, when the store's list for upkeep may be from another time than the task.
// A missing key there would keep the task from ever shrinking, or its deadline from passing.
func (t *Task) Relist(w Writer) {
	if t.rests() || t.closure == nil && t.due == nil && t.upkeepMs == 0 {
		return
	}
	const whileStalled = 1
	w.Delete(taskstore.UpkeepKey(whileStalled, t.key))
	w.Delete(taskstore.UpkeepKey(t.shrinksAtMs(), t.key))
	w.Delete(taskstore.UpkeepKey(t.due.GetDeadline().GetAtMs(), t.key))
	if t.upkeepMs != 0 {
		w.Put(taskstore.UpkeepKey(t.upkeepMs, t.key), nil)
	}
}
