package storage

// A hole may be far wider than the loss behind it. Whoever marks it can leave a note of what is really missing,
// which is opaque here. Any further damage voids that, and so does a new mark.

func holeNoteKey(group uint32) []byte { return appendKey(nil, holeNotePrefix, group, nil) }

// NoteHoles is durable. LANE.
func (g *GroupState) NoteHoles(note []byte) error {
	b := g.state.kv.NewBatch()
	b.Put(holeNoteKey(g.id), append(appendNumbers(nil, uint64(g.space()), g.Mark().Index), note...))
	return g.state.commitDurably(b)
}

// HoleNote returns nil unless a note covers all the holes.
func (e *Export) HoleNote() ([]byte, error) {
	if len(e.version.holes) == 0 {
		return nil, nil
	}
	stored, err := e.snapshot.Get(holeNoteKey(e.group))
	d := decoder{rest: stored}
	if len(stored) == 0 || d.number() != uint64(e.version.space) || d.number() != e.version.mark.Index {
		return nil, err
	}
	return d.rest, nil
}

// Overlooking returns the same view with no holes in a range. It needs no Close of its own.
func (e *Export) Overlooking(keys KeyRange) *Export {
	v := storedVersion(e.version.space, e.version.mark)
	v.holes = e.version.holes.without(rangeSet{keys})
	return &Export{snapshot: e.snapshot, version: v, run: e.run, group: e.group}
}
