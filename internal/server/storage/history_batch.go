package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// historyBatch only gathers changes. Where a chunk goes is decided in Commit, under the lock.
type historyBatch struct {
	kv    *histories
	steps []batchStep
	data  []byte // The two arguments of each step.

	reach uint64
	// imports says that the records come from a peer's Pebble. Its pointers stay as they are, since its files follow.
	imports bool
}

type batchStep struct {
	kind          stepKind
	first, second int // Lengths.
}

type stepKind byte

const (
	stepPut stepKind = iota
	stepDelete
	stepDeleteRange
	stepDeleteAll
)

// mostSpareBytes bounds each buffer that is kept from one checkpoint for the next. A sync.Pool would lose them at each collection.
const mostSpareBytes = 8 << 20

func (h *histories) NewBatch() KVBatch {
	if !h.enabled.Load() {
		return h.pebbleKV.NewBatch()
	}
	b := h.spareBatch.Swap(nil)
	if b == nil {
		b = new(historyBatch)
	}
	*b = historyBatch{kv: h, steps: b.steps[:0], data: b.data[:0], reach: unknownReach}
	return b
}

func (b *historyBatch) add(kind stepKind, first, second []byte) {
	b.steps, b.data = append(b.steps, batchStep{kind, len(first), len(second)}), append(append(b.data, first...), second...)
}

func (b *historyBatch) Put(key, value []byte)     { b.add(stepPut, key, value) }
func (b *historyBatch) Delete(key []byte)         { b.add(stepDelete, key, nil) }
func (b *historyBatch) DeleteRange(lo, hi []byte) { b.add(stepDeleteRange, lo, hi) }

