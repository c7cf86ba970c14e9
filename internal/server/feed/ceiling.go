package feed

import (
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// Leaders' clocks differ, and can go back. So a change from before a feed began may be stamped later than the feed's start.
// Every partition therefore logs a ceiling, which no stamp of its tasks has passed, and a feed covers only what is later than that.
// A leader that has judged every entry since it raised the ceiling knows the latest stamp itself, and so its new feed covers more.

const (
	// ceilingName is no namespace's. The ceiling is logged and stored as the HighMs of a head with this name.
	ceilingName = "\x00"
	// The ceiling is set this far ahead, so that a busy partition logs it once a second.
	ceilingLeadMs = 1_000
	// The first must also pass the stamps from before level 5. Two nodes' clocks can be 10 s apart before either is outvoted.
	firstCeilingLeadMs = 10_000
)

type ceiling struct {
	unixMs, savingMs int64
	latestMs         int64 // No stamp has passed this either. It is the ceiling, unless this replica knows better.
	hasFacts         bool
}

// NoteFacts says that the partition has facts. If it has no ceiling yet, they are from before level 5.
func (fs *Feeds) NoteFacts() { fs.ceiling.hasFacts = true }

// Stamped raises the ceiling, if an entry's changes have passed it.
func (fs *Feeds) Stamped(items [][]byte, unixMs int64) [][]byte {
	switch {
	case fs.ceiling.unixMs == 0 && fs.ceiling.hasFacts:
		items = fs.logCeiling(items, unixMs+firstCeilingLeadMs)
	case fs.ceiling.unixMs < unixMs:
		items = fs.logCeiling(items, unixMs+ceilingLeadMs)
		fs.ceiling.latestMs = unixMs
	default:
		fs.ceiling.latestMs = max(fs.ceiling.latestMs, unixMs)
	}
	return items
}

func (fs *Feeds) logCeiling(items [][]byte, unixMs int64) [][]byte {
	return fs.log(items, &wire.FeedChange{Head: &wire.FeedHead{Namespace: ceilingName, HighMs: unixMs}})
}

// Uncover says that the batches so far may not fit the tasks, as after a restore.
func (fs *Feeds) Uncover(items [][]byte, unixMs int64) [][]byte {
	for _, f := range fs.all {
		items = fs.Stamped(items, unixMs)
		items = fs.Judge(items, &wire.FeedChange{Head: &wire.FeedHead{Namespace: f.head.Namespace, WholeAfterMs: fs.ceiling.unixMs}}, unixMs)
	}
	return items
}

func (c *ceiling) save(w ledger.Writer) {
	if c.unixMs != c.savingMs {
		c.savingMs = c.unixMs
		w.Put([]byte(HeadPrefix+ceilingName), wire.Encode(&wire.FeedHead{Namespace: ceilingName, HighMs: c.unixMs}))
	}
}
