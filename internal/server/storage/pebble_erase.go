package storage

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble keeps a deleted value in a table until a compaction brings the deletion to it, and for
// ever if a snapshot was open just then. It keeps it in a blob file until a fifth of all blob files
// is garbage. A round of erasure removes both kinds. journal/erasure.md has what it costs.
const (
	// blobStep is how long blob files are rewritten between two looks at whether any has been.
	blobStep  = time.Second
	erasePoll = 20 * time.Millisecond
)

// erasureRound is one run of eraseInPasses.
type erasureRound struct {
	kv       *pebbleKV
	ctx      context.Context // Ends when the store closes or fails.
	progress *Progress
	patience time.Duration // For a view that is being pulled.
}

// startRound returns at once, and closes done when work has succeeded. The work rests for the first half of spread.
func (p *pebbleKV) startRound(spread time.Duration, progress *Progress, work func(erasureRound) error) <-chan struct{} {
	r, done := erasureRound{p, p.reclaimer.ctx, progress, spread / 2}, make(chan struct{})
	p.pacer.hurryFrom.Store(new(time.Now().Add(spread / 2)))
	p.reclaimer.running.Go(func() {
		err := work(r)
		p.pacer.hurryFrom.Store(nil)
		switch {
		case err == nil:
			close(done)
		case r.ctx.Err() == nil:
			p.backgroundError(err)
		}
	})
	return done
}

func (r erasureRound) waitWhile(holds func() bool) error {
	for holds() {
		if err := r.sleep(erasePoll); err != nil {
			return err
		}
	}
	return nil
}

// eraseTables pushes every deletion in a range down to the last level, in one compaction for each level. Smaller steps
// would each merge the upper levels again, because every new flush spans all keys.
func (r erasureRound) eraseTables(span KeyRange) error {
	r.kv.pacer.written.Store(r.progress)
	defer r.kv.pacer.written.Store(nil)
	keys := pebble.KeyRange{Start: span.Lo, End: span.Hi}
	if err := r.kv.reclaimer.compact(r.kv, keys); err != nil {
		return err
	}
	if err := r.rewriteMovedTables(keys); err != nil {
		return err
	}
	if err := r.rewriteBlobs(); err != nil {
		return err
	}
	return r.awaitRemovals()
}

func (r erasureRound) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
	return r.ctx.Err()
}

// rewriteMovedTables deals with the tables that hold dead keys although nothing lies above them.
// Pebble compacts a table only with another that overlaps it, so each is given one.
func (r erasureRound) rewriteMovedTables(keys pebble.KeyRange) error {
	levels, err := r.kv.db.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End), pebble.WithProperties())
	if err != nil {
		return err
	}
	touched := false
	for _, table := range levels[len(levels)-1] {
		mayHoldDeadKeys := table.Virtual || table.Properties.NumDeletions > 0 || table.Properties.SnapshotPinnedKeys > 0
		if !mayHoldDeadKeys {
			continue
		}
		key := table.Smallest.UserKey
		if err := r.kv.writeAgain(key); err != nil {
			return err
		}
		if bytes.Compare(key, keys.Start) < 0 {
			keys.Start = key
		}
		touched = true
	}
	if !touched {
		return nil
	}
	return r.kv.reclaimer.compact(r.kv, keys)
}

// writeAgain writes a key so that no answer changes.
func (p *pebbleKV) writeAgain(key []byte) error {
	p.reclaimer.commits.Lock()
	defer p.reclaimer.commits.Unlock()
	value, err := p.pebbleReader.Get(key)
	switch {
	case err != nil:
		return err
	case value == nil:
		return p.write(func() error { return p.db.Delete(key, pebble.NoSync) })
	}
	return p.write(func() error { return p.db.Set(key, value, pebble.NoSync) })
}

