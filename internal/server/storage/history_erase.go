package storage

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Replaced files wait for a flush, after which they can be removed. It comes once their new editions are as large as
// mostReplaced whole files, so a round needs 256 MiB of free space.
const mostReplaced = 8

// rewrites is the state of the work that takes dead records out of history files.
type rewrites struct {
	rewriting sync.Mutex  // Held through each rewrite, and each removal.
	replaced  []historyID // No longer in the catalog, but still on the disk.
	editions  int64       // The bytes that have replaced them.
}

func sizeOfFiles(files []historyFile) (size int64) {
	for _, f := range files {
		size += f.size
	}
	return size
}

// reclaimSpace frees the files of a dropped group, without waiting for a round of erasure.
func (h *histories) reclaimSpace(space uint32) {
	h.reclaimer.running.Go(func() {
		files, _ := h.filesOf(space)
		if err := h.rewriteAll(files, &Progress{}); h.reclaimer.ctx.Err() == nil {
			h.backgroundError(err)
		}
	})
}

func (h *histories) rewriteAll(files []historyFile, progress *Progress) error {
	for _, f := range files {
		if err := errors.Join(h.reclaimer.ctx.Err(), h.removeReplaced(mostReplaced*h.fileSize)); err != nil {
			return err
		}
		if err := h.rewrite(f.space, f.number); err != nil {
			return err
		}
		progress.advance(f.size)
	}
	return h.removeReplaced(0)
}

// rewrite replaces a file by an edition with only its live records, or by nothing.
func (h *histories) rewrite(space, number uint32) error {
	h.rewriting.Lock()
	defer h.rewriting.Unlock()
	f, views, err := h.beginRewrite(space, number)
	var s sifting
	if err == nil && f.dead > 0 {
		s, err = h.sift(f, views)
	}
	for _, it := range views {
		err = closeIterator(it, err)
	}
	if err != nil || f.dead == 0 {
		return h.noticed(err)
	}
	next := f
	if s.changed {
		if next, err = h.writeEdition(f, s.kept); err != nil {
			return err
		}
	}
	h.readers.drain() // One that began before the views may hold the pointer to a record that they lack.
	err = h.change(func(c *historyChange) error {
		now, _ := c.file(space, number)
		next.dead = now.dead - f.dead + s.onlyFrozen
		c.note(next)
		if s.dropsNotes {
			c.forgetNotes(f)
		}
		return nil
	})
	if err == nil && s.changed {
		h.replaced, h.editions = append(h.replaced, f.historyID), h.editions+next.size
	}
	return err
}

// forgetNotes records that the files no longer show the tombstones that were noted in f.
func (c *historyChange) forgetNotes(f historyFile) {
	switch wholeAfter := c.space(f.space).wholeAfter; {
	case f.reach == unknownReach:
		c.setWholeAfter(f.space, 0)
	case wholeAfter > 0:
		c.setWholeAfter(f.space, max(wholeAfter, f.reach))
	}
}

// beginRewrite ends the writing of a file. It returns a view of the store, and then one of each open snapshot.
// A later snapshot can point to no record of the file that the first view does not.
func (h *histories) beginRewrite(space, number uint32) (f historyFile, views []*pebble.Iterator, err error) {
	keys := storedRange(space, KeyRange{})
	add := func(reader pebble.Reader) {
		it, failure := reader.NewIter(&pebble.IterOptions{LowerBound: keys.Lo, UpperBound: keys.Hi})
		if err = cmp.Or(err, failure); failure == nil {
			views = append(views, it)
		}
	}
	h.changing.Lock()
	if w := h.writers.of(space); w != nil && w.id.number == number {
		h.writers.replace(space, nil)
	}
	f, _ = h.file(space, number)
	add(h.db)
	h.changing.Unlock()

	h.viewing.Lock()
	for s := range h.snapshots.Range {
		add(s.(pebbleSnapshot).reader)
	}
	if slices.ContainsFunc(h.detachedViews(), func(v *groupView) bool { return v.space == space }) {
		f.dead = 0 // That view may point to any record.
	}
	h.viewing.Unlock()
	if err == nil && h.writers.isGrowing(f.name()) {
		err = h.writers.sync()
	}
	return f, views, err
}

