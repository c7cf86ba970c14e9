package storage

// clockKey holds the node's record of the time that it has seen pass, which is opaque here.
const clockKey = "c"

// ClockRecord returns the record that Open found, or nil.
func (s *State) ClockRecord() []byte { return s.clockRecord }

// SaveClockRecord is durable. LANE.
func (s *State) SaveClockRecord(record []byte) error {
	b := s.kv.NewBatch()
	b.Put([]byte(clockKey), record)
	return s.commitDurably(b)
}
