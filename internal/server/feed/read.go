package feed

import (
	"bytes"
	"cmp"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// What one partition does for a reader.

// Begin returns a new reader's place, given the last entry that is committed. It is nil until the store shows
// that the feed is on, since until then a later entry may have changes and no batch.
//
// A replay reads the tasks as of that entry or a later one. The batches after the place cover all later entries.
func (f *Feed) Begin(floor, committed uint64, skipReplay bool) *wire.FeedPlace {
	switch {
	case f.saved.GetRun() != f.head.Run:
		return nil
	case skipReplay:
		return &wire.FeedPlace{Run: f.head.Run, Floor: floor, After: f.head.Last}
	}
	return &wire.FeedPlace{Run: f.head.Run, Floor: floor, After: f.saved.Last, Replay: &wire.ReplayPlace{Index: committed}}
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
	next := func() []byte { return batchKey(stored.Namespace, page.Place.After+1) }
	store.Scan(next(), batchKey(stored.Namespace, stored.Last+1), func(key, batch []byte) bool {
		if !bytes.Equal(key, next()) {
			return false
		}
		page.Batch = append(page.Batch, batch...)
		page.Place.After++
		return len(page.Batch) < size
	})
}

// A TaskStore stands still while it is read.
type TaskStore interface {
	ledger.Store
	ScanKeys(lo, hi []byte, visit func(key []byte) bool)
}

// One page of a replay holds the state's lane for a few milliseconds.
const keysPerReplay, tasksPerReplay, historyBytesPerReplay = 8192, 256, 512 << 10

// Replay fills a page with events of a namespace's stored tasks.
func Replay(store TaskStore, tuning *ledger.Tuning, namespace string, page *wire.FeedPage) {
	at, room := page.Place.Replay, historyBytesPerReplay
	tasks, next := tasksFrom(store, namespace, at.Key)
	env := &ledger.Env{Store: store, Tuning: tuning}
	for _, key := range tasks {
		if prefix := ledger.TaskPrefix(key); !bytes.Equal(prefix, at.Key) {
			at.Key, at.Offset = prefix, 0
		}
		if room <= 0 {
			return
		}
		task, from := ledger.Open(env, key), at.Offset
		page.Batch, at.Offset = task.ReplayFeed(page.Batch, from, room)
		if room -= int(at.Offset - from); at.Offset < task.End() {
			return
		}
		task.Rest()
	}
	if at.Key, at.Offset = next, 0; next == nil {
		page.Place.Replay = nil
	}
}

// tasksFrom lists some of a namespace's tasks. next is where the following ones begin, or nil.
func tasksFrom(store TaskStore, namespace string, from []byte) (tasks []ledger.Key, next []byte) {
	var last []byte
	keys := 0
	from = []byte(cmp.Or(string(from), string(ledger.TaskTag)))
	store.ScanKeys(from, []byte{ledger.TaskTag + 1}, func(key []byte) bool {
		switch keys++; {
		case last == nil || !bytes.HasPrefix(key, last):
		case keys < keysPerReplay:
			return true
		default: // A big task has very many keys.
			next = append(bytes.Clone(last), 0xff)
			return false
		}
		task, _ := ledger.ParseTaskKey(key)
		if last = ledger.TaskPrefix(task); keys >= keysPerReplay || len(tasks) == tasksPerReplay {
			next = last
		} else if task.Namespace == namespace {
			tasks = append(tasks, task)
		}
		return next == nil
	})
	return tasks, next
}
