package storage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// maxIdleBuffer bounds each of the two frame buffers between uses, unless its last frame filled a quarter of it.
// Large frames come in runs, and new memory for each would cost the loop its page faults.
const maxIdleBuffer = 4 << 20

// segment is one file of the log.
type segment struct {
	number uint32
	salt   uint64
	size   int64 // Of its sealed frames.
	file   File  // Set by the Write of its first frame. Nil if the file was lost.

	damaged bool
	// Its last frame begins here, is bad, and may never have been synced. Otherwise this is 0.
	mayBeTornAt uint32
	ended       bool // Open found an end mark in it.
}

// Log holds the Raft logs of all groups in one run of files, so that one write and one sync serve
// them all. Changes are staged in the next frame, and are visible to readers at once.
//
// Any goroutine may use it, but only one at a time may use each GroupLog.
//
// The staged frame has no bound of its own: callers stop appending when StagedBytes is large.
type Log struct {
	locks
	options      Options
	random       func() uint64
	id           uint64
	witnessed    bool
	contradicted bool
	copied       bool     // See birth.go.
	lasting      *lasting // May be nil.
	sumBeforeEnd uint64   // At Open, of the frame before the last.
	// Damage took records that no summary made up for, so positions or hard states may be missing.
	incomplete bool
	droppedEnd bool // Open dropped a last frame that was not proved to be torn.
	endsEarly  bool // The newest file ends within a block, or within the page that its last write filled.
	groups     map[uint32]*GroupLog
	segments   []*segment // Numbered consecutively. The staged frame goes into the last.
	written    location   // Every entry before it can be read from its file.

	frame    []byte        // Staged.
	entries  []stagedEntry // For which it has room.
	outline  outliner
	staged   atomic.Int64 // The size of those entries.
	mustSync bool         // The staged changes include one that needs a sync.
	touched  []*GroupLog  // The groups with staged changes.
	dropped  []*segment   // Those that the staged frame leaves behind.
	out      *Write
	sealed   uint64 // How many Writes there have been since Open.
	// The memory for the frame after this one, and for its lists.
	idle        []byte
	idleEntries []stagedEntry
	idleTouched []*GroupLog

	keptShort bool
	summaries summaries
	expiry    expiry
	damage    []error  // What Open found, and was not known before.
	scrubbed  location // Where the next step of the scrub begins.
	// scrubThrough is the last segment of the scrub's pass. The log may grow faster than the scrub reads.
	scrubThrough uint32

	writer writer
}

func newLog(p Parts, o Options) *Log {
	return &Log{
		options: o,
		random:  p.Random,
		groups:  map[uint32]*GroupLog{},
		frame:   make([]byte, frameHeaderSize),
		writer:  writer{dir: p.Dir, witness: p.Witness, afterWitness: func() {}, afterWrite: func(uint32) error { return nil }, segmentSize: o.SegmentSize},
	}
}

// create writes a new log's first frame. The witness does not hear of it.
func (l *Log) create() error {
	l.id = l.random() | 1
	l.startSegment(1)
	w := l.Seal()
	defer l.Done(w)
	return l.writer.write(w, &Witness{})
}

// consultWitness narrows a witness that names this log to the frame that the log ends in: the node
// may now act on that frame, so a copy without it must no longer pass.
func (l *Log) consultWitness() {
	l.witnessed = !l.incomplete && l.writer.witness.names(l.writer.sum)
	l.contradicted = l.writer.witness.contradicts(l.writer.sum)
	if l.witnessed {
		l.writer.witness.confirm(l.writer.sum)
	}
}

// Witnessed reports whether, at Open, every acknowledged hard state and every entry's position was
// proved to be there. The data of some entries may still be missing.
// If not, the first Write arms the witness again, and so must record whatever follows from that.
func (l *Log) Witnessed() bool { return l.witnessed }

// Contradicted reports whether, at Open, the log was known to lack a synced write. Either the witness knew
// of one that the log does not end in, or frames are missing that no later summary makes up for.
func (l *Log) Contradicted() bool { return l.contradicted || l.incomplete }

// Copied reports whether, at Open, the log's files were known to be copies, which may be old.
func (l *Log) Copied() bool { return l.copied }