// sifting says what becomes of a file's records.
type sifting struct {
	kept       []historyRecord
	onlyFrozen int64 // Bytes that are kept only for a snapshot.
	changed    bool
	dropsNotes bool
}

func (h *histories) sift(f historyFile, views []*pebble.Iterator) (s sifting, err error) {
	// An iterator that fails looks empty, but then fails the rewrite when it is closed.
	if !slices.ContainsFunc(views, (*pebble.Iterator).First) {
		return sifting{changed: true, dropsNotes: true}, nil
	}
	records, hasTail, err := h.readRecords(f)
	if err != nil {
		return s, err
	}
	firstSize, work := records[len(records)-1].offset, h.pacer.erasureStints()
	var notes, writes []historyRecord
	var liveBytes int64
	// In the order of their keys, each lookup begins where the last one ended.
	slices.SortFunc(records, func(a, b historyRecord) int { work.restSometimes(); return bytes.Compare(a.key, b.key) })
	var key []byte
	for _, r := range records {
		if work.restIfDue(); r.beginsWrite() {
			writes = append(writes, r)
			continue
		} else if isTombstone(r.value) {
			notes = append(notes, r)
			continue
		}
		key = appendKey(key[:0], spacePrefix, f.space, r.key)
		view, err := firstThatPoints(views, key, pointer{f.number, r.offset, int64(len(r.whole))})
		if err = cmp.Or(err, h.reclaimer.ctx.Err()); err != nil {
			return s, err
		}
		if view >= 0 {
			s.kept, liveBytes = append(s.kept, r), liveBytes+int64(len(r.whole))
		}
		if view > 0 {
			s.onlyFrozen += int64(len(r.whole))
		}
	}
	// Once most of a file's tasks have passed their retention, a backup has usually had its notes for weeks.
	if s.dropsNotes = len(notes) > 0 && liveBytes < firstSize/2; !s.dropsNotes {
		s.kept = append(s.kept, notes...)
	}
	s.changed = hasTail || len(s.kept) < len(records)-len(writes)
	s.kept = append(s.kept, writesOf(s.kept, writes)...)
	return s, nil
}

// writesOf returns the first record of each write that some records belong to.
func writesOf(records, writes []historyRecord) (used []historyRecord) {
	slices.SortFunc(writes, byOffset)
	isUsed := make([]bool, len(writes))
	for _, r := range records {
		if after, _ := slices.BinarySearchFunc(writes, r, byOffset); after > 0 && !isUsed[after-1] {
			isUsed[after-1], used = true, append(used, writes[after-1])
		}
	}
	return used
}

func byOffset(a, b historyRecord) int { return cmp.Compare(a.offset, b.offset) }

// firstThatPoints returns -1 if no view holds that pointer under the key.
func firstThatPoints(views []*pebble.Iterator, key []byte, want pointer) (int, error) {
	for i, it := range views {
		if it.SeekPrefixGE(key) {
			value, err := it.ValueAndErr()
			if at, ok := parsePointer(key, value); err != nil || ok && at == want {
				return i, err
			}
		}
		if err := it.Error(); err != nil { // The next seek would forget it.
			return -1, err
		}
	}
	return -1, nil
}

// readRecords reads a whole file. A tail is what a crash left after the last record that counts.
func (h *histories) readRecords(f historyFile) (records []historyRecord, hasTail bool, err error) {
	data, err := h.dir.read(f.name())
	if err != nil {
		return nil, false, err
	}
	listed, work := data[:min(int64(len(data)), f.size)], h.pacer.erasureStints()
	if at, ok := f.indexSize(listed); ok {
		for r := range soundRecords(listed[at:]) {
			work.restSometimes()
			records, at = append(records, r), at+len(r.whole)
		}
		if int64(at) == f.size {
			return records, len(data) > len(listed), nil
		}
	}
	return nil, false, h.blame(f.historyID, f.verify(data, f.size))
}

