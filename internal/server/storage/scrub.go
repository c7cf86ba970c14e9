package storage

import "fmt"

// ScrubStep is the outcome of checking a part of the KV.
type ScrubStep struct {
	Cursor      []byte // Where a later process should go on.
	Bytes       int64  // Read in this step.
	Left, Total int64  // In this pass.
	Finished    bool
	Mended      []error // Damage that needs nothing more.
}

// ScrubRecord is what outlasts a process of the scrub's work.
type ScrubRecord struct {
	Cursor       []byte // Empty between passes.
	FinishedAtMs int64  // Of the last pass, or 0.
	Finds        uint64 // All the damage that this folder has had, whoever found it.
}

// Scrub reads about budget bytes of the state from the disk itself, and checks them. cursor is that
// of the step before, or empty to start a pass. An error that wraps ErrDamaged is a find, which the
// next Open repairs. LANE.
func (s *State) Scrub(cursor []byte, budget int64) (ScrubStep, error) {
	step, err := s.kv.Scrub(cursor, budget)
	if err != nil {
		return step, fmt.Errorf("scrub the state: %w", err)
	}
	if step.Finished {
		step.Cursor = nil
	}
	return step, nil
}

// ScrubRecord returns the record that Open found, with the finds of that Open added.
func (s *State) ScrubRecord() ScrubRecord { return s.scrubRecord }

// SaveScrubRecord is durable after the next Flush. LANE.
func (s *State) SaveScrubRecord(r ScrubRecord) error {
	b := s.kv.NewBatch()
	b.Put([]byte(scrubKey), appendBytes(appendNumbers(nil, uint64(r.FinishedAtMs), r.Finds), r.Cursor))
	return b.Commit()
}

func (s *State) loadScrubRecord(newFinds int) error {
	b, err := s.kv.Get([]byte(scrubKey))
	d := decoder{rest: b}
	s.scrubRecord = ScrubRecord{FinishedAtMs: int64(d.number()), Finds: d.number() + uint64(newFinds), Cursor: d.bytes()}
	if err != nil || newFinds == 0 {
		return err
	}
	if err := s.SaveScrubRecord(s.scrubRecord); err != nil {
		return err
	}
	return s.Flush()
}
