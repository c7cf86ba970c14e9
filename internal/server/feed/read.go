package feed

import (
	"encoding/binary"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// What one partition does for a reader.

// Begin returns a new reader's place, given the last entry that is committed. It is nil until RunIsSaved.
//
// A replay reads the tasks as of that entry or a later one. The batches after the place cover all later entries.
func (f *Feed) Begin(floor, committed uint64, skipReplay bool) *wire.FeedPlace {
	switch {
	case !f.RunIsSaved():
		return nil
	case skipReplay:
		return &wire.FeedPlace{Run: f.head.Run, Floor: floor, After: f.head.Last}
	}
	return &wire.FeedPlace{Run: f.head.Run, Floor: floor, After: f.saved.Last, Replay: &wire.ReplayPlace{Index: committed}}
}

// Covers reports whether the kept batches have every event from a time on.
func (f *Feed) Covers(fromMs int64) bool {
	return f.head.WholeAfterMs != 0 && fromMs > f.head.WholeAfterMs
}

// AllKept is the place of a survey that reads those.
func (f *Feed) AllKept(floor uint64) *wire.FeedPlace {
	return &wire.FeedPlace{Run: f.head.Run, Floor: floor, After: f.LastDropped(), Until: f.head.Last}
}

// LastDropped also counts the batches that an archive has yet to delete. They may be from another history.
func (f *Feed) LastDropped() uint64 {
	return max(f.head.Dropped, f.head.Archive.GetDropped()-f.head.Archive.GetSkipped())
}

// Lost says why a reader cannot go on from a place, if it cannot. Every loss of writes begins a hold, and so changes the floor.
func (f *Feed) Lost(place *wire.FeedPlace, floor uint64) v1.ReplayReason {
	switch {
	case place.Floor != floor || place.After > f.head.Last:
		return v1.ReplayReason_REPLAY_REASON_RESTORED
	case place.Run != f.head.Run || place.After < f.head.Dropped:
		return v1.ReplayReason_REPLAY_REASON_EXPIRED
	}
	return v1.ReplayReason_REPLAY_REASON_UNSPECIFIED
}

// ReadRecent fills a page from memory. It returns false if the next batch is only in the store.
func (f *Feed) ReadRecent(page *wire.FeedPage, size int) bool {
	if page.Place.After < f.beforeRecent() {
		return false
	}
	for page.Place.After < f.head.Last && len(page.Batch) < size {
		page.Batch = append(page.Batch, f.recent[page.Place.After-f.beforeRecent()]...)
		page.Place.After++
	}
	page.More = page.Place.After < f.head.Last
	return true
}

// ReadStored fills a page from the store. It stops at a batch that has been dropped meanwhile.
func ReadStored(store ledger.Store, stored *wire.FeedHead, page *wire.FeedPage, size int) {
	ScanBatches(store, &wire.FeedHead{Namespace: stored.Namespace, Dropped: page.Place.After, Last: stored.Last}, func(number uint64, batch []byte) bool {
		if number != page.Place.After+1 {
			return false
		}
		page.Batch, page.Place.After = append(page.Batch, batch...), number
		return len(page.Batch) < size
	})
}

// ScanBatches visits the stored batches after Dropped and up to Last, until visit returns false.
func ScanBatches(store ledger.Store, stored *wire.FeedHead, visit func(number uint64, batch []byte) bool) {
	if stored.Last > stored.Dropped {
		store.Scan(batchKey(stored.Namespace, stored.Dropped+1), batchKey(stored.Namespace, stored.Last+1), func(key, batch []byte) bool {
			return visit(binary.BigEndian.Uint64(key[len(key)-8:]), batch)
		})
	}
}

// Replay fills a page with events of a namespace's stored tasks.
func Replay(store taskstore.KeyedStore, tuning *ledger.Tuning, namespace string, page *wire.FeedPage) {
	tasks, next := taskstore.TasksFrom(store, namespace, page.Place.Replay.Key)
	page.Place.Replay = Walk(store, tuning, page.Place.Replay, tasks, next, func(task *ledger.Task, from uint64, size int) (end uint64) {
		page.Batch, end = task.ReplayFeed(page.Batch, from, size)
		return end
	})
}

// Walk moves a place on with ledger.WalkAmong. It returns nil at the end.
func Walk(store ledger.Store, tuning *ledger.Tuning, at *wire.ReplayPlace, tasks []ledger.Key, next []byte,
	read func(task *ledger.Task, from uint64, size int) (end uint64),
) *wire.ReplayPlace {
	then := ledger.WalkAmong(store, tuning, tasks, next, ledger.WalkPlace{Key: at.Key, Offset: at.Offset}, read)
	if at.Key, at.Offset = then.Key, then.Offset; then.Key == nil {
		return nil
	}
	return at
}
