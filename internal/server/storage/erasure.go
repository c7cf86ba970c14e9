package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// erasureKey is in the KV for as long as an erasure is owed. Its value is since when, in Unix ms.
const erasureKey = "e"

// Erasure keeps track of deleted records whose bytes may still be in the node's files. Deleting
// only hides a record. A round of erasure rewrites the state's files, and the caller does the same
// for the log. The debt is durable with the deletion, and a round that a crash cuts short is redone.
type Erasure struct {
	state *State
	kv    KV
	nowMs atomic.Int64
	// Round is the progress of the last one that began.
	Round Progress

	mu sync.Mutex // Never held across I/O.
	// Since when the deletions have waited that the running round covers, and those that it does not.
	// Each is 0 if there are none.
	coveredMs, laterMs int64
}

// unknownTime dates a debt from before the first Advance, which gives it its own time.
const unknownTime = 1

func (e *Erasure) load(kv KV) error {
	b, err := kv.Get([]byte(erasureKey))
	d := decoder{rest: b}
	e.kv, e.laterMs = kv, int64(d.number())
	return err
}

// owe adds the debt to a batch that deletes records which may hold payloads.
func (e *Erasure) owe(b KVBatch) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.laterMs = cmp.Or(e.laterMs, max(e.nowMs.Load(), unknownTime))
	b.Put([]byte(erasureKey), appendNumbers(nil, uint64(cmp.Or(e.coveredMs, e.laterMs))))
}

// Advance tells the time, and returns for how long the oldest debt has been owed.
func (e *Erasure) Advance(unixMs int64) (age time.Duration, owed bool) {
	e.nowMs.Store(unixMs)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.laterMs == unknownTime {
		e.laterMs = unixMs
	}
	sinceMs := cmp.Or(e.coveredMs, e.laterMs)
	if sinceMs == 0 {
		return 0, false
	}
	return time.Duration(max(unixMs-sinceMs, 0)) * time.Millisecond, true
}

// Plan returns the most bytes that a round may have to rewrite. Call it only while a debt is owed,
// whose date it stores. LANE.
func (e *Erasure) Plan() (int64, error) {
	b := e.kv.NewBatch()
	e.owe(b)
	err := b.Commit()
	if h := e.state.files; h != nil {
		return h.files.bytes(), err
	}
	return 0, err
}

// OwedBytes is the size of the history files that hold deleted records.
func (e *Erasure) OwedBytes() int64 {
	if h := e.state.files; h != nil {
		return h.dirtyBytes.Load()
	}
	return 0
}

// Begin starts a round, which covers all that was deleted so far. The state's part runs in the
// background, and erased reports whether it has ended. LANE.
func (e *Erasure) Begin(spread time.Duration) (erased func() bool) {
	e.mu.Lock()
	e.coveredMs, e.laterMs = cmp.Or(e.coveredMs, e.laterMs), 0
	e.mu.Unlock()
	h := e.state.files
	if h == nil {
		return func() bool { return true }
	}
	e.Round.begin(h.dirtyBytes.Load())
	first := e.state.beginPass()
	done := h.startRound(spread, &e.Round, func(r erasureRound) error { return e.state.eraseInPasses(r, first) })
	return func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	}
}

// Failure is the error that has stopped the state's background work, if any. Otherwise only the next write would meet it.
func (e *Erasure) Failure() error {
	if h := e.state.files; h != nil {
		return context.Cause(h.failed)
	}
	return nil
}

// Finish settles the debt that Begin covered, once both the state and the log are erased. LANE.
func (e *Erasure) Finish() error {
	b := e.kv.NewBatch()
	e.mu.Lock()
	e.coveredMs = 0
	if e.laterMs == 0 {
		b.Delete([]byte(erasureKey))
	} else {
		b.Put([]byte(erasureKey), appendNumbers(nil, uint64(e.laterMs)))
	}
	e.mu.Unlock()
	if err := errors.Join(b.Commit(), e.kv.Flush()); err != nil {
		return fmt.Errorf("record the end of an erasure: %w", err)
	}
	return nil
}

// Erase is Mend, by the name that the ledger knows: the records in [lo, hi) are deleted, and their
// bytes leave the node's files in the next round of erasure.
func (b *Batch) Erase(lo, hi []byte) { b.Mend(KeyRange{lo, hi}) }

// deleteAll adds the deletion of a range of the KV to b.
func deleteAll(kv Reader, b KVBatch, keys KeyRange) error {
	if keys.Empty() {
		return nil
	}
	if files, ok := b.(*historyBatch); ok {
		files.add(stepDeleteAll, keys.Lo, keys.Hi)
		return nil
	}
	deletion := namedDeletion{batch: b, hi: keys.Hi}
	return kv.Scan(keys.Lo, keys.Hi, false, func(key, value []byte) bool { return deletion.add(key, len(value)) })
}

// A namedDeletion names each of the first keys of a range, because many deleted ranges would slow
// every read. A range for the rest bounds the size of the batch.
type namedDeletion struct {
	batch         KVBatch
	hi            []byte
	records, size int
}

// add takes the next key. It is false once all the rest are deleted too.
func (d *namedDeletion) add(key []byte, valueSize int) bool {
	const maxRecords, maxBytes = 4096, 2 << 20
	if d.records >= maxRecords || d.size >= maxBytes {
		d.batch.DeleteRange(key, d.hi)
		return false
	}
	d.batch.Delete(key)
	d.records, d.size = d.records+1, d.size+valueSize
	return true
}
