package ledger

// HistoryEnd is 0 for a tombstone.
func (t *Task) HistoryEnd() uint64 { return uint64(t.history.end) }

// HistoryFrom returns the bytes of the history from an offset on.
func (t *Task) HistoryFrom(from uint64) (facts []byte) {
	defer t.history.release()
	for at := offset(from); at < t.history.end; at = offset(from) + offset(len(facts)) {
		facts = append(facts, t.bytesAt(at)...)
	}
	return facts
}

// Tombstone is nil unless the task has shrunk.
func (t *Task) Tombstone() []byte {
	if t.tomb == nil {
		return nil
	}
	c := codec{buf: []byte{tombstoneTag}}
	t.codeTombstone(&c)
	return c.buf
}
