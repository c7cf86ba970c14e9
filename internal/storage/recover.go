package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// recovery rebuilds a Log from its files. frame.go says how it tells a torn tail from damage.
type recovery struct {
	*Log
	data   []byte // The segment being read.
	frames int
	last   []byte // The last frame replayed, within data.
	oldest uint64 // By the latest recordOldest.
}

// recover loads the log, makes all of it durable, and returns how many frames it has ever held, or
// at least two.
func (l *Log) recover() (frames int, err error) {
	names, err := l.writer.dir.List()
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	var numbers []uint32
	for _, name := range names {
		if n, ok := fileNumber(name, segmentSuffix); ok {
			numbers = append(numbers, n)
		} else if _, ok := fileNumber(name, spareSuffix); ok {
			l.writer.spares = append(l.writer.spares, name)
		}
	}
	if len(numbers) == 0 {
		return 0, nil
	}
	r := recovery{Log: l}
	if err := r.run(numbers); err != nil {
		return 0, err
	}
	return r.frames + int(l.segments[0].number) - 1, nil
}

func (r *recovery) run(numbers []uint32) error {
	// Only the newest segment knows which is the oldest. Any before that one are leftovers, which
	// may have been partly recycled.
	newest := numbers[len(numbers)-1]
	if err := r.findOldest(newest); err != nil {
		return err
	}
	for _, n := range numbers {
		if uint64(n) < r.oldest {
			r.dropped = append(r.dropped, &segment{number: n})
		}
	}
	for n := r.oldest; n <= uint64(newest); n++ {
		if _, ok := slices.BinarySearch(numbers, uint32(n)); !ok {
			return damaged("log segment %s is missing", segmentName(uint32(n)))
		}
		if err := r.replaySegment(uint32(n), uint32(n) == newest); err != nil {
			return err
		}
	}
	return r.resume()
}

// findOldest replays the newest segment alone, into a log that it then throws away.
func (r *recovery) findOldest(newest uint32) error {
	probe := recovery{Log: newLog(Parts{Dir: r.writer.dir}, r.options)}
	err := probe.replaySegment(newest, true)
	r.data, r.oldest = probe.data, probe.oldest
	return errors.Join(err, probe.close())
}

func (r *recovery) replaySegment(number uint32, newest bool) error {
	s := &segment{number: number}
	r.segments = append(r.segments, s)
	err := r.load(s)
	if err == nil {
		err = r.replayFrames(s, newest)
	}
	if err != nil {
		return fmt.Errorf("log segment %s: %w", segmentName(number), err)
	}
	return nil
}

func (r *recovery) load(s *segment) (err error) {
	if s.file, err = r.writer.dir.Open(segmentName(s.number)); err != nil {
		return err
	}
	size, err := s.file.Size()
	if err != nil {
		return err
	}
	if size > math.MaxUint32 {
		return damaged("it has %d bytes", size)
	}
	r.data = slices.Grow(r.data[:0], int(size))[:size]
	return readFull(s.file, r.data, 0)
}

func (r *recovery) replayFrames(s *segment, newest bool) error {
	for {
		frame, h, sum := parseFrame(r.data[s.size:])
		if s.size == 0 {
			if frame == nil || h.offset != 0 || len(frame) == frameHeaderSize || frame[frameHeaderSize] != recordSegment {
				return damaged("its first frame is bad")
			}
			s.salt = h.salt
		}
		if frame == nil || h.salt != s.salt || int64(h.offset) != s.size {
			if newest && headerAfter(r.data, s.salt, int(s.size)) {
				return damaged("the frame at offset %d is bad, and is not the last", s.size)
			}
			return nil
		}
		if r.frames > 0 && h.prev != r.writer.sum {
			return damaged("what precedes its frame at offset %d is bad or missing", s.size)
		}
		if len(frame) == frameHeaderSize {
			if newest {
				return damaged("the next segment is missing")
			}
			return nil
		}
		if !r.replayRecords(s, frame) {
			return damaged("the frame at offset %d does not fit the log", s.size)
		}
		r.frames++
		r.last, r.writer.sum = frame, sum
		s.size += int64(len(frame))
	}
}

// replayRecords applies the frame that follows those of s so far. It reports whether it made sense.
func (r *recovery) replayRecords(s *segment, frame []byte) bool {
	d := decoder{rest: frame[frameHeaderSize:]}
	for len(d.rest) > 0 {
		switch kind, subject := d.number(), d.number(); {
		case kind == recordSegment:
			if r.id = subject; d.number() != uint64(s.number) || subject == 0 {
				return false
			}
		case kind == recordOldest:
			if r.oldest = subject; subject > uint64(s.number) {
				return false
			}
		case subject > math.MaxUint32:
			return false
		case kind == recordDrop:
			delete(r.groups, uint32(subject))
		default:
			end := location{segment: s.number, offset: uint32(s.size) + uint32(len(frame))}
			if !r.Group(uint32(subject)).replay(kind, &d, end) {
				return false
			}
		}
	}
	return !d.bad && r.oldest > 0
}

// replay applies one record of a frame that ends at end.
func (g *GroupLog) replay(kind uint64, d *decoder, end location) bool {
	used := g.used
	g.used = true
	switch kind {
	case recordResume:
		last := d.point()
		if !used {
			g.base = last
		}
		return g.Last() == last
	case recordHardState:
		g.term, g.vote, g.commit = d.number(), d.number(), d.number()
		g.standing = bytes.Clone(d.bytes())
	case recordReset:
		g.index = index{base: d.point()}
	case recordEntries:
		after, count := d.point(), d.number()
		if after.Index < g.base.Index { // It replaced entries of a segment that is gone.
			g.index = index{base: after}
		}
		if after.Index > g.lastIndex() || g.point(after.Index) != after || count > math.MaxUint64-after.Index {
			return false
		}
		g.cutAfter(after.Index)
		for ; count > 0 && !d.bad; count-- {
			term, size := d.number(), len(d.bytes())
			g.add(term, location{end.segment, end.offset - uint32(len(d.rest)+size), uint32(size)})
		}
	default:
		return false
	}
	return true
}

// resume makes the recovered log durable and ready for its next frame, which overwrites any torn
// one. The last frame is written again, because after a failed sync the kernel may show pages that
// are not on the disk and that it no longer counts as dirty.
func (r *recovery) resume() error {
	s := r.active()
	if _, err := s.file.WriteAt(r.last, s.size-int64(len(r.last))); err != nil {
		return err
	}
	if err := errors.Join(s.file.Sync(), r.writer.dir.Sync()); err != nil {
		return err
	}
	r.writer.segment, r.writer.end, r.writer.fileSize = s, s.size, int64(len(r.data))
	r.written = location{segment: s.number, offset: uint32(s.size)}
	if s.size >= r.options.SegmentSize {
		r.startSegment(s.number + 1)
	}
	return nil
}

func readFull(f File, b []byte, offset int64) error {
	n, err := f.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return damaged("the file was cut short")
	}
	return err
}
