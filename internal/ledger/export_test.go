package ledger

// StepMark lets a test find two names that the shelf cannot tell apart by their marks.
func StepMark(name string) uint32 { return uint32(stepMark(name)) }