// LostRecords reports that Open found damage that may have taken positions or hard states. The log
// is then not witnessed. One that is not witnessed may also have lost its end without a trace.
func (l *Log) LostRecords() bool { return l.incomplete || l.droppedEnd }

// Groups returns, in order, the groups that something was stored for.
func (l *Log) Groups() []uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.usedGroups()
}

func (l *Log) usedGroups() []uint32 {
	ids := slices.Sorted(maps.Keys(l.groups))
	return slices.DeleteFunc(ids, func(id uint32) bool { return !l.groups[id].used })
}

// Group returns a group's log, which is empty if the group is new.
func (l *Log) Group(id uint32) *GroupLog {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := l.groups[id]
	if g == nil {
		g = &GroupLog{locks: &l.locks, log: l, id: id}
		l.groups[id] = g
	}
	return g
}

// Drop forgets a group. Its GroupLog must not be changed afterwards.
func (l *Log) Drop(id uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g := l.groups[id]; g != nil {
		*g = GroupLog{locks: &l.locks, id: id}
		delete(l.groups, id)
		l.stage(recordDrop, uint64(id))
		l.mustSync = true
	}
}

// Staged reports whether a change is waiting for a sync. A new commit index or a Compact does not
// count: it rides along with the next Write.
func (l *Log) Staged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mustSync
}

// StagedBytes is the size of the entries that the next Write will take. It waits for no lock.
func (l *Log) StagedBytes() int { return int(l.staged.Load()) }

// Progress counts Writes since Open: those that are done, and those that must be done before all
// that is staged now is durable.
func (l *Log) Progress() (done, needed uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	done, needed = l.sealed, l.sealed
	if l.out != nil {
		done--
	}
	if l.mustSync {
		needed++
	}
	return done, needed
}

func (l *Log) stage(numbers ...uint64) { l.frame = appendNumbers(l.frame, numbers...) }

// stageEntry stages an entry's part of a record, and returns where its bytes will lie. It only leaves
// room for those. The lane copies them and takes their checksum, so that the loop need not touch them.
func (l *Log) stageEntry(group uint32, e *raftpb.Entry) location {
	size := entryHeaderSize + len(e.GetData())
	l.stage(e.GetTerm(), uint64(size))
	at := l.next()
	at.size = uint32(size)
	l.entries = append(l.entries, stagedEntry{e, group, len(l.frame)})
	l.staged.Add(int64(size))
	l.frame = slices.Grow(l.frame, size)[:len(l.frame)+size]
	l.outline.skipLast(logBlock(l.frame).body(), size)
	return at
}

func (l *Log) active() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) segment(number uint32) *segment { return l.segments[number-l.segments[0].number] }

// next returns where the next staged byte will lie.
func (l *Log) next() location {
	s := l.active()
	return location{segment: s.number, offset: uint32(s.size) + uint32(len(l.frame))}
}

// Seal takes all that is staged, possibly nothing, as one atomic frame. Done must be called before
// the next Seal.
func (l *Log) Seal() *Write {
	l.apart.Lock()
	defer l.apart.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.out != nil {
		panic("storage: Seal while a Write is out")
	}
	for _, g := range l.touched {
		if g.hardStateChanged {
			g.stageHardState()
		}
		g.touched, g.hardStateChanged = false, false
	}
	l.summarizeIfDue()
	if len(l.frame) == frameHeaderSize {
		l.stage(recordOldest, uint64(l.segments[0].number)) // A frame with no records would be an end mark.
	}
	if len(l.frame) > maxFrameSize {
		panic(fmt.Sprintf("storage: %d bytes were staged for one sync", len(l.frame)))
	}
	s, frameSize := l.active(), len(l.frame)
	l.frame = l.outline.appendTo(l.frame)
	l.out = &Write{
		writer: &l.writer, segment: s, offset: s.size, blocks: l.frame, frameSize: frameSize, end: l.next(),
		entries: l.entries, touched: l.touched, dropped: l.dropped, eraseThrough: l.expiry.eraseThrough, removesFile: l.expiry.removeFile,
		maxSpares: maxSpares,
	}
	if l.keptShort {
		l.out.maxSpares = 1
	}
	l.sealed++
	s.size += int64(len(l.frame))
	l.frame, l.idle = append(l.idle[:0], zeros[:frameHeaderSize]...), nil
	l.entries, l.touched, l.idleEntries, l.idleTouched = l.idleEntries, l.idleTouched, nil, nil
	l.staged.Store(0)
	l.mustSync, l.dropped, l.expiry.removeFile = false, nil, false
	if l.activeIsDone() {
		l.startSegment(s.number + 1)
	}
	return l.out
}

