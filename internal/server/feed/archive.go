package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// A standby keeps the first cluster's batches in archives: one for each namespace and partition of that cluster. An archive is
// a feed under a name of its own. After a planned switch a reader finishes those, and goes on with the new partitions' first
// batches. A replay could take hours, and would lack the entries of tasks that were erased before the reader came to them.
// The next switch archives the archives in turn. Outside this file, places go by the numbers that the batches first had.

func archiveName(namespace string, source uint32) string {
	return fmt.Sprintf("archive:%d:%s", source, namespace)
}

// KeepMs is how long a feed's batches are kept. Once the ledger is here, an archive goes by its namespace's own setting.
func (fs *Feeds) KeepMs(f *Feed) uint64 {
	namespace := f.head.Namespace[strings.LastIndexByte(f.head.Namespace, ':')+1:]
	if own := fs.byNamespace[namespace]; own != nil && f.head.Archive != nil {
		return own.head.KeepMs
	}
	return f.head.KeepMs
}

// ArchiveEnds says how far a partition has come with the archives of one of the first cluster's.
func (fs *Feeds) ArchiveEnds(source uint32) *wire.ArchivePages {
	ends := &wire.ArchivePages{Source: source}
	for _, f := range fs.all {
		if namespace, is := strings.CutPrefix(f.head.Namespace, archiveName("", source)); is {
			a := f.head.Archive
			ends.Pages = append(ends.Pages, &wire.ArchivePage{Namespace: namespace, From: &wire.FeedPlace{Run: f.head.Run, Floor: a.GetFloor(), After: f.head.Last + a.GetSkipped()}})
		}
	}
	return ends
}

// An Export gathers what the archives of a partition lack. Its three steps run on the loop, beside it, and on it again.
type Export struct {
	pages  *wire.ArchivePages
	feeds  []*Feed
	stored []*wire.FeedHead // Until Finish, the pages go by these feeds' own numbers.
	bytes  int
}

// NewExport begins each feed at its oldest batch, unless its archive has come further in the same history.
func (fs *Feeds) NewExport(ends *wire.ArchivePages, floor, switched uint64) *Export {
	e := &Export{pages: &wire.ArchivePages{Source: ends.Source}}
	for _, f := range fs.all {
		a := f.head.Archive
		if a != nil && fs.Sealed(f.head.Namespace, switched) == nil || wire.IndexedNamespace(f.head.Namespace) != "" {
			continue
		}
		from := &wire.FeedPlace{Run: f.head.Run, Floor: floor, After: f.LastDropped()}
		if a != nil {
			from.Floor = a.Floor
		}
		for _, end := range ends.Pages {
			if end.Namespace != f.head.Namespace || end.From.GetAfter() < f.firstNumberOf(f.LastDropped()) {
				continue
			}
			if at := f.OwnPlace(end.From); f.Lost(at, from.Floor) == v1.ReplayReason_REPLAY_REASON_UNSPECIFIED {
				from.After = at.After
			}
		}
		e.pages.Pages = append(e.pages.Pages, &wire.ArchivePage{
			Namespace: f.head.Namespace, From: from, KeepMs: f.head.KeepMs, Dropped: f.firstNumberOf(f.LastDropped()),
			WholeAfterMs: f.head.WholeAfterMs, SinceOpening: f.head.SinceOpening,
		})
		e.feeds, e.stored = append(e.feeds, f), append(e.stored, f.Stored())
	}
	return e
}

func (e *Export) add(page *wire.ArchivePage, number uint64, batch []byte) (added bool) {
	if added = e.bytes < pageBytes && number == endOf(page)+1; added {
		page.Batches, e.bytes = append(page.Batches, slices.Clone(batch)), e.bytes+len(batch)
	}
	return added
}

func endOf(page *wire.ArchivePage) uint64 { return page.From.After + uint64(len(page.Batches)) }

// ReadStored is the second step.
func (e *Export) ReadStored(store ledger.Store) {
	for i, page := range e.pages.Pages {
		e.stored[i].Dropped = page.From.After
		ScanBatches(store, e.stored[i], func(number uint64, batch []byte) bool { return e.add(page, number, batch) })
	}
}

// Finish adds the batches that are in memory. The pages carry the partition's seal if they have every batch.
func (e *Export) Finish(sealedFor uint64) *wire.ArchivePages {
	for i, page := range e.pages.Pages {
		f := e.feeds[i]
		for at, batch := range f.recent {
			e.add(page, f.beforeRecent()+uint64(at)+1, batch)
		}
		if endOf(page) < f.head.Last {
			e.pages.More, sealedFor = true, 0
		}
		f.ShowPlace(page.From)
	}
	e.pages.SealedFor = sealedFor
	return e.pages
}

