package ledger

import "bytes"

// What package tasks needs in order to hold a small task as nothing but the bytes of its history.

// SmallBytes is the longest history that the store may hold as one record, whatever its facts.
func (e *Env) SmallBytes() int { return e.tuning().ChunkBytes }

// Plain reports that the task is no tombstone and needs no upkeep. All replicas agree on that.
func (t *Task) Plain() bool { return t.rests() || t.tomb == nil && t.archivist().nextUpkeepMs() == 0 }

// Packable reports that the store has no records of a Plain task but its history, and that all of that is in memory.
func (t *Task) Packable() bool {
	return t.rests() || t.archive == nil && t.upkeepMs == 0 && t.history.Whole()
}

// Pack appends the history of a Packable task to a buffer.
func (t *factLog) Pack(buffer []byte) []byte {
	for at := offset(0); at < t.history.End(); {
		run := t.bytesAt(at)
		buffer, at = append(buffer, run...), at+offset(len(run))
	}
	return buffer
}

// Unpack is Load from a whole history, of which so many bytes have been given to the store. It copies them.
func (t *Task) Unpack(packed []byte, saved int) {
	t.enter()
	defer t.leave()
	if saved > 0 {
		t.history.AddSaved(bytes.Clone(packed[:saved]))
	}
	if saved < len(packed) {
		t.extend(packed[saved:], nil)
	}
	t.folder().refoldFrom(0)
}