// activeIsDone reports whether the next frame must start a new segment.
func (l *Log) activeIsDone() bool {
	s := l.active()
	return s.size >= l.options.SegmentSize || s.number <= l.expiry.eraseThrough
}

// Done tells the log that w has run without error.
func (l *Log) Done(w *Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w != l.out {
		panic("storage: Done with a Write that is not out")
	}
	l.out, l.written = nil, w.end
	l.expiry.unwantedFiles = w.unwantedFiles
	if cap(w.blocks) <= max(maxIdleBuffer, 4*len(w.blocks)) {
		l.idle = w.blocks
	}
	for _, g := range w.touched {
		g.evict()
	}
	l.idleEntries, l.idleTouched = slices.Delete(w.entries, 0, len(w.entries)), slices.Delete(w.touched, 0, len(w.touched))
}

// startSegment directs the staged frame, which must be empty, into a new segment.
func (l *Log) startSegment(number uint32) {
	l.segments = append(l.segments, &segment{number: number, salt: segmentSalt(l.id, number)})
	l.stage(recordSegment, l.id, uint64(number))
	for _, id := range l.usedGroups() {
		last := l.groups[id].last()
		l.stage(recordResume, uint64(id), last.Index, last.Term)
	}
	l.summaries.due = true
}

// Size returns how many bytes of frames the log holds.
func (l *Log) Size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size()
}

func (l *Log) size() int64 {
	var size int64
	for _, s := range l.segments {
		size += s.size
	}
	return size
}

// Needs reports whether the oldest segment is past the retention, or has expired. If that is so
// after Compact, only a newer durable state lets the log shrink.
func (l *Log) Needs() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.needs()
}

// KeepShort cuts the retention to an eighth, for a disk that is short of room. A peer then needs a snapshot sooner.
func (l *Log) KeepShort(short bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keptShort = short
}

func (l *Log) needs() bool {
	oldest, retention := l.segments[0], l.options.Retention
	if l.keptShort {
		retention /= 8
	}
	unwanted := oldest.number <= l.expiry.expireThrough || l.size()-oldest.size >= retention
	return oldest.number < l.written.segment && unwanted
}

// Compact drops the segments past the retention whose entries are all at or below their group's
// durable index, or have been carried to a later one. Their files go in a later Write.
func (l *Log) Compact(durable func(group uint32) uint64) {
	l.apart.Lock()
	defer l.apart.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.needs() {
		for _, id := range l.usedGroups() {
			if g := l.groups[id]; g.needsOldest(durable(id)) && !l.carry(g) {
				return
			}
		}
		l.dropOldest()
	}
}

func (l *Log) dropOldest() {
	oldest := l.segments[0]
	for _, g := range l.groups {
		g.forget(g.countThrough(oldest.number))
		g.forgetCopiesIn(oldest.number)
	}
	l.summaries.due = true // It names the oldest segment, so it must come before the file goes.
	l.segments = l.segments[1:]
	l.dropped = append(l.dropped, oldest)
}

// read fetches an entry that is no longer in memory.
func (l *Log) read(at location) ([]byte, error) {
	b := make([]byte, at.size)
	return b, readFull(l.segment(at.segment).file, b, int64(at.offset))
}

func (l *Log) close() error {
	all := slices.Concat(l.segments, l.dropped)
	if l.out != nil {
		all = append(all, l.out.dropped...)
	}
	_ = l.writer.witnessFile.Close() // It was only looked at.
	var err error
	for _, s := range all {
		err = errors.Join(err, s.close())
	}
	return err
}

func (s *segment) close() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}
