package feed

import (
	"math"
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
func (fs *Feeds) NewSettings(settings []*v1.StoredFeed) (commands []*wire.FeedChange) {
	for _, s := range settings {
		if f := fs.byNamespace[s.Namespace]; f == nil && s.KeepMs != 0 || f != nil && s.Version > f.head.Version {
			commands = append(commands, &wire.FeedChange{Head: &wire.FeedHead{Namespace: s.Namespace, KeepMs: s.KeepMs, Version: s.Version}})
		}
	}
	return commands
}

// Judge adds the outcome of such a command to an entry's items. A late one changes nothing.
func (fs *Feeds) Judge(items [][]byte, command *wire.FeedChange, unixMs int64) [][]byte {
	items = fs.Seal(items, unixMs)
	asked := command.Head
	was := fs.open(asked.Namespace).head
	head := was.CloneVT()
	if asked.Version > was.Version {
		items = fs.Stamped(items, unixMs)
		takeSetting(head, asked, fs.ceiling.latestMs)
	}
	if asked.Index != nil {
		if was.Index == nil || asked.Run != was.Run || asked.Index.Steps != was.Index.Steps {
			return items
		}
		takeStep(head, command)
	}
	head.Dropped, head.WholeAfterMs = max(head.Dropped, min(asked.Dropped, was.Last)), max(head.WholeAfterMs, asked.WholeAfterMs)
	if head.EqualVT(was) {
		return items
	}
	return fs.log(items, &wire.FeedChange{Head: head, Drops: head.Dropped - was.Dropped, Batch: command.Batch, Records: command.Records})
}

func takeSetting(head, asked *wire.FeedHead, latestMs int64) {
	isIndex := wire.IndexedNamespace(head.Namespace) != ""
	switch {
	case head.KeepMs == 0 && asked.KeepMs != 0:
		head.SinceOpening = asked.SinceOpening
		if head.Run, head.WholeAfterMs = asked.Version, latestMs; isIndex {
			head.Index = &wire.IndexState{Unread: &wire.ReplayPlace{}}
		}
	case asked.KeepMs == 0 && isIndex:
		head.Index, head.Dropped = nil, head.Last
	}
	head.KeepMs, head.Version = asked.KeepMs, asked.Version
}

// takeStep keeps what new batches have changed since the step read the index.
func takeStep(head *wire.FeedHead, step *wire.FeedChange) {
	state, asked := head.Index, step.Head.Index
	state.Steps, state.Rules = state.Steps+1, asked.Rules
	state.Unread, state.Purged, state.Purging, state.PurgeAt = asked.Unread, asked.Purged, asked.Purging, asked.PurgeAt
	state.UnsortedBytes += uint64(len(step.Batch)) - min(step.SortedBytes, state.UnsortedBytes)
	if len(step.Batch) > 0 {
		head.Last++
	}
}

// StepsAreSaved reports whether the store shows all of an index's upkeep so far.
func (f *Feed) StepsAreSaved() bool {
	return f.RunIsSaved() && f.saved.Index.GetSteps() == f.head.Index.GetSteps()
}

// RunIsSaved reports whether the store shows that the feed is on. Until then, an entry that is not committed may have changes and no batch.
func (f *Feed) RunIsSaved() bool { return f.saved.GetRun() == f.head.Run }

// HasAllTasks reports whether the store's index covers every stored task, by a version of the rules.
func (f *Feed) HasAllTasks(rules uint32) bool {
	return f.RunIsSaved() && f.saved.Index.GetUnread() == nil && f.saved.Index.GetRules() == rules
}

// Stored describes the batches that are kept and that the store has. Another goroutine may read it.
func (f *Feed) Stored() *wire.FeedHead {
	head := f.head.CloneVT()
	head.Last = f.beforeRecent()
	return head
}

// Progress gives three fields of Stored without a copy, for use in every tick. The state must not be kept or changed.
func (f *Feed) Progress() (index *wire.IndexState, dropped, last uint64) {
	return f.head.Index, f.head.Dropped, f.beforeRecent()
}

// Name is that of the feed's namespace, index or archive.
func (f *Feed) Name() string { return f.head.Namespace }

// Run is the version of the setting that turned the feed on.
func (f *Feed) Run() uint64 { return f.head.Run }

// Expired returns a command that drops the oldest of those batches, or nil if none is due. It reads the store.
func Expired(store ledger.Store, stored *wire.FeedHead, unixMs int64) *wire.FeedChange {
	keptFrom := unixMs - int64(stored.KeepMs) + 1
	if stored.KeepMs == 0 {
		keptFrom = math.MaxInt64
	}
	oldest := &wire.FeedHead{Namespace: stored.Namespace, Dropped: stored.Dropped, Last: min(stored.Last, stored.Dropped+mostDrops)}
	last := LastBefore(store, oldest, keptFrom)
	if last == stored.Dropped {
		return nil
	}
	return &wire.FeedChange{Head: &wire.FeedHead{Namespace: stored.Namespace, Dropped: last, WholeAfterMs: min(keptFrom-1, unixMs)}}
}

// LastBefore returns the last stored batch up to which every event is earlier than a time, or else stored.Dropped.
func LastBefore(store ledger.Store, stored *wire.FeedHead, unixMs int64) uint64 {
	// A batch that is missing may have been late.
	mayBeLate := func(i int) bool {
		var batch wire.FeedBatch
		data := store.Get(batchKey(stored.Namespace, stored.Dropped+1+uint64(i)))
		return data == nil || batch.UnmarshalVTUnsafe(data) != nil || batch.HighMs >= unixMs
	}
	if stored.Last <= stored.Dropped || mayBeLate(0) {
		return stored.Dropped
	}
	return stored.Dropped + uint64(sort.Search(int(stored.Last-stored.Dropped), mayBeLate))
}
