package storage

import (
	"bytes"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// GroupLog is one group's part of the Log.
type GroupLog struct {
	*locks
	log *Log // Nil once dropped.
	id  uint32
	index
	cached   []*raftpb.Entry // The last entries, among them all that are not yet written.
	released uint64
	copies
	carrying

	term, vote, commit uint64
	standing           []byte

	used             bool // Something was stored.
	touched          bool // It is in log.touched.
	hardStateChanged bool
}

// FirstIndex is as in raft.Storage.
func (g *GroupLog) FirstIndex() (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.base.Index + 1, nil
}

// LastIndex is as in raft.Storage.
func (g *GroupLog) LastIndex() (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lastIndex(), nil
}

// Last returns the last entry's position, staged or not. With no entries, it is where they resume.
func (g *GroupLog) Last() Point {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.last()
}

func (g *GroupLog) last() Point { return g.point(g.lastIndex()) }

// Term is as in raft.Storage.
func (g *GroupLog) Term(i uint64) (uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case i < g.base.Index:
		return 0, raft.ErrCompacted
	case i > g.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return g.point(i).Term, nil
}

// Entries is as in raft.Storage. If an entry cannot be read back it panics with an error, because
// the Raft library would turn that error into text.
func (g *GroupLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case lo <= g.base.Index:
		return nil, raft.ErrCompacted
	case hi > g.lastIndex()+1 || len(g.locations) == 0:
		return nil, raft.ErrUnavailable
	}
	entries := make([]*raftpb.Entry, 0, min(hi-lo, 64))
	var size uint64
	for i := lo; i < hi; i++ {
		e := g.readUnlocked(i)
		if e == nil && i <= g.base.Index {
			return nil, raft.ErrCompacted
		}
		if e == nil {
			e = g.entry(i)
		}
		if maxSize != math.MaxUint64 {
			if size += uint64(proto.Size(e)); size > maxSize && i > lo {
				break
			}
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// readUnlocked lets other groups use the log while it reads a file. So the log may be compacted
// meanwhile, and a nil result need not mean damage.
func (g *GroupLog) readUnlocked(i uint64) *raftpb.Entry {
	if i <= g.base.Index {
		return nil
	}
	e := g.excerpt(i)
	if e.cached != nil {
		return e.cached
	}
	g.mu.Unlock()
	defer g.mu.Lock()
	return e.read(g.id)
}

func (g *GroupLog) firstCached() uint64 { return g.lastIndex() + 1 - uint64(len(g.cached)) }

func (g *GroupLog) entry(i uint64) *raftpb.Entry {
	e, err := g.read(i)
	if err != nil {
		panic(err)
	}
	return e
}

// locate returns an entry if it is in memory, and otherwise where it lies.
func (g *GroupLog) locate(i uint64) (*raftpb.Entry, location) {
	if first := g.firstCached(); i >= first {
		return g.cached[i-first], location{}
	}
	if at := g.location(i); !at.vacant() {
		return nil, at
	}
	return g.unwritten[g.point(i)], g.elsewhere[g.point(i)]
}

func (g *GroupLog) read(i uint64) (*raftpb.Entry, error) {
	e, at := g.locate(i)
	if e != nil {
		return e, nil
	}
	if at.vacant() {
		return nil, damaged("entry %d of group %d is missing from the log", i, g.id)
	}
	b, err := g.log.read(at)
	if err == nil {
		if e := parseEntry(b, g.id, g.point(i)); e != nil {
			return e, nil
		}
		err = damaged("wrong checksum")
	}
	return nil, fmt.Errorf("read entry %d of group %d from %s: %w", i, g.id, segmentName(at.segment), err)
}

// Append adds consecutive entries, in place of any at the same or a later index. Those before
// FirstIndex are skipped. It keeps the entries, which must not change, but not the slice.
func (g *GroupLog) Append(entries []*raftpb.Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(entries) > 0 && entries[0].GetIndex() <= g.base.Index {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	g.replaceAfter(min(entries[0].GetIndex()-1, g.lastIndex()), entries)
}

func (g *GroupLog) replaceAfter(after uint64, entries []*raftpb.Entry) {
	l := g.touch(true)
	keep := len(g.cached) - int(min(g.lastIndex()-after, uint64(len(g.cached))))
	clear(g.cached[keep:])
	g.cached = append(g.cached[:keep], entries...)
	g.cutAfter(after)

	l.stage(recordEntries, uint64(g.id), after, g.point(after).Term, uint64(len(entries)))
	for _, e := range entries {
		if e.GetIndex() != g.lastIndex()+1 {
			panic(fmt.Sprintf("storage: group %d appends entry %d after %d", g.id, e.GetIndex(), g.lastIndex()))
		}
		g.add(e.GetTerm(), l.stageEntry(g.id, e))
	}
}

// Reset forgets every entry, and resumes after to. The group's state must be durable up to there.
func (g *GroupLog) Reset(to Point) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.touch(true).stage(recordReset, uint64(g.id), to.Index, to.Term)
	g.index, g.cached = index{base: to}, nil
}

// Release lets the entries up to index leave memory once they are written.
func (g *GroupLog) Release(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.released = index
	g.evict()
}

func (g *GroupLog) evict() {
	n := 0
	for i := g.firstCached(); i <= min(g.released, g.lastIndex()) && g.location(i).before(g.log.written); i++ {
		n++
	}
	g.uncache(n)
	g.evictSupplied()
}

func (g *GroupLog) uncache(n int) {
	clear(g.cached[:n])
	g.cached = g.cached[n:]
}

// forget removes the first n entries.
func (g *GroupLog) forget(n int) {
	g.cutFirst(n)
	g.uncache(max(0, len(g.cached)-len(g.locations)))
}

// HardState returns what was last set, staged or not.
func (g *GroupLog) HardState() (term, vote, commit uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.term, g.vote, g.commit
}

// SetHardState stages a hard state.
func (g *GroupLog) SetHardState(term, vote, commit uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setHardState(term, vote, commit)
}

func (g *GroupLog) setHardState(term, vote, commit uint64) {
	if mustSync := term != g.term || vote != g.vote; mustSync || commit != g.commit {
		g.touch(mustSync)
		g.term, g.vote, g.commit, g.hardStateChanged = term, vote, commit, true
	}
}

// Standing returns what SetStanding last stored, which must not be changed.
func (g *GroupLog) Standing() []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.standing
}

// SetStanding stages a copy of a few bytes. Every segment repeats them.
func (g *GroupLog) SetStanding(standing []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.touch(true)
	g.standing, g.hardStateChanged = bytes.Clone(standing), true
}

func (g *GroupLog) touch(mustSync bool) *Log {
	l := g.log
	if l == nil {
		panic(fmt.Sprintf("storage: group %d is changed after its drop", g.id))
	}
	if !g.touched {
		l.touched = append(l.touched, g)
	}
	g.used, g.touched = true, true
	l.mustSync = l.mustSync || mustSync
	return l
}

func (g *GroupLog) stageHardState() {
	g.log.stage(recordHardState, uint64(g.id), g.term, g.vote, g.commit)
	g.log.frame = appendBytes(g.log.frame, g.standing)
}