func (b *historyBatch) Commit() error {
	if cap(b.data) <= mostSpareBytes {
		defer b.kv.spareBatch.Store(b)
	}
	return b.kv.change(func(c *historyChange) (err error) {
		c.reach, c.imports = b.reach, b.imports
		data := b.data
		for i, step := range b.steps {
			first, second := data[:step.first], data[step.first:][:step.second]
			data = data[step.first+step.second:]
			// A State sorts its changes, so those to one key are neighbours. Only the last may reach a file.
			overtaken := i+1 < len(b.steps) && b.steps[i+1].kind <= stepDelete && bytes.Equal(first, data[:b.steps[i+1].first])
			switch {
			case step.kind == stepPut && !overtaken:
				err = c.put(first, second)
			case step.kind == stepDelete:
				err = c.delete(first)
			case step.kind == stepDeleteRange:
				c.deleteRange(KeyRange{first, second})
			case step.kind == stepDeleteAll:
				err = c.deleteAll(KeyRange{first, second})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// A historyChange is a batch of Pebble's, with what goes with it in the files and their catalog.
type historyChange struct {
	*histories
	batch   KVBatch
	changed map[[2]uint32]historyFile // By space and number.
	dropped []uint32                  // Spaces.
	reach   uint64
	imports bool
	stored  *pebble.Iterator // For all of its deletions, since opening the tables costs more than a seek. It may be nil.

	writer  *historyWriter
	growing historyFile // The writer's file, without the records below.
	records []byte
	written int
}

// change commits all that fill does, or fails the store: the files may then be ahead of their catalog.
func (h *histories) change(fill func(*historyChange) error) error {
	h.changing.Lock()
	defer h.changing.Unlock()
	if err := context.Cause(h.failed); err != nil {
		return err
	}
	c := &historyChange{histories: h, batch: h.pebbleKV.NewBatch(), changed: map[[2]uint32]historyFile{}, records: h.spareRecords[:0]}
	err := fill(c)
	if c.stored != nil {
		err = cmp.Or(h.noticed(closeIterator(c.stored, nil)), err)
	}
	if err == nil {
		err = c.commit()
	}
	if cap(c.records) <= mostSpareBytes {
		h.spareRecords = c.records
	}
	if err != nil {
		h.fail(err)
	}
	return err
}

func (c *historyChange) commit() error {
	if err := c.writeRecords(); err != nil {
		return err
	}
	for _, f := range c.changed {
		c.setFile(f) // A reader must find the file before it can find a pointer to it.
		if f.size == 0 {
			c.batch.Delete(historyKey(f.space, f.number))
		} else {
			c.batch.Put(historyKey(f.space, f.number), f.encode())
		}
	}
	if err := c.batch.Commit(); err != nil {
		return err
	}
	for _, space := range c.dropped {
		c.reclaimSpace(space)
	}
	if !c.writers.flushIsDue(c.written) {
		return nil
	}
	return c.guard(func() error { _, err := c.db.AsyncFlush(); return err })
}

func (c *historyChange) note(f historyFile) { c.changed[[2]uint32{f.space, f.number}] = f }

func (c *historyChange) current(space, number uint32) (historyFile, bool) {
	if f, ok := c.changed[[2]uint32{space, number}]; ok {
		return f, true
	}
	return c.file(space, number)
}

func (c *historyChange) put(key, value []byte) error {
	_, isPointer := parsePointer(key, value)
	if !isStoredChunk(key) || c.imports && (isPointer || isTombstone(value)) {
		c.batch.Put(key, value)
		return nil
	}
	if err := c.prepareWriter(spaceOf(key)); err != nil {
		return err
	}
	if len(c.records) == 0 {
		c.records = appendHistoryRecord(c.records, c.growing.size, nil, appendNumbers(nil, c.reach))
	}
	start := len(c.records)
	at := pointer{number: c.growing.number, offset: c.growing.size + int64(start)}
	c.records = appendHistoryRecord(c.records, at.offset, key[prefixSize:], value)
	at.length = int64(len(c.records) - start)
	if !isTombstone(value) { // A tombstone's record is only a note, which tells a backup that it is new.
		value = at.appendTo(c.records[len(c.records):])
	}
	c.batch.Put(key, value)
	return nil
}

// prepareWriter finds or begins a file of the space that is not full.
func (c *historyChange) prepareWriter(space uint32) error {
	if c.writer != nil && c.growing.space == space && c.growing.size+int64(len(c.records)) < c.fileSize {
		return nil
	}
	if err := c.writeRecords(); err != nil {
		return err
	}
	s := c.space(space)
	if s.wholeAfter == 0 && c.reach != unknownReach && !c.imports {
		c.setWholeAfter(space, c.reach)
	}
	if c.writer = c.writers.of(space); c.writer != nil {
		if c.growing, _ = c.current(space, c.writer.id.number); c.growing.size < c.fileSize {
			return nil
		}
	}
	w, err := createHistory(c.dir, historyID{space: space, number: s.next})
	if err != nil {
		return err
	}
	c.reserve(space, s.next+1)
	c.writers.replace(space, w)
	c.writer, c.growing = w, historyFile{historyID: w.id}
	return nil
}

// reserve keeps a space's new files from the numbers below next.
func (c *historyChange) reserve(space, next uint32) {
	s := c.space(space)
	c.mu.Lock()
	defer c.mu.Unlock()
	s.next = max(s.next, next)
}

func (c *historyChange) writeRecords() error {
	w, size := c.writer, len(c.records)
	if c.writer = nil; size == 0 {
		return nil
	}
	f, _ := c.current(w.id.space, w.id.number)
	f.historyID, f.size, f.reach = w.id, f.size+int64(size), max(f.reach, c.reach)
	c.note(f)
	_, err := w.Write(c.records)
	c.records, c.written = c.records[:0], c.written+size
	return err
}

func (c *historyChange) setWholeAfter(space uint32, index uint64) {
	s, key := c.space(space), appendKey(nil, filePrefix, space, nil)
	c.mu.Lock()
	s.wholeAfter = index
	c.mu.Unlock()
	if index == 0 {
		c.batch.Delete(key)
	} else {
		c.batch.Put(key, appendNumbers(nil, index))
	}
}

func (c *historyChange) addDead(space, number uint32, size int64) {
	if f, listed := c.current(space, number); listed { // A pointer in a hole may name a file that is gone.
		f.dead += size
		c.note(f)
	}
}

// bury notes where the bytes of a deleted record lie.
func (c *historyChange) bury(key, stored []byte) {
	if at, ok := parsePointer(key, stored); ok {
		c.addDead(spaceOf(key), at.number, at.length)
	} else {
		c.oweTables(KeyRange{key, key})
	}
}

func (c *historyChange) delete(key []byte) error {
	c.batch.Delete(key)
	if !isStoredChunk(key) {
		return nil
	}
	stored, err := c.pebbleKV.Get(key)
	if stored != nil {
		c.bury(key, stored)
	}
	return err
}

// deleteAll looks at every key, but reads no history file.
func (c *historyChange) deleteAll(keys KeyRange) (err error) {
	if c.stored == nil {
		if c.stored, err = c.db.NewIter(nil); err != nil {
			return classify(err)
		}
	}
	deletion, named := namedDeletion{batch: c.batch, hi: keys.Hi}, true
	return scanSmallWith(c.stored, keys, func(key, small []byte, size int) {
		c.bury(key, small)
		named = named && deletion.add(key, size)
	})
}

// deleteRange takes the keys of one space at most. It reads none, so any of the space's files may now hold dead records.
func (c *historyChange) deleteRange(keys KeyRange) {
	c.batch.DeleteRange(keys.Lo, keys.Hi)
	if keys.Lo[0] != spacePrefix {
		return
	}
	space := spaceOf(keys.Lo)
	c.doubt(space, keys)
	if whole := storedRange(space, KeyRange{}); bytes.Equal(keys.Lo, whole.Lo) && bytes.Equal(keys.Hi, whole.Hi) {
		c.dropped = append(c.dropped, space)
		c.setWholeAfter(space, 0)
	}
}

// doubt has the next erasure look at all of a space's files, and at the tables that hold some keys.
func (c *historyChange) doubt(space uint32, keys KeyRange) {
	c.oweTables(keys)
	files, _ := c.filesOf(space)
	for _, f := range files {
		c.addDead(space, f.number, 1)
	}
}

func (c *historyChange) oweTables(keys KeyRange) { c.tables.add(c.batch, keys) }

var errClosing = errors.New("the state is closing")
