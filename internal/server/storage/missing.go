package storage

import (
	"errors"
	"maps"

	"go.etcd.io/raft/v3/raftpb"
)

// A missing entry is one whose data was lost to damage. It keeps its place in the log, so that the
// replica neither forgets that it acknowledged it nor loses the entries after it. It need not be
// committed, and no peer need have it.

// copies has the data of entries whose location is vacant. A position stands for one entry on
// every replica, so a copy is good whenever its position is in the log.
type copies struct {
	elsewhere map[Point]location
	unwritten map[Point]*raftpb.Entry // Supplied, and not yet readable from the file.
}

// Missing lists the missing entries in order. Entries panics if it is asked for one.
func (g *GroupLog) Missing() []Point {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.vacancies {
		return nil
	}
	var missing []Point
	for n, at := range g.locations {
		if !at.vacant() {
			continue
		}
		if p := g.point(g.base.Index + 1 + uint64(n)); g.elsewhere[p].vacant() {
			missing = append(missing, p)
		}
	}
	g.vacancies = len(missing) > 0
	return missing
}

// Has reports whether the log has an entry at p, missing or not.
func (g *GroupLog) Has(p Point) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.has(p)
}

func (g *GroupLog) has(p Point) bool { return p.Index > g.base.Index && g.spans(p) }

// MayBeTorn reports that the entry at p is missing from the last frame before a reboot. A power cut
// can do that to a sound disk, and then the entry was never acknowledged. So if no peer has a copy,
// it can be cut without an operator.
func (g *GroupLog) MayBeTorn(p Point) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.mayBeTorn(p)
}

func (g *GroupLog) mayBeTorn(p Point) bool {
	if !g.isMissing(p) {
		return false
	}
	at := g.location(p.Index)
	from := g.log.segment(at.segment).mayBeTornAt
	return from > 0 && at.offset > from
}

func (g *GroupLog) isMissing(p Point) bool {
	return g.has(p) && g.location(p.Index).vacant() && g.elsewhere[p].vacant()
}

// Entry returns the entry at p, or nil if the log has no such entry or no good copy of it. It
// panics only with an I/O error.
func (g *GroupLog) Entry(p Point) *raftpb.Entry {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.has(p) {
		return nil
	}
	e, err := g.read(p.Index)
	if err != nil && !errors.Is(err, ErrDamaged) {
		panic(err)
	}
	return e
}

// Locate tells fault tests where in the log's folder an entry's bytes were first written. It
// returns false for an entry that is absent, lost or not yet written.
func (g *GroupLog) Locate(index uint64) (file string, offset, size int64, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if index <= g.base.Index || index > g.lastIndex() {
		return "", 0, 0, false
	}
	at := g.location(index)
	return segmentName(at.segment), int64(at.offset), int64(at.size), !at.vacant() && at.before(g.log.written)
}

// Supply stages a peer's copy of a missing entry, and ignores any other entry. It keeps e, which
// must not change.
func (g *GroupLog) Supply(e *raftpb.Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isMissing(Point{e.GetIndex(), e.GetTerm()}) {
		g.stageCopy(e)
	}
}

func (g *GroupLog) stageCopy(e *raftpb.Entry) {
	l, p := g.touch(true), Point{e.GetIndex(), e.GetTerm()}
	l.stage(recordSupply, uint64(g.id), p.Index-1, 0, 1)
	g.noteCopy(p, l.stageEntry(g.id, e))
	if g.unwritten == nil {
		g.unwritten = map[Point]*raftpb.Entry{}
	}
	g.unwritten[p] = e
}

// DropThrough forgets the entries up to index. The group's state must be durable up to there.
func (g *GroupLog) DropThrough(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	index = min(index, g.lastIndex())
	if index <= g.base.Index {
		return
	}
	g.touch(true).summaries.due = true // Only a summary records the new base.
	g.forget(int(index - g.base.Index))
}

// CutAfter forgets the entries after index, none of which may be committed.
func (g *GroupLog) CutAfter(index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	index = max(index, g.base.Index)
	if index >= g.lastIndex() {
		return
	}
	g.replaceAfter(index, nil)
	g.setHardState(g.term, g.vote, min(g.commit, index))
}

func (g *GroupLog) noteCopy(p Point, at location) {
	if g.elsewhere == nil {
		g.elsewhere = map[Point]location{}
	}
	g.elsewhere[p] = at
}

func (g *GroupLog) evictSupplied() {
	if len(g.unwritten) > 0 {
		maps.DeleteFunc(g.unwritten, func(p Point, _ *raftpb.Entry) bool { return g.elsewhere[p].before(g.log.written) })
	}
}

func (g *GroupLog) forgetCopiesIn(segment uint32) {
	if len(g.elsewhere) > 0 {
		maps.DeleteFunc(g.elsewhere, func(_ Point, at location) bool { return at.segment == segment })
		g.vacancies = true
	}
}
