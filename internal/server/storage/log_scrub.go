package storage

import (
	"errors"
	"fmt"
	"slices"
)

// LogScrub is one step of a pass that reads the whole log and checks it.
type LogScrub struct {
	log      *Log
	segment  *segment // Nil if nothing is left to check.
	file     File
	from, to int64 // It checks the blocks that begin in this range.
	end      int64 // Of the segment's written blocks.

	reached int64
	err     error
}

// LogScrubResult is what a step did.
type LogScrubResult struct {
	Bytes int64
	// Damage is what it found. The segment then shows in DamagedThrough, and the log stays usable.
	Damage error
	// Finished means that the pass is complete. The next step begins another.
	Finished bool
}

// Scrub returns the next step, which reads about budget bytes. Call its Run and then its Done
// before asking for another. Segments that are known to be damaged are left out.
func (l *Log) Scrub(budget int) *LogScrub {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.scrubbed == (location{}) {
		l.scrubThrough = l.written.segment
	}
	for _, s := range l.segments {
		if s.damaged || s.number < l.scrubbed.segment || s.number > l.scrubThrough {
			continue
		}
		from, end := int64(0), s.size
		if s.number == l.scrubbed.segment {
			from = int64(l.scrubbed.offset)
		}
		if s.number == l.written.segment {
			end = int64(l.written.offset)
		}
		if from < end {
			return &LogScrub{log: l, segment: s, file: s.file, from: from, to: min(from+int64(max(budget, 1)), end), end: end}
		}
	}
	return &LogScrub{log: l}
}

// Run reads and checks. It always returns nil: the segment may be dropped meanwhile, so only Done
// can tell whether an error matters. LANE, either of them.
func (s *LogScrub) Run() error {
	if s.segment != nil {
		s.err = s.check()
	}
	return nil
}

func (s *LogScrub) check() error {
	// An open file can still be read after its name was removed.
	names, err := s.log.writer.dir.List()
	if err != nil {
		return err
	}
	if !slices.Contains(names, segmentName(s.segment.number)) {
		return damaged("it is missing")
	}
	if s.from == 0 {
		dropCached(s.file) // Otherwise damage would stay hidden until a reboot.
	}
	data := make([]byte, min(s.to+frameHeaderSize, s.end)-s.from)
	if err := readFull(s.file, data, s.from); err != nil {
		return err
	}
	for s.reached = s.from; s.reached < s.to; {
		b := blockAt(data[s.reached-s.from:])
		if b != nil && b.size() > int64(len(b)) && s.reached+b.size() <= s.end { // It runs on past data.
			b = make(logBlock, b.size())
			if err := readFull(s.file, b, s.reached); err != nil {
				return err
			}
		}
		if !b.intact() || b.offset() != s.reached || b.salt()&^outlineSaltMask != s.segment.salt&^outlineSaltMask {
			return damaged("the block at offset %d is bad", s.reached)
		}
		s.reached += b.size()
	}
	return nil
}

// Done takes the step's result. Its error is an I/O error, and never damage.
func (s *LogScrub) Done() (LogScrubResult, error) {
	l := s.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.segment == nil {
		l.scrubbed = location{}
		return LogScrubResult{Finished: true}, nil
	}
	if s.segment.number < l.segments[0].number {
		return LogScrubResult{}, nil
	}
	if s.err == nil {
		l.scrubbed = location{segment: s.segment.number, offset: uint32(s.reached)}
		if s.reached < s.end || s.segment.number < l.scrubThrough {
			return LogScrubResult{Bytes: s.reached - s.from}, nil
		}
		// Under load the end moves on, so a pass that waited for an empty step would never finish.
		l.scrubbed = location{}
		return LogScrubResult{Bytes: s.reached - s.from, Finished: true}, nil
	}
	err := fmt.Errorf("log segment %s: %w", segmentName(s.segment.number), s.err)
	if !errors.Is(err, ErrDamaged) {
		return LogScrubResult{}, err
	}
	l.condemn(s.segment)
	l.summaries.due, l.mustSync = true, true
	return LogScrubResult{Bytes: s.end - s.from, Damage: err}, nil
}
