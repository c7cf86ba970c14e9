package mend

import (
	"bytes"
	"fmt"
	"slices"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// An Assembly gathers some ranges of keys from the pages of several stores.
//
// Only a store whose mark has reached a given index is recent, and can say that a task does not
// exist or that a history has no more facts. So whatever is written shows at least the entries up
// to that index, and may show later ones. An older store can still supply pieces of a history.
type Assembly struct {
	keys        []storage.KeyRange
	recentIndex uint64
	ends        map[ledger.Key]uint64
	mostBytes   int

	readable  []storage.KeyRange // In some recent store.
	sieves    []sieve
	histories map[ledger.Key]*history
	tasks     []ledger.Key // The keys of histories, in a fixed order.
	records   []*wire.Record
}

// NewAssembly starts on keys, whose bounds must lie between tasks. ends, which may be nil, says where
// some histories ended at recentIndex. Of a task whose pieces pass mostBytes, it notes only where they are.
func NewAssembly(keys []storage.KeyRange, recentIndex uint64, ends map[ledger.Key]uint64, mostBytes int) *Assembly {
	return &Assembly{keys: keys, recentIndex: recentIndex, ends: ends, mostBytes: mostBytes, histories: map[ledger.Key]*history{}}
}

// Keys returns the ranges, which Add may have shortened.
func (a *Assembly) Keys() []storage.KeyRange { return a.keys }

// Add takes the page that a store gave for a request. It returns the keys to ask that store for next,
// or none if it has been read to the end of the ranges.
//
// A page that ends past a task's last key shortens the ranges, so that an assembly holds about one
// page of each store, or one task.
func (a *Assembly) Add(source Source, request *wire.SalvageRequest, page *wire.Salvage) (next []storage.KeyRange) {
	recent := page.Index >= a.recentIndex
	for _, piece := range page.Pieces {
		a.history(taskOf(piece)).add(source, piece, recent, a.mostBytes)
	}
	if recent {
		a.records = append(a.records, page.Records...)
		a.readable = append(a.readable, fromWire(page.Readable)...)
		if len(page.Migrated) > 0 {
			a.addMigrated(page)
		}
	}
	if len(page.Next) == 0 {
		return nil
	}
	boundary := startOfTask(page.Next)
	if bytes.Compare(boundary, request.Keys[0].Lo) <= 0 {
		return from(fromWire(request.Keys), page.Next)
	}
	a.keys = before(a.keys, boundary)
	return nil
}

func (a *Assembly) history(task ledger.Key) *history {
	h := a.histories[task]
	if h == nil {
		h = &history{ends: []uint64{a.ends[task]}}
		a.histories[task] = h
		a.tasks = append(a.tasks, task)
	}
	return h
}

// Lacking returns the parts of the ranges that are not known yet. Their bounds lie between tasks.
func (a *Assembly) Lacking() []storage.KeyRange {
	var whole, broken []storage.KeyRange
	for _, task := range a.tasks {
		if a.histories[task].whole() {
			whole = append(whole, keysOf(task))
		} else {
			broken = append(broken, keysOf(task))
		}
	}
	// A whole history tells all about its task's keys, even those that no store could read.
	known := storage.Subtract(slices.Concat(a.readable, whole), broken)
	return Widen(storage.Subtract(a.keys, known))
}

// Write adds to b all that is known: it replaces those parts of the ranges, and closes their holes.
// env is that of the partition's tasks. It leaves the large tasks alone, and returns what will mend those that are known.
func (a *Assembly) Write(b *storage.Batch, env ledger.Env) (large []*LargeTask, err error) {
	known := storage.Subtract(a.keys, a.Lacking())
	isKnown := func(key []byte) bool {
		return slices.ContainsFunc(known, func(keys storage.KeyRange) bool { return keys.Contains(key) })
	}
	for _, record := range a.records {
		if isKnown(record.Key) {
			b.Put(record.Key, record.Value)
		}
	}
	var leftAlone []storage.KeyRange
	for _, task := range a.tasks {
		if !isKnown(keysOf(task).Lo) {
			continue
		}
		if h := a.histories[task]; h.large() {
			large, leftAlone = append(large, newLargeTask(env, task, h)), append(leftAlone, keysOf(task))
		} else if err := ledger.Rebuild(env, task, h.join(), b); err != nil {
			return nil, fmt.Errorf("mend task %q: %w", task.Name, err)
		}
	}
	for _, keys := range storage.Subtract(known, leftAlone) {
		b.Mend(keys)
	}
	return large, nil
}