// rewriteBlobs has Pebble rewrite every blob file that has garbage now.
func (r erasureRound) rewriteBlobs() error {
	live, err := r.kv.liveFiles()
	if err != nil {
		return err
	}
	waiting := maps.Clone(live)
	maps.DeleteFunc(waiting, func(_ string, hasGarbage bool) bool { return !hasGarbage })
	for len(waiting) > 0 {
		if err := r.rewriteBlobsAWhile(waiting); err != nil {
			return err
		}
	}
	return nil
}

// rewriteBlobsAWhile takes the files that are rewritten out of waiting.
func (r erasureRound) rewriteBlobsAWhile(waiting map[string]bool) error {
	db := r.kv.db
	r.kv.reclaimer.allowsNoGarbage.Store(true)
	defer r.kv.reclaimer.allowsNoGarbage.Store(false)
	// Pebble looks for work only after certain events. The end of the oldest snapshot is the cheapest.
	if err := r.kv.guard(func() error { return db.NewSnapshot().Close() }); err != nil {
		return err
	}
	before := len(waiting)
	for began := time.Now(); len(waiting) > 0 && time.Since(began) < blobStep; {
		if err := r.sleep(5 * erasePoll); err != nil {
			return err
		}
		live, err := r.kv.liveFiles()
		if err != nil {
			return err
		}
		maps.DeleteFunc(waiting, func(name string, _ bool) bool { return !live[name] })
	}
	if len(waiting) < before {
		return nil
	}
	return r.kv.guard(db.Flush) // An older snapshot is open, or another compaction is running.
}

// awaitRemovals waits for Pebble to remove the files that it has replaced, which it does once no
// iterator reads them.
func (r erasureRound) awaitRemovals() error {
	names, err := r.kv.dir.List()
	if err != nil {
		return err
	}
	waiting := slices.DeleteFunc(names, func(name string) bool {
		return !isTable(name) && !isBlob(name)
	})
	for {
		live, liveErr := r.kv.liveFiles()
		names, listErr := r.kv.dir.List()
		if err := errors.Join(liveErr, listErr, r.kv.finder.outdate()); err != nil {
			return err
		}
		slices.Sort(names)
		waiting = slices.DeleteFunc(waiting, func(name string) bool {
			_, isLive := live[name]
			_, exists := slices.BinarySearch(names, name)
			return isLive || !exists
		})
		if len(waiting) == 0 {
			return r.kv.dir.Sync()
		}
		if err := r.sleep(erasePoll); err != nil {
			return err
		}
	}
}

// liveFiles names the tables and blob files of the store. It maps a blob file to true if it holds
// values that no table refers to.
func (p *pebbleKV) liveFiles() (map[string]bool, error) {
	// Pebble takes a version apart once nothing reads it. An iterator that was opened while it was
	// current prevents that.
	version := p.db.DebugCurrentVersion()
	it, err := p.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	if p.db.DebugCurrentVersion() != version {
		if err := it.Close(); err != nil {
			return nil, err
		}
		return p.liveFiles()
	}
	live, referenced := map[string]bool{}, map[uint64]uint64{}
	for _, level := range version.Levels {
		for table := range level.All() {
			live[table.TableBacking.DiskFileNum.String()+tableSuffix] = false
			for _, ref := range table.BlobReferences {
				referenced[uint64(ref.FileID)] += ref.ValueSize
			}
		}
	}
	for b := range version.BlobFiles.All() {
		live[b.Physical.FileNum.String()+blobSuffix] = referenced[uint64(b.FileID)] < b.Physical.ValueSize
	}
	return live, it.Close()
}

// bytesIn estimates the tables' bytes in a range. It is 0 for none, whose Lo is nil.
func (p *pebbleKV) bytesIn(keys KeyRange) (size int64) {
	if keys.Lo == nil {
		return 0
	}
	var levels [][]pebble.SSTableInfo
	if p.guard(func() (err error) {
		levels, err = p.db.SSTables(pebble.WithKeyRangeFilter(keys.Lo, keys.Hi))
		return err
	}) != nil {
		return 0
	}
	for _, table := range slices.Concat(levels...) {
		size += int64(table.Size)
	}
	return size
}
