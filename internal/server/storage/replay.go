package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sort"
)

// ErrMalformedLog means that a frame has a good checksum but makes no sense. A disk does not cause
// that, so it is not damage, and nothing is given up for it.
var ErrMalformedLog = errors.New("the log has a record that this intentledger does not understand")

// maxLostEntries bounds the memory that one record can make recovery take. It is several segments'
// worth of empty entries.
const maxLostEntries = 1 << 24

func (r *recovery) replay(s *segment, frame logBlock) error { return r.replayRecords(s, frame, false) }

// replayRebuilt replays a frame whose records are right, and whose entries may not be.
func (r *recovery) replayRebuilt(s *segment, frame logBlock) error {
	return r.replayRecords(s, frame, true)
}

func (r *recovery) replayRecords(s *segment, frame logBlock, checkEntries bool) error {
	d, rec := decoder{rest: frame.body()}, &r.record
	locate := func(e storedEntry) location {
		at := locate(s, frame, e)
		if checkEntries && !isEntry(e.bytes, uint32(rec.subject), e.Point) {
			at.size = 0
		}
		return at
	}
	fits := true
	for fits && d.next(rec) {
		fits = r.replayRecord(s, rec, locate)
	}
	if !fits || d.bad {
		return fmt.Errorf("the frame at offset %d: %w", frame.offset(), ErrMalformedLog)
	}
	return nil
}

func locate(s *segment, frame logBlock, e storedEntry) location {
	return location{s.number, uint32(frame.offset()) + uint32(len(frame)-e.fromEnd), uint32(len(e.bytes))}
}

// replayRecord reports whether the record made sense.
func (r *recovery) replayRecord(s *segment, rec *record, locate func(storedEntry) location) bool {
	switch {
	case rec.kind == recordSegment:
		return rec.subject == r.id && rec.number == uint64(s.number)
	case rec.subject > math.MaxUint32:
		return false
	}
	switch subject := uint32(rec.subject); rec.kind {
	case recordFiller:
	case recordSummary:
		r.unsummarized, r.groups, r.incomplete = r.groups, map[uint32]*GroupLog{}, false
		fallthrough
	case recordOldest:
		r.oldest = rec.subject
		return subject > 0 && subject <= s.number
	case recordDamaged:
		if subject >= r.segments[0].number && subject <= s.number {
			r.condemn(r.segment(subject))
			r.segment(subject).mayBeTornAt = uint32(rec.number)
		}
	case recordDrop:
		delete(r.groups, subject)
	case recordShape:
		if g := r.unsummarized[subject]; g != nil {
			r.groups[subject] = g
		}
		fallthrough
	default:
		return r.replayForGroup(r.Group(subject), rec, locate)
	}
	return true
}

func (r *recovery) replayForGroup(g *GroupLog, rec *record, locate func(storedEntry) location) bool {
	isNew := !g.used
	g.used = true
	switch rec.kind {
	case recordResume:
		if r.incomplete {
			g.extendTo(rec.point)
			return true
		}
		if isNew {
			g.base = rec.point
		}
		return g.Last() == rec.point
	case recordHardState:
		g.term, g.vote, g.standing = rec.term, rec.vote, bytes.Clone(rec.standing)
		if !r.incomplete { // Otherwise it could pass entries that lost frames replaced.
			g.commit = rec.commit
		}
	case recordReset:
		g.index = index{base: rec.point}
	case recordShape:
		return g.reshape(index{base: rec.point, terms: rec.terms}, rec.number, r.oldest < uint64(r.segments[0].number))
	case recordSupply:
		g.noteCopies(rec.entries, locate)
	case recordEntries:
		return r.replayEntries(g, rec, locate)
	}
	return true
}

func (r *recovery) replayEntries(g *GroupLog, rec *record, locate func(storedEntry) location) bool {
	after := rec.point
	if uint64(len(rec.entries)) >= math.MaxUint64-after.Index {
		return false
	}
	switch {
	case r.incomplete:
		g.extendTo(after)
	case after.Index < g.base.Index: // It replaced entries of a segment that is gone.
		g.index = index{base: after}
	}
	if !g.spans(after) {
		g.noteCopies(rec.entries, locate) // The next summary will give them their places.
		return r.incomplete
	}
	g.cutAfter(after.Index)
	for _, e := range rec.entries {
		g.add(e.Term, locate(e))
	}
	return true
}

// salvage keeps the entries of a frame that has lost its outline too. An entry's checksum proves
// its position, and nothing proves the other records.
func (r *recovery) salvage(s *segment, frame logBlock) error {
	r.incomplete = true
	d, rec := decoder{rest: frame.body()}, &r.record
	for more := true; more; {
		more = d.next(rec)
		for _, e := range rec.entries {
			if !isEntry(e.bytes, uint32(rec.subject), e.Point) {
				continue
			}
			g := r.Group(uint32(rec.subject))
			g.noteCopy(e.Point, locate(s, frame, e))
			g.extendTo(e.Point)
		}
	}
	return nil
}

func (g *GroupLog) noteCopies(entries []storedEntry, locate func(storedEntry) location) {
	for _, e := range entries {
		if at := locate(e); !at.vacant() {
			g.noteCopy(e.Point, at)
		}
	}
}

// extendTo adds the positions up to that of a known entry, if it has the term of the last one. One
// leader wrote both, so all between them have that term too.
func (g *GroupLog) extendTo(p Point) {
	last := g.Last()
	if p.Term != last.Term || p.Index <= last.Index || p.Index-last.Index > maxLostEntries {
		return
	}
	for range p.Index - last.Index {
		g.addVacant(p.Term)
	}
}

func (g *GroupLog) addVacant(term uint64) {
	at := location{segment: g.log.segments[0].number}
	if n := len(g.locations); n > 0 {
		at.segment = g.locations[n-1].segment
	}
	g.add(term, at)
}

// reshape gives the log a summary's positions: the base and terms of want, up to last. It reports
// whether they made sense. droppedSince says that segments were dropped after the summary was written.
func (g *GroupLog) reshape(want index, last uint64, droppedSince bool) bool {
	previous := want.base.Index
	for _, p := range want.terms {
		if p.Index <= previous {
			return false
		}
		previous = p.Index
	}
	if last < previous || last == math.MaxUint64 {
		return false
	}
	switch {
	case g.spans(want.base):
		g.cutFirst(int(want.base.Index - g.base.Index))
	case droppedSince && g.base.Index > want.base.Index && g.base.Index <= last && want.point(g.base.Index) == g.base:
		// The entries in between went with those. Otherwise they were carried, and damage has taken the record of that.
	default:
		g.index = index{base: want.base}
	}
	// If two logs agree at an index, they agree at all before it.
	shared := sort.Search(int(min(g.lastIndex(), last)-g.base.Index), func(n int) bool {
		i := g.base.Index + 1 + uint64(n)
		return g.point(i) != want.point(i)
	})
	g.cutAfter(g.base.Index + uint64(shared))
	if last-g.lastIndex() > maxLostEntries {
		return false
	}
	for i := g.lastIndex() + 1; i <= last; i++ {
		g.addVacant(want.point(i).Term)
	}
	return true
}

// makeHardStatesFit mends what Raft would refuse in a log that has lost some records for good.
func (r *recovery) makeHardStatesFit() {
	for _, g := range r.groups {
		last := g.Last()
		if g.term < last.Term {
			g.term, g.vote = last.Term, 0
		}
		g.commit = min(g.commit, last.Index)
	}
}
