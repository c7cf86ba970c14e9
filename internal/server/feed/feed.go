// Package feed keeps and serves the change feeds of namespaces. docs/feed.md is the guide.
//
// A leader words each event as it judges, and logs the events of one entry and namespace as one numbered batch.
// So every replica has the same batches, and a reader's place means the same after a failover or a move. A reader
// whose place is of no use, as after a restore, has the stored tasks replayed, and then goes on with the batches.
//
//	'p' | 0xff | namespace                             ->  wire.FeedHead
//	'f' | namespace | 0 | number: 8 bytes, big-endian  ->  wire.FeedBatch
//
// An index of package search is a feed too. Its batches hold postings, and it has further records under RecordPrefix.
package feed

import (
	"encoding/binary"
	"fmt"
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// HeadPrefix lies among the providers' keys, so that one scan at a replica's start reads both.
const HeadPrefix = "p\xff"

const batchPrefix = 'f'

func batchKey(namespace string, number uint64) []byte {
	key := append(make([]byte, 0, len(namespace)+10), batchPrefix)
	return binary.BigEndian.AppendUint64(append(append(key, namespace...), 0), number)
}

// RecordPrefix begins the keys of a feed's other records.
func RecordPrefix(name string) []byte { return append(append([]byte{batchPrefix}, name...), 1) }

// Feeds are those of one replica.
type Feeds struct {
	all         []*Feed // In a fixed order, so that a simulation repeats.
	byNamespace map[string]*Feed
	indexes     map[string]*Feed // By the namespace that they index.
	gathering   []*Feed          // Those that may have events for the entry that is being judged.
	ceiling     ceiling
}

// A Feed is one namespace's, in one partition. On a leader it runs ahead of the commit.
type Feed struct {
	head *wire.FeedHead // Only seal changes it in place, and not while a save has it.
	// The heads of the save that began last, and of the store. Either is nil at first.
	saving, saved *wire.FeedHead
	recent        [][]byte           // The last batches, which the store may lack.
	given         int                // How many of them are in the save that began last.
	drops         [][2]uint64        // The first and last numbers of runs that the store has yet to delete.
	records       []*wire.FeedRecord // That the store has yet to be given.
	wiped         bool               // The store has yet to erase all earlier ones.
	hasErasure    bool               // In events.
	events        []byte             // Of the entry that is being judged.
}

// Load takes a head from the store.
func (fs *Feeds) Load(record []byte) {
	head := &wire.FeedHead{}
	if err := head.UnmarshalVT(record); err != nil {
		panic(fmt.Errorf("a feed's head: %w: %w", storage.ErrDamaged, err))
	}
	if head.Namespace == ceilingName {
		fs.ceiling = ceiling{unixMs: head.HighMs, savingMs: head.HighMs, latestMs: head.HighMs}
		return
	}
	f := fs.open(head.Namespace)
	f.head, f.saving, f.saved = head, head, head
}

// All must not be changed.
func (fs *Feeds) All() []*Feed { return fs.all }

func (fs *Feeds) open(namespace string) *Feed {
	if fs.byNamespace == nil {
		fs.byNamespace, fs.indexes = map[string]*Feed{}, map[string]*Feed{}
	}
	f := fs.byNamespace[namespace]
	if f == nil {
		f = &Feed{head: &wire.FeedHead{Namespace: namespace}}
		fs.all, fs.byNamespace[namespace] = append(fs.all, f), f
		if indexed := wire.IndexedNamespace(namespace); indexed != "" {
			fs.indexes[indexed] = f
		}
	}
	return f
}

// On is nil unless a namespace's feed is on.
func (fs *Feeds) On(namespace string) *Feed {
	if f := fs.byNamespace[namespace]; f != nil && f.head.KeepMs != 0 {
		return f
	}
	return nil
}

// Index is nil unless a namespace's index is on.
func (fs *Feeds) Index(namespace string) *Feed {
	if f := fs.indexes[namespace]; f != nil && f.head.Index != nil {
		return f
	}
	return nil
}

// Batch is a ledger.Env's.
func (fs *Feeds) Batch(namespace string) *[]byte {
	f := fs.On(namespace)
	if f == nil {
		return nil
	}
	return fs.Gather(f)
}

// NoteErasure says that an index's next batch has one.
func (f *Feed) NoteErasure() { f.hasErasure = true }

// Gather returns the batch of the entry that is being judged.
func (fs *Feeds) Gather(f *Feed) *[]byte {
	if len(f.events) == 0 {
		fs.gathering = append(fs.gathering, f)
	}
	return &f.events
}

// Seal ends the batches of an entry, and adds them to its items.
func (fs *Feeds) Seal(items [][]byte, unixMs int64) [][]byte {
	for _, f := range fs.gathering {
		if len(f.events) > 0 {
			head := f.seal(unixMs)
			items, f.events = fs.log(items, &wire.FeedChange{Head: head, Batch: slices.Clone(f.events)}), f.events[:0]
		}
	}
	fs.gathering = fs.gathering[:0]
	return items
}

func (f *Feed) seal(unixMs int64) *wire.FeedHead {
	head := f.head
	if head == f.saving {
		head = head.CloneVT()
	}
	head.Last, head.HighMs = head.Last+1, max(head.HighMs, unixMs)
	if head.Index == nil {
		end := wire.FeedBatch{HighMs: head.HighMs}
		f.events = wire.Append(f.events, &end, end.SizeVT())
		return head
	}
	if head.Index.UnsortedBytes += uint64(len(f.events)); f.hasErasure {
		head.Index.ErasedIn, f.hasErasure = head.Last, false
	}
	return head
}

func (fs *Feeds) log(items [][]byte, change *wire.FeedChange) [][]byte {
	fs.take(change)
	return append(items, wire.Encode(change))
}

// Fold takes the items of another leader's entry. The store may show them already, and later ones too. The later
// ones are then folded again as well, and so the same records result.
func (fs *Feeds) Fold(items [][]byte) error {
	fs.ceiling.latestMs = fs.ceiling.unixMs
	for _, item := range items {
		var change wire.FeedChange
		if err := change.UnmarshalVT(item); err != nil {
			return err
		}
		fs.take(&change)
	}
	return nil
}

func (fs *Feeds) take(change *wire.FeedChange) {
	if change.Head.GetNamespace() == ceilingName {
		fs.ceiling.unixMs, fs.ceiling.latestMs = change.Head.HighMs, change.Head.HighMs
		return
	}
	f := fs.open(change.Head.GetNamespace())
	if wire.IndexedNamespace(f.head.Namespace) != "" && change.Head.Index == nil {
		f.records, f.wiped = nil, true
	}
	f.head, f.records = change.Head, append(f.records, change.Records...)
	if len(change.Batch) > 0 {
		f.recent = append(f.recent, change.Batch)
	}
	if change.Drops > 0 {
		f.drops = append(f.drops, [2]uint64{f.head.Dropped - change.Drops + 1, f.head.Dropped})
	}
}

// beforeRecent is the number of the last batch that only the store has.
func (f *Feed) beforeRecent() uint64 { return f.head.Last - uint64(len(f.recent)) }

// Save adds what has changed to a checkpoint.
func (fs *Feeds) Save(w ledger.Writer) {
	fs.ceiling.save(w)
	for _, f := range fs.all {
		if f.head == f.saving {
			continue
		}
		namespace := f.head.Namespace
		w.Put([]byte(HeadPrefix+namespace), wire.Encode(f.head))
		for ; f.given < len(f.recent); f.given++ {
			if number := f.beforeRecent() + uint64(f.given) + 1; number > f.head.Dropped { // A Put would outlast the Erase below.
				w.PutLasting(batchKey(namespace, number), f.recent[f.given:f.given+1])
			}
		}
		f.saveDrops(w)
		f.saveRecords(w)
		f.saving, f.drops = f.head, nil
	}
}

// saveDrops erases events, since they have names from tasks that may be erased, now or later. An index has only hashes.
func (f *Feed) saveDrops(w ledger.Writer) {
	name := f.head.Namespace
	for _, run := range f.drops {
		if wire.IndexedNamespace(name) == "" {
			w.Erase(batchKey(name, run[0]), batchKey(name, run[1]+1))
			continue
		}
		for number := run[0]; number <= run[1]; number++ {
			w.Delete(batchKey(name, number))
		}
	}
}

func (f *Feed) saveRecords(w ledger.Writer) {
	if prefix := RecordPrefix(f.head.Namespace); f.wiped {
		w.Erase(prefix, append(slices.Clip(prefix), 0xff))
	}
	for _, r := range f.records {
		if r.Erases {
			w.Erase(r.Key, append(slices.Clip(r.Key), 0))
		}
		if len(r.Value) == 0 {
			w.Delete(r.Key)
		} else {
			w.PutLasting(r.Key, [][]byte{r.Value})
		}
	}
	f.records, f.wiped = nil, false
}

// Saved says that the store shows the last Save.
func (fs *Feeds) Saved() {
	for _, f := range fs.all {
		f.saved, f.recent, f.given = f.saving, slices.Delete(f.recent, 0, f.given), 0
	}
}
