package storage

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// recovery rebuilds a Log from its files, and keeps all that damage did not touch. This file
// decides which frames count, by the rules in frame.go. replay.go applies them.
type recovery struct {
	*Log
	data   []byte // The segment being read.
	frames int
	oldest uint64 // By the latest record that names it.

	// Bad frames since the last intact one. Only what follows tells damage from a torn write.
	suspects []suspect
	// What resume writes again: the end of the newest segment.
	last       []byte
	lastOffset int64
	// Where the outline of a torn frame lies, or 0. A later start must not take it for the log's end.
	tornOutline int64
	found       map[uint32]error // The first damage in each segment.

	record       record
	unsummarized map[uint32]*GroupLog // Groups that the summary being replayed has not named yet.
}

// suspect is a copy of a frame whose sum is wrong.
type suspect struct {
	segment *segment
	frame   logBlock
	rebuilt bool // From its outline. Otherwise only entries with a good checksum mean anything.
}

// recover loads the log, makes all of it durable, and returns how many frames it has ever held, or
// at least two. l.id may be set to the id that the state expects, which helps with some damage.
func (l *Log) recover() (frames int, err error) {
	numbers, err := l.listFiles()
	if err != nil {
		return 0, err
	}
	r := &recovery{Log: l, found: map[uint32]error{}}
	switch {
	case len(numbers) > 0:
		err = r.run(numbers)
	case l.id != 0:
		// A spare may hold frames with the salt of its old number, so that must not come again.
		l.startSegment(slices.Max(append([]uint32{0}, l.writer.spares...)) + 1)
		l.damage, l.incomplete = []error{damaged("every log segment is missing")}, true
	default:
		return 0, nil
	}
	switch {
	case err != nil:
		return 0, err
	case len(r.found) > 0 || len(l.damage) > 0:
		return 2, nil
	}
	return r.frames + int(l.segments[0].number) - 1, nil
}

// listFiles notes the spares, and returns the segments' numbers in order.
func (l *Log) listFiles() (numbers []uint32, err error) {
	names, err := l.writer.dir.List()
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		segment, isSegment := fileNumber(name, segmentSuffix)
		spare, isSpare := fileNumber(name, spareSuffix)
		switch {
		case isSegment && segment != newFile:
			numbers = append(numbers, segment)
		case isSpare && spare == newFile: // The next new file must not inherit its bytes.
			err = errors.Join(err, unlessGone(l.writer.dir.Remove(name)))
		case isSpare:
			l.writer.spares = append(l.writer.spares, spare)
		}
	}
	return numbers, err
}

func (r *recovery) run(numbers []uint32) error {
	// Only the newest segment knows which is the oldest. Any before that one are leftovers, which
	// may have been partly recycled.
	oldest, err := r.findOldest(numbers)
	if err != nil {
		return err
	}
	for _, n := range numbers {
		if n < oldest {
			r.dropped = append(r.dropped, &segment{number: n})
		}
	}
	for n := oldest; n <= numbers[len(numbers)-1]; n++ {
		s := &segment{number: n}
		r.segments = append(r.segments, s)
		if _, exists := slices.BinarySearch(numbers, n); !exists {
			r.note(s, "it is missing")
		} else if err := r.readSegment(s); err != nil {
			return err
		}
	}
	if err := r.judgeEnd(); err != nil {
		return err
	}
	return r.resume()
}

// findOldest replays the newest readable segment alone, into a log that it then throws away. It
// also learns the log's id.
func (r *recovery) findOldest(numbers []uint32) (uint32, error) {
	for _, n := range slices.Backward(numbers) {
		probe := recovery{Log: newLog(Parts{Dir: r.writer.dir, Witness: r.writer.witness}, r.options), data: r.data, found: map[uint32]error{}}
		probe.segments, probe.lasting = []*segment{{number: n}}, r.lasting
		err := probe.load(probe.active())
		if err == nil {
			probe.id, _ = openingOf(probe.data, n, r.id)
			err = errors.Join(probe.readBlocks(probe.active()), probe.judgeEnd())
		}
		r.data = probe.data
		if err := errors.Join(err, probe.close()); err != nil {
			return 0, fmt.Errorf("log segment %s: %w", segmentName(n), err)
		}
		if probe.oldest > 0 {
			r.id = probe.id
			return uint32(probe.oldest), nil
		}
	}
	return numbers[0], nil
}

