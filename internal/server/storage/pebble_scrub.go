package storage

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
)

// scrubber reads the files from the newest to the oldest, so a pass ends however fast new ones come.
// Its cursor is the number of the last file that it finished. Only the lane uses it.
type scrubber struct {
	begun       bool
	queue       []queuedFile
	left, total int64

	// Of the file at the head of the queue, once it is open.
	file     *uncachedFile
	stored   []byte  // Its parity file.
	expected *parity // Nil if that is unusable.
	seen     parity
	whole    []byte // Without a parity, Pebble's checksums must vouch for it.
}

type sizedFile struct {
	name string
	size int64
}

type queuedFile struct {
	sizedFile
	order uint64
}

// scrubOrder puts the history files above Pebble's.
func scrubOrder(name string) uint64 {
	if id, ok := parseHistoryName(name); ok {
		return 1<<63 | uint64(id.space)<<32 | uint64(id.number)
	}
	return pebbleNumber(name)
}

func (p *pebbleKV) Scrub(cursor []byte, budget int64) (step ScrubStep, err error) {
	s := &p.scrubber
	if !s.begun {
		s.begin(p.files, cursor)
	}
	for step.Cursor = cursor; len(s.queue) > 0 && step.Bytes < budget; {
		head := s.queue[0]
		finished, err := p.scrubChunk(head.name, &step)
		if err != nil {
			return step, err
		}
		if finished {
			s.closeFile()
			s.queue, s.left = s.queue[1:], s.left-head.size
			step.Cursor = appendNumbers(nil, head.order)
		}
	}
	step.Left, step.Total = max(0, s.left-s.seen.size), s.total
	step.Finished = len(s.queue) == 0
	s.begun = !step.Finished
	return step, nil
}

func (s *scrubber) begin(files *parityFS, cursor []byte) {
	files.mu.Lock()
	sizes := maps.Clone(files.finished)
	files.mu.Unlock()
	*s = scrubber{begun: true}
	d := decoder{rest: cursor}
	last := d.number()
	for name, size := range sizes {
		s.total += size
		if order := scrubOrder(name); last == 0 || order < last {
			s.queue, s.left = append(s.queue, queuedFile{sizedFile{name, size}, order}), s.left+size
		}
	}
	slices.SortFunc(s.queue, func(a, b queuedFile) int { return cmp.Compare(b.order, a.order) })
}

func (s *scrubber) closeFile() {
	if s.file != nil {
		_ = s.file.file.Close() // It was only read.
	}
	s.file, s.stored, s.expected, s.seen, s.whole = nil, nil, nil, parity{}, nil
}

// scrubChunk reads the next part of a file, and judges the file after the last.
func (p *pebbleKV) scrubChunk(name string, step *ScrubStep) (finished bool, err error) {
	s := &p.scrubber
	if s.file == nil {
		// The parity is read first, as a manifest or a history file may grow meanwhile.
		if s.stored, err = p.dir.read(name + paritySuffix); err != nil {
			return false, err
		}
		step.Bytes += int64(len(s.stored))
		s.expected, s.seen = parseParity(s.stored), parity{width: usualWidth}
		if s.expected != nil && isHistory(name) && s.expected.size < s.queue[0].size {
			s.expected = nil // It is an old one, and would leave the rest unchecked.
		}
		if s.expected != nil {
			s.seen.width = s.expected.width
		}
		s.file, err = p.dir.openUncached(name)
		if errors.Is(err, os.ErrNotExist) {
			return true, p.files.ifStillThere(name, func() error { return p.suspect(name, damaged("%s is missing", name)) })
		}
		return false, err
	}
	chunk, err := s.file.next()
	step.Bytes += int64(len(chunk))
	switch {
	case err != nil:
		return false, err
	case len(chunk) == 0:
		return true, p.judge(name, step)
	case s.expected == nil:
		s.whole = append(s.whole, chunk...)
	case isManifest(name) || isHistory(name):
		chunk = chunk[:min(int64(len(chunk)), s.expected.size-s.seen.size)]
	}
	s.seen.add(chunk)
	return false, nil
}

// judge fails the store if the file is damaged. If only its parity is, it writes a new one.
func (p *pebbleKV) judge(name string, step *ScrubStep) error {
	s := &p.scrubber
	var damage error
	switch {
	case s.expected == nil && isManifest(name):
		return nil // Nothing can vouch for it, and its next sync writes a parity.
	case s.expected == nil && isHistory(name):
		id, _ := parseHistoryName(name)
		damage = id.verify(s.whole, s.queue[0].size)
	case s.expected == nil:
		damage = verify(name, s.whole, p.options)
	case !slices.Equal(s.seen.hashes, s.expected.hashes):
		damage = damaged("%s does not match its hashes", name)
	case slices.EqualFunc(s.seen.stripes, s.expected.stripes, bytes.Equal):
		return nil
	}
	growing := damage == nil && isHistory(name) && p.isGrowing(name)
	return p.files.ifStillThere(name, func() error {
		if damage != nil {
			return p.suspect(name, damage)
		}
		if len(s.stored) > 0 { // Format 1 had none.
			step.Mended = append(step.Mended, damaged("the parity of %s was bad, and has been made again", name))
		}
		if growing || isHistory(name) && s.seen.size < p.files.finished[name] {
			return nil // Its writer stores a later one.
		}
		return p.dir.writeParity(name, &s.seen)
	})
}
