package ledger

// StepMark lets a test find two names that the shelf cannot tell apart by their marks.
func StepMark(name string) uint32 { return uint32(stepMark(name)) }

// PutHistory stores a task's facts as one chunk, for a test to open.
func PutHistory(w Writer, t *Task, facts []byte) { w.Put(t.numberedKey(familyChunk, 0), facts) }
