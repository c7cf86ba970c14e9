package search

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// An index says which tasks may have a word or a reference. It is a set of postings:
//
//	hash of the term: 4 bytes | the task's routing hash: 8 bytes        both big-endian
//
// A record for each would cost as much as the task's own. So new postings go into the batches of a feed of their own, which
// the leader now and then sorts into a run (upkeep.go). A run has a record for each first byte, which is its bucket:
//
//	the feed's records | bucket: 2 bytes | number of the run: 8 bytes  ->  postings, in order
//
// So a search reads a 256th of the runs, and the batches that are left.
const postingBytes = 12

// erasedTerm stands for no word. Its postings name the tasks whose others are to be taken out, and have a bucket to themselves.
const erasedTerm, erasedBucket = 0, 256

type posting struct {
	term uint32
	task uint64
}

func (p posting) appendTo(data []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, p.term), p.task)
}

func postingAt(data []byte, i int) posting {
	return posting{binary.BigEndian.Uint32(data[i*postingBytes:]), binary.BigEndian.Uint64(data[i*postingBytes+4:])}
}

func bucketOf(term uint32) uint16 {
	if term == erasedTerm {
		return erasedBucket
	}
	return uint16(term >> 24)
}

func runKey(name string, bucket uint16, run uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(feed.RecordPrefix(name), bucket), run)
}

// termOf takes folded text, and is never erasedTerm.
func termOf(text string) uint32 { return cmp.Or(uint32(xxhash.Sum64String(text)), 1) }

// An Indexer adds what a leader records to the indexes that are on. It implements ledger.Indexer.
type Indexer struct{ Feeds *feed.Feeds }

// Mentioned takes a claim's subject and key, or a receipt.
func (x Indexer) Mentioned(task ledger.Key, m ledger.Mention) {
	if f := x.Feeds.Index(task.Namespace); f != nil {
		batch := x.Feeds.Gather(f)
		*batch = appendPostings(*batch, task, m)
	}
}

// Erased takes a task that has become a tombstone.
func (x Indexer) Erased(task ledger.Key) {
	if f := x.Feeds.Index(task.Namespace); f != nil {
		batch := x.Feeds.Gather(f)
		*batch = posting{erasedTerm, taskstore.RoutingHash(task.Name)}.appendTo(*batch)
		f.NoteErasure()
	}
}

func appendPostings(batch []byte, task ledger.Key, m ledger.Mention) []byte {
	hash := taskstore.RoutingHash(task.Name)
	for word := range words(m.Subject) {
		batch = posting{termOf(word), hash}.appendTo(batch)
	}
	for word := range words(m.Key) {
		batch = posting{termOf(word), hash}.appendTo(batch)
	}
	for _, term := range receiptTerms(m.Receipt) {
		batch = posting{term, hash}.appendTo(batch)
	}
	return batch
}

const (
	// With so few tasks left, reading them costs less than looking up one more term.
	fewCandidates = 16
	// A term that more tasks have than this narrows too little to be worth its memory.
	mostCandidates = 50_000
)

// candidates returns the routing hashes of the tasks that may have all of some terms. It is false if every term is too common.
func candidates(store ledger.Store, name string, terms []uint32) (tasks []uint64, narrowed bool) {
	for _, term := range terms {
		if narrowed && len(tasks) <= fewCandidates {
			break
		}
		having, ok := tasksWith(store, name, term)
		if ok && narrowed {
			having = slices.DeleteFunc(having, func(task uint64) bool { _, has := slices.BinarySearch(tasks, task); return !has })
		}
		if ok {
			tasks, narrowed = having, true
		}
	}
	return tasks, narrowed || len(terms) == 0
}

func tasksWith(store ledger.Store, name string, term uint32) (tasks []uint64, ok bool) {
	store.Scan(runKey(name, bucketOf(term), 0), runKey(name, bucketOf(term)+1, 0), func(_, run []byte) bool {
		count := len(run) / postingBytes
		for i := sort.Search(count, func(i int) bool { return postingAt(run, i).term >= term }); i < count && postingAt(run, i).term == term; i++ {
			tasks = append(tasks, postingAt(run, i).task)
		}
		return len(tasks) <= mostCandidates
	})
	feed.ScanBatches(store, &wire.FeedHead{Namespace: name, Last: 1 << 62}, func(_ uint64, batch []byte) bool {
		for i := range len(batch) / postingBytes {
			if p := postingAt(batch, i); p.term == term {
				tasks = append(tasks, p.task)
			}
		}
		return len(tasks) <= mostCandidates
	})
	if len(tasks) > mostCandidates {
		return nil, false
	}
	slices.Sort(tasks)
	return slices.Compact(tasks), true
}
