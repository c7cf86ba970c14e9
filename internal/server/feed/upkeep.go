package feed

import (
	"sort"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A leader takes the directory's settings over, and drops old batches. It does both with a command
// of its own, which holds the parts of a head that are to change.

// mostDrops are in one entry.
const mostDrops = 4096

// NewSettings returns a command for each of the directory's settings that the log lacks.
func (fs *Feeds) NewSettings(settings []*v1.StoredFeed) (commands []*wire.FeedHead) {
	for _, s := range settings {
		if f := fs.byNamespace[s.Namespace]; f == nil && s.KeepMs != 0 || f != nil && s.Version > f.head.Version {
			commands = append(commands, &wire.FeedHead{Namespace: s.Namespace, KeepMs: s.KeepMs, Version: s.Version})
		}
	}
	return commands
}

// Judge adds the outcome of such a command to an entry's items. A late one changes nothing.
func (fs *Feeds) Judge(items [][]byte, command *wire.FeedHead) [][]byte {
	was := fs.open(command.Namespace).head
	head := was.CloneVT()
	if command.Version > was.Version {
		head.KeepMs, head.Version = command.KeepMs, command.Version
		if was.KeepMs == 0 {
			head.Run = command.Version
		}
	}
	head.Dropped = max(was.Dropped, min(command.Dropped, was.Last))
	if head.EqualVT(was) {
		return items
	}
	return fs.log(items, &wire.FeedChange{Head: head, Drops: head.Dropped - was.Dropped})
}

// Stored describes the batches that are kept and that the store has. Another goroutine may read it.
func (f *Feed) Stored() *wire.FeedHead {
	head := f.head.CloneVT()
	head.Last = f.beforeRecent()
	return head
}

// Expired returns a command that drops the oldest of those batches, or nil if none is due. It reads the store.
func Expired(store ledger.Store, stored *wire.FeedHead, unixMs int64) *wire.FeedHead {
	isKept := func(i int) bool {
		var batch wire.FeedBatch
		_ = batch.UnmarshalVTUnsafe(store.Get(batchKey(stored.Namespace, stored.Dropped+1+uint64(i)))) // One that is of no use can go.
		return stored.KeepMs != 0 && len(batch.Events) > 0 && batch.Events[0].AtMs+int64(stored.KeepMs) > unixMs
	}
	if stored.Last <= stored.Dropped || isKept(0) {
		return nil
	}
	due := sort.Search(int(min(stored.Last-stored.Dropped, mostDrops)), isKept)
	return &wire.FeedHead{Namespace: stored.Namespace, Dropped: stored.Dropped + uint64(due)}
}