// Archive adds to an entry's items what is new in the pages of an Export.
func (fs *Feeds) Archive(items [][]byte, pages *wire.ArchivePages) [][]byte {
	for _, page := range pages.Pages {
		was, from := fs.open(archiveName(page.Namespace, pages.Source)).head, page.From
		age := cmp.Or(cmp.Compare(from.GetFloor(), was.Archive.GetFloor()), cmp.Compare(from.GetRun(), was.Run))
		if age < 0 {
			continue
		}
		head := was.CloneVT()
		if age > 0 || head.Archive == nil || from.GetAfter() > head.Last+head.Archive.Skipped { // What it has does not lead up to the page.
			head.Run, head.Archive = from.GetRun(), &wire.FeedArchive{Floor: from.GetFloor(), Skipped: from.GetAfter() - head.Last, Dropped: from.GetAfter()}
		}
		a := head.Archive
		for i, batch := range page.Batches {
			if from.GetAfter()+uint64(i) == head.Last+a.Skipped && len(batch) > 0 {
				head.Last++
				items = fs.log(items, &wire.FeedChange{Head: head.CloneVT(), Batch: slices.Clone(batch)})
			}
		}
		a.Dropped, a.SealedFor = max(a.Dropped, min(page.Dropped, from.GetAfter())), max(a.SealedFor, pages.SealedFor)
		head.KeepMs, head.Dropped = page.KeepMs, min(a.Dropped-a.Skipped, was.Dropped+mostDrops)
		head.WholeAfterMs, head.SinceOpening = max(head.WholeAfterMs, page.WholeAfterMs), page.SinceOpening
		if !head.EqualVT(was) {
			items = fs.log(items, &wire.FeedChange{Head: head, Drops: head.Dropped - was.Dropped})
		}
	}
	return items
}

// Open turns feeds on in the entry with which a standby's partition opens, so that no event falls between them and the archives.
func (fs *Feeds) Open(items [][]byte, settings []*v1.StoredFeed, unixMs int64) [][]byte {
	for _, command := range fs.NewSettings(settings) {
		command.Head.SinceOpening = true
		items = fs.Judge(items, command, unixMs)
	}
	return items
}

// Sealed is nil unless an archive has every batch from before the switch with a number.
func (fs *Feeds) Sealed(archive string, switched uint64) *Feed {
	if f := fs.On(archive); f != nil && switched != 0 && f.head.Archive.GetSealedFor() == switched {
		return f
	}
	return nil
}

func (f *Feed) firstNumberOf(batch uint64) uint64 { return batch + f.head.Archive.GetSkipped() }

// OwnPlace returns a place by the numbers under which the feed has stored its batches.
func (f *Feed) OwnPlace(p *wire.FeedPlace) *wire.FeedPlace {
	return &wire.FeedPlace{Run: p.GetRun(), Floor: p.GetFloor(), After: p.GetAfter() - f.head.Archive.GetSkipped()}
}

// ShowPlace undoes OwnPlace.
func (f *Feed) ShowPlace(p *wire.FeedPlace) { p.After = f.firstNumberOf(p.After) }

// EnterArchive is OwnPlace for a reader. The place is of no use if the archive does not go on from it, or if this
// cluster has lost writes since, as its floor shows.
func (f *Feed) EnterArchive(place *wire.FeedPlace, floor uint64) (*wire.FeedPlace, v1.ReplayReason) {
	switch {
	case floor != 0 || place.Floor != f.head.Archive.Floor:
		return place, v1.ReplayReason_REPLAY_REASON_RESTORED
	case place.After < f.head.Archive.Dropped || place.Run != f.head.Run:
		return place, v1.ReplayReason_REPLAY_REASON_EXPIRED
	}
	own := f.OwnPlace(place)
	return own, f.Lost(own, place.Floor)
}

// HasAllSinceOpening reports whether the feed's batches go on from the archives of the cluster before, with no gap.
func (f *Feed) HasAllSinceOpening(floor uint64) bool {
	a := f.head.Archive
	return f.head.SinceOpening && f.firstNumberOf(f.LastDropped()) == 0 && a.GetFloor() == 0 && floor == 0
}

// AtOpening is the place of a reader that has finished the archives. Lost refuses it if the feed has been off since.
func (f *Feed) AtOpening() *wire.FeedPlace {
	if !f.head.SinceOpening {
		return &wire.FeedPlace{Run: f.head.Run + 1}
	}
	return &wire.FeedPlace{Run: f.head.Run}
}

// NewArchiveRound is NewRound for a cursor of a cluster that has handed the ledger over. Its partitions are that cluster's.
// Once it has read them all, its cursor becomes one of the next era.
func NewArchiveRound(query *wire.FeedQuery, next, present Era) *Round {
	r := NewRound(query, query.Cursor.Cluster, query.Cursor.Namespace, len(query.Cursor.Places))
	r.present = present
	r.next = &wire.FeedCursor{Cluster: next.Cluster, Namespace: query.Cursor.Namespace, Places: slices.Repeat([]*wire.FeedPlace{{AtOpening: true}}, len(next.Parts))}
	return r
}

// archivePage begins a replay again that the switch has cut short.
func (r *Round) archivePage() *wire.FeedPage {
	cursor := r.page.Cursor
	if finished := cursor.CaughtUp && len(r.page.Batch) == 0; !finished && r.lost == v1.ReplayReason_REPLAY_REASON_UNSPECIFIED {
		cursor.CaughtUp = false
		return r.page
	}
	if r.page.Cursor = r.next; cursor.Replaying || r.lost != v1.ReplayReason_REPLAY_REASON_UNSPECIFIED {
		r.page.Cursor = &wire.FeedCursor{Cluster: r.present.Cluster, Namespace: cursor.Namespace, Places: make([]*wire.FeedPlace, len(r.present.Parts))}
		r.startReplay(cmp.Or(r.lost, v1.ReplayReason_REPLAY_REASON_NEW))
	}
	return r.page
}