// writeEdition durably writes the next edition of a file. With no records it writes nothing, and the result has no size.
func (h *histories) writeEdition(f historyFile, records []historyRecord) (historyFile, error) {
	if f.edition, f.size = f.edition+1, 0; len(records) == 0 {
		return f, nil
	}
	work := h.pacer.erasureStints()
	slices.SortFunc(records, func(a, b historyRecord) int { work.restSometimes(); return byOffset(a, b) })
	w, err := createHistory(h.dir, f.historyID)
	if err != nil {
		return f, err
	}
	out := bufio.NewWriterSize(w, writeBufferSize)
	_, _ = out.Write(historyIndex(records)) // Flush reports the error.
	for _, r := range records {
		work.restIfDue()
		_, _ = out.Write(r.whole)
	}
	if err = out.Flush(); err == nil {
		err = errors.Join(w.sync(h.files), h.dir.Sync())
	}
	f.size = w.parity.size
	return f, errors.Join(err, w.file.Close())
}

// removeReplaced removes the files that were replaced, if their new editions have at least so many bytes.
func (h *histories) removeReplaced(least int64) error {
	h.rewriting.Lock()
	defer h.rewriting.Unlock()
	if len(h.replaced) == 0 || h.editions < least {
		return nil
	}
	if err := h.flushNow(); err != nil {
		return err
	}
	h.readers.drain()
	work := h.pacer.erasureStints()
	for _, id := range h.replaced {
		h.handles.forget(id)
		if err := h.files.removeHistory(id.name()); err != nil {
			return err
		}
		work.restIfDue()
	}
	h.replaced, h.editions = nil, 0
	return h.dir.Sync()
}

// tableDebt says where Pebble's own files may hold deleted payloads: those of big tasks, and chunks of format 2.
// Each range spans all such keys, and has a nil Lo if there are none.
type tableDebt struct {
	covered, later KeyRange // By the running round, and not.
}

var allKeys = KeyRange{[]byte{0}, []byte{0xff}}

func (t *tableDebt) load(kv Reader) error {
	b, err := kv.Get([]byte(tableDebtKey))
	if d := (decoder{rest: b}); b != nil {
		t.later = KeyRange{d.bytes(), d.bytes()}
	}
	return err
}

// add takes Hi for one of the keys. It cuts both bounds short after a task's hash, so that they hold no name.
func (t *tableDebt) add(b KVBatch, keys KeyRange) {
	const kept = prefixSize + 1 + 8
	if t.later.Lo != nil && t.later.Contains(keys.Lo) && t.later.Contains(keys.Hi) {
		return
	}
	// The length of a name comes next, and is less than these bytes.
	hi := slices.Concat(keys.Hi[:min(kept, len(keys.Hi))], []byte{0xff, 0xff})
	t.later = span(t.later, KeyRange{bytes.Clone(keys.Lo[:min(kept, len(keys.Lo))]), hi})
	t.store(b)
}

func (t *tableDebt) all() KeyRange { return span(t.covered, t.later) }

func (t *tableDebt) begin() KeyRange {
	t.covered, t.later = t.all(), KeyRange{}
	return t.covered
}

func (t *tableDebt) finish(b KVBatch) {
	t.covered = KeyRange{}
	t.store(b)
}

func (t *tableDebt) store(b KVBatch) {
	if all := t.all(); all.Lo == nil {
		b.Delete([]byte(tableDebtKey))
	} else {
		b.Put([]byte(tableDebtKey), appendBytes(appendBytes(nil, all.Lo), all.Hi))
	}
}

func span(a, b KeyRange) KeyRange {
	if a.Lo == nil {
		return b
	}
	if b.Lo != nil && bytes.Compare(b.Lo, a.Lo) < 0 {
		a.Lo = b.Lo
	}
	if bytes.Compare(b.Hi, a.Hi) > 0 {
		a.Hi = b.Hi
	}
	return a
}