// openingOf returns the id of the log that a segment belongs to, and its salt. If its first frame
// does not tell, they are those of the expected log.
func openingOf(segment []byte, number uint32, expected uint64) (id, salt uint64) {
	if first := blockAt(segment); first.intact() && first.offset() == 0 {
		var r record
		d := decoder{rest: first.body()}
		if d.next(&r) && r.kind == recordSegment && r.number == uint64(number) && r.subject != 0 {
			return r.subject, first.salt()
		}
	}
	return expected, segmentSalt(expected, number)
}

func (r *recovery) readSegment(s *segment) error {
	err := r.load(s)
	if err == nil {
		err = r.readBlocks(s)
	}
	if err != nil {
		return fmt.Errorf("log segment %s: %w", segmentName(s.number), err)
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
	size = min(size, math.MaxUint32)
	r.data, r.last = slices.Grow(r.data[:0], int(size))[:size], nil
	return readFull(s.file, r.data, 0)
}

// readBlocks goes through every block that was begun in the loaded segment.
func (r *recovery) readBlocks(s *segment) error {
	id, salt := openingOf(r.data, s.number, r.id)
	if id != r.id || id == 0 {
		r.note(s, "it is not a segment of this log")
		return nil
	}
	s.salt = salt
	var from, explained int64 // Blocks that are intact or rebuilt end at explained.
	for b := findBlock(r.data, salt, 0); b != nil; b = findBlock(r.data, salt, from) {
		isOutline, intact := b.salt() != salt, b.intact()
		from, r.endsEarly = b.offset()+1, b.size() > int64(len(b))
		if intact {
			from = b.offset() + b.size()
		}
		switch {
		case !intact && !isOutline:
			r.suspects = append(r.suspects, suspect{segment: s, frame: slices.Clone(b)})
		case !intact:
		case !isOutline && len(b.body()) == 0:
			return r.takeEndMark(s, b)
		case !isOutline:
			if err := r.takeFrame(s, b); err != nil {
				return err
			}
			explained = from
		case outlinedOffset(b) >= explained:
			r.addRebuilt(s, rebuildFrame(r.data, b))
			explained = from
		case b.offset() == s.size && b.prev() == r.writer.sum:
			s.size, explained = from, from
			r.last = r.data[r.lastOffset:from]
		}
		// Any other outline is left over from a torn write.
	}
	if s.size == 0 {
		r.note(s, "its first frame is bad")
	}
	return nil
}

func (r *recovery) addRebuilt(s *segment, frame logBlock) {
	r.suspects = slices.DeleteFunc(r.suspects, func(other suspect) bool {
		return other.segment == s && other.frame.offset() == frame.offset()
	})
	r.suspects = append(r.suspects, suspect{s, frame, true})
}

func (r *recovery) takeFrame(s *segment, frame logBlock) error {
	if err := r.takeSuspectsBefore(s, frame); err != nil {
		return err
	}
	r.last, r.lastOffset = frame, frame.offset()
	return r.take(s, frame, r.replay)
}

func (r *recovery) takeEndMark(s *segment, mark logBlock) error {
	if err := r.takeSuspectsBefore(s, mark); err != nil {
		return err
	}
	r.checkChain(s, mark)
	s.ended = true
	return nil
}

// takeSuspectsBefore takes those that an intact block follows from. A frame that the log went on
// without was torn.
func (r *recovery) takeSuspectsBefore(s *segment, b logBlock) error {
	if b.offset() != s.size {
		r.note(s, "the block at offset %d is bad", s.size)
	}
	n := len(r.suspects)
	if r.frames > 0 && b.prev() == r.writer.sum {
		n = 0
	} else if i := slices.IndexFunc(r.suspects, func(x suspect) bool { return x.frame.sum() == b.prev() }); i >= 0 {
		n = i + 1
	}
	return r.takeSuspects(n)
}

// takeSuspects takes the first n as damaged frames, and forgets the others.
func (r *recovery) takeSuspects(n int) error {
	suspects := r.suspects[:n]
	r.suspects = nil
	for _, x := range suspects {
		r.note(x.segment, "the frame at offset %d is bad", x.frame.offset())
		apply := r.salvage
		if x.rebuilt {
			apply = r.replayRebuilt
		}
		if err := r.take(x.segment, x.frame, apply); err != nil {
			return err
		}
	}
	return nil
}

// take makes a frame the log's last.
func (r *recovery) take(s *segment, frame logBlock, apply func(*segment, logBlock) error) error {
	r.checkChain(s, frame)
	r.frames++
	r.writer.sum, r.sumBeforeEnd = frame.sum(), frame.prev()
	r.writer.lastAt = location{segment: s.number, offset: uint32(frame.offset())}
	s.size = max(s.size, frame.offset()+int64(len(frame)))
	return apply(s, frame)
}

// checkChain notices if frames are lost between the last one taken and b.
func (r *recovery) checkChain(s *segment, b logBlock) {
	opensLog := s == r.segments[0] && b.offset() == 0
	if opensLog || r.frames > 0 && b.prev() == r.writer.sum {
		return
	}
	r.incomplete = true
	if b.offset() == 0 {
		s = r.segment(s.number - 1)
	}
	r.note(s, "frames are lost after offset %d", s.size)
}

// judgeEnd decides whether the last of the suspects that nothing intact follows is damaged or torn.
// The witness can tell. Without it, the frame may hold the last good copy of a committed entry.
func (r *recovery) judgeEnd() error {
	n := len(r.suspects)
	if n == 0 {
		return nil
	}
	x, witness := r.suspects[n-1], r.witnessOfEnd()
	isInActive := x.segment == r.active()
	wasSynced := !isInActive || x.frame.offset() == 0 || witness.hasSynced(x.frame.sum())
	wasTorn := witness.writing.Load() == x.frame.sum() || witness.names(x.frame.prev())
	if wasSynced || n == 1 && x.frame.offset() != x.segment.size {
		r.note(x.segment, "the block at offset %d is bad", x.segment.size)
	}
	whole := x.corrected()
	if wasSynced && (whole == nil || !isInActive) {
		return r.takeSuspects(n)
	}
	if err := r.takeSuspects(n - 1); err != nil {
		return err
	}
	switch {
	case whole != nil: // Whichever it was, resume writes it again.
		r.last, r.lastOffset = whole, whole.offset()
		return r.take(x.segment, whole, r.replay)
	case x.rebuilt && !wasTorn:
		r.condemn(x.segment)
		x.segment.mayBeTornAt = uint32(x.frame.offset())
		return r.take(x.segment, x.frame, r.replayRebuilt)
	case x.rebuilt:
		r.tornOutline = x.frame.offset() + x.frame.size()
	default:
		r.droppedEnd = !witness.names(r.writer.sum)
	}
	return nil
}

// corrected returns the frame exactly as it was written, or nil if too much of it is wrong.
func (x suspect) corrected() logBlock {
	if !x.rebuilt {
		return nil
	}
	frame := slices.Clone(x.frame)
	correctFlippedBits(frame)
	if !frame.intact() {
		return nil
	}
	return frame
}

func (r *recovery) note(s *segment, format string, args ...any) {
	if r.found[s.number] == nil {
		r.found[s.number] = damaged("log segment %s: %s", segmentName(s.number), fmt.Sprintf(format, args...))
	}
}

// resume makes the recovered log durable and ready for its next frame, which overwrites any torn
// one. The last frame is written again, because after a failed sync the kernel may show pages that
// are not on the disk and that it no longer counts as dirty.
func (r *recovery) resume() error {
	s := r.active()
	if len(r.last) > 0 {
		if _, err := s.file.WriteAt(r.last, r.lastOffset); err != nil {
			return err
		}
	}
	if r.tornOutline > 0 {
		if _, err := s.file.WriteAt(zeros[:frameHeaderSize], r.tornOutline); err != nil {
			return err
		}
	}
	if err := errors.Join(s.file.Sync(), r.writer.dir.Sync()); err != nil {
		return err
	}
	r.endsEarly = r.endsEarly || int64(len(r.data))%pageFor(r.options.SegmentSize) != 0
	if s.ended {
		r.note(s, "the next segment is missing")
	}
	r.incomplete = r.incomplete || s.ended || s.size == 0
	r.reportDamage()
	if r.incomplete {
		r.makeHardStatesFit()
	}
	if !s.damaged { // An end mark could overwrite what was salvaged.
		r.writer.segment, r.writer.end, r.writer.fileSize = s, s.size, int64(len(r.data))
	}
	r.written = location{segment: s.number, offset: uint32(s.size)}
	r.summaries.due = true
	if r.id == 0 {
		r.id = r.random() | 1
	}
	if r.activeIsDone() {
		r.startSegment(s.number + 1)
	}
	return nil
}

func (r *recovery) reportDamage() {
	for _, number := range slices.Sorted(maps.Keys(r.found)) {
		s := r.segment(number)
		if !s.damaged {
			r.damage = append(r.damage, r.found[number])
		}
		r.condemn(s)
	}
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
