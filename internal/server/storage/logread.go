package storage

import "go.etcd.io/raft/v3/raftpb"

// Excerpt is a run of a group's entries that can be read beside the loop.
type Excerpt struct {
	group   uint32
	entries []excerpted
}

type excerpted struct {
	cached *raftpb.Entry
	point  Point
	file   File
	at     location
}

// Excerpt notes where the entries from first to last lie, and reads nothing. It takes at least two
// if there are, and no more after maxBytes. The log must have them all.
func (g *GroupLog) Excerpt(first, last uint64, maxBytes int) *Excerpt {
	g.mu.Lock()
	defer g.mu.Unlock()
	x := &Excerpt{group: g.id}
	for i, size := first, 0; i <= last && (size < maxBytes || len(x.entries) < 2); i++ {
		e := g.excerpt(i)
		x.entries = append(x.entries, e)
		size += int(e.at.size) + len(e.cached.GetData())
	}
	return x
}

func (g *GroupLog) excerpt(i uint64) excerpted {
	e := excerpted{point: g.point(i)}
	e.cached, e.at = g.locate(i)
	if e.cached == nil && !e.at.vacant() {
		e.file = g.log.segment(e.at.segment).file
	}
	return e
}

// Read returns the entries, or false if one is gone. That need not be new damage: the log may have
// closed its file, or written over it, since the Excerpt was made. LANE.
func (x *Excerpt) Read() ([]*raftpb.Entry, bool) {
	entries := make([]*raftpb.Entry, len(x.entries))
	for i, e := range x.entries {
		entries[i] = e.read(x.group)
		if entries[i] == nil {
			return nil, false
		}
	}
	return entries, true
}

func (e excerpted) read(group uint32) *raftpb.Entry {
	if e.file == nil {
		return e.cached
	}
	data := make([]byte, e.at.size)
	if readFull(e.file, data, int64(e.at.offset)) != nil {
		return nil
	}
	return parseEntry(data, group, e.point)
}
