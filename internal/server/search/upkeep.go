package search

import (
	"bytes"
	"cmp"
	"slices"

	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A leader works on an index in steps. Each reads the store beside the loop, and its outcome goes through the log.

const (
	// Batches are sorted into a run once they have so many bytes, or are so many. Every search reads them until then.
	runBytes, batchesPerRun = 768 << 10, 8192
	// A step of a purge ends once it has read or rewritten so many bytes.
	purgeReadsBytes, purgeWritesBytes = 4 << 20, 512 << 10
)

// A Step returns the command that carries it out.
type Step func(store taskstore.KeyedStore, tuning *ledger.Tuning, stored *wire.FeedHead) *wire.FeedChange

// NextStep is nil if an index needs none. mayPurge lets erasures gather, since a purge reads all the runs.
func NextStep(f *feed.Feed, env *ledger.Env, mayPurge bool) Step {
	state, dropped, last := f.Progress()
	batches := uint64(batchesPerRun)
	if env.Tuning != nil {
		batches = cmp.Or(env.Tuning.IndexBatches, batches)
	}
	sortIsDue := state.GetUnsortedBytes() >= runBytes || last >= dropped+batches
	owesPurge := mayPurge && state.GetErasedIn() > state.GetPurged() && state.GetUnread() == nil
	switch {
	case state == nil || !f.RunIsSaved():
	case !f.StepsAreSaved() && (sortIsDue || state.Unread == nil):
	case state.Rules != Rules && env.Level >= wire.StatedLevel: // Until then, a leader with the old rules may follow.
		return readAgain
	case (sortIsDue || owesPurge && state.ErasedIn > dropped && state.PurgeAt == nil) && last > dropped:
		return sortBatches
	case state.Unread != nil:
		return readTasks
	case state.PurgeAt != nil || owesPurge && state.ErasedIn <= dropped:
		return purge
	}
	return nil
}

func stepFrom(stored *wire.FeedHead) *wire.FeedChange {
	return &wire.FeedChange{Head: &wire.FeedHead{Namespace: stored.Namespace, Run: stored.Run, Index: stored.Index.CloneVT()}}
}

// readAgain has every task read by the present rules. The old postings stay, and cost at most a needless read.
func readAgain(_ taskstore.KeyedStore, _ *ledger.Tuning, stored *wire.FeedHead) *wire.FeedChange {
	step := stepFrom(stored)
	step.Head.Index.Rules, step.Head.Index.Unread = Rules, &wire.ReplayPlace{}
	return step
}

// readTasks takes in the tasks from before the index.
func readTasks(store taskstore.KeyedStore, tuning *ledger.Tuning, stored *wire.FeedHead) *wire.FeedChange {
	step := stepFrom(stored)
	at := step.Head.Index.Unread
	tasks, next := taskstore.TasksFrom(store, wire.IndexedNamespace(stored.Namespace), at.Key)
	step.Head.Index.Unread = feed.Walk(store, tuning, at, tasks, next, func(task *ledger.Task, from uint64, size int) uint64 {
		return task.Mentions(from, size, func(_ uint64, m ledger.Mention) {
			step.Batch = appendPostings(step.Batch, task.Key(), m)
		})
	})
	return step
}

func sortBatches(store taskstore.KeyedStore, _ *ledger.Tuning, stored *wire.FeedHead) *wire.FeedChange {
	step := stepFrom(stored)
	var all []posting
	feed.ScanBatches(store, stored, func(number uint64, batch []byte) bool {
		for i := range len(batch) / postingBytes {
			all = append(all, postingAt(batch, i))
		}
		step.Head.Dropped, step.SortedBytes = number, step.SortedBytes+uint64(len(batch))
		return step.SortedBytes < 2*runBytes
	})
	if step.SortedBytes < 2*runBytes {
		step.Head.Dropped = stored.Last
	}
	slices.SortFunc(all, func(a, b posting) int {
		if a.term != b.term {
			return cmp.Compare(a.term, b.term)
		}
		return cmp.Compare(a.task, b.task)
	})
	all = slices.Compact(all)
	for i, p := range all {
		if i == 0 || bucketOf(p.term) != bucketOf(all[i-1].term) {
			step.Records = append(step.Records, &wire.FeedRecord{Key: runKey(stored.Namespace, bucketOf(p.term), step.Head.Dropped)})
		}
		last := step.Records[len(step.Records)-1]
		last.Value = p.appendTo(last.Value)
	}
	return step
}

// purge takes erased tasks out of some runs. A run's number is that of its last batch, so the erasures up to Purging
// follow all their tasks' postings. The last step reaches the erasures' own bucket, and so takes those out too.
func purge(store taskstore.KeyedStore, _ *ledger.Tuning, stored *wire.FeedHead) *wire.FeedChange {
	step, name := stepFrom(stored), stored.Namespace
	state, erased, read, written := step.Head.Index, map[uint64]bool{}, 0, 0
	if state.PurgeAt == nil {
		state.PurgeAt, state.Purging = runKey(name, 0, 0), stored.Dropped
	}
	from, end := state.PurgeAt, runKey(name, erasedBucket, state.Purging+1)
	store.Scan(runKey(name, erasedBucket, 0), end, func(_, run []byte) bool {
		for i := range len(run) / postingBytes {
			erased[postingAt(run, i).task] = true
		}
		return true
	})
	state.PurgeAt = nil
	store.Scan(from, end, func(key, run []byte) bool {
		if read >= purgeReadsBytes || written >= purgeWritesBytes {
			state.PurgeAt = bytes.Clone(key)
			return false
		}
		kept := make([]byte, 0, len(run))
		for i := range len(run) / postingBytes {
			if p := postingAt(run, i); !erased[p.task] {
				kept = p.appendTo(kept)
			}
		}
		if read += len(run); len(kept) < len(run) {
			step.Records, written = append(step.Records, &wire.FeedRecord{Key: bytes.Clone(key), Value: kept, Erases: true}), written+len(key)+len(kept)
		}
		return true
	})
	if state.PurgeAt == nil {
		state.Purged = state.Purging
	}
	return step
}
