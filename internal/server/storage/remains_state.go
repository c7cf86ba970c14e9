package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A FoundRecord is some version of a record of some group. It is valid only while it is visited.
type FoundRecord struct {
	Space    uint32 // See FoundGroup.
	Sequence uint64 // In a table, it is higher for a later version.
	Key      []byte
	Value    []byte // Nil if it is lost. Also nil for a table's pointer to a history file, whose record is visited by itself.
	Size     int    // Of the value. If that is nil, it may be too low.
}

// A FoundGroup says how far a group's state had come, and where records may be missing beyond those that were found as lost.
type FoundGroup struct {
	Space   uint32 // Of its present records.
	Mark    Mark
	Unknown []KeyRange
}

// ReadState visits every version of every record that the tables and history files hold, deleted or not, in no order. It passes
// over holes and lost marks, which Open must not. It returns the groups whose marks can be read.
//
// Files that their parities can mend are copied into scratch, which must be an empty folder.
func (r *Remains) ReadState(scratch string, visit func(FoundRecord) error) (map[uint32]FoundGroup, error) {
	links := folder{r.dir.fs, scratch}
	if err := linkFiles(r.dir.sub(stateDir), links); err != nil {
		return nil, classify(err)
	}
	if err := checkFormat(links); err != nil {
		return nil, err
	}
	kv := newPebble(links, nil, Options{}.withDefaults().CacheBytes)
	reader := &stateReader{
		repair: &repair{dir: links, originals: links.sub(originalsDir), options: kv.options},
		values: newBlobValues(links), visit: visit, vital: map[string]vitalRecord{},
	}
	defer reader.values.close()
	if err := kv.await(kv.halted, reader.readAll); err != nil {
		return nil, err
	}
	r.ClockRecord = reader.clock.value
	return reader.groups()
}

// linkFiles makes a stand-in for a state. A repair replaces a file by renaming another, which changes only the link.
func linkFiles(from, to folder) error {
	names, err := from.List()
	source, absErr := filepath.Abs(from.path)
	for _, name := range names {
		if ourFile.MatchString(name) && name != "LOCK" && filepath.Ext(name) != temporarySuffix {
			err = errors.Join(err, os.Symlink(filepath.Join(source, name), to.join(name)))
		}
	}
	return errors.Join(err, absErr)
}

type stateReader struct {
	*repair
	values *blobValues
	visit  func(FoundRecord) error
	vital  map[string]vitalRecord // The newest version of each.
	clock  vitalRecord
	lost   []KeyRange // Of the KV's keys.
}

type vitalRecord struct {
	sequence pebble.SeqNum
	value    []byte
	deleted  bool
}

func (s *stateReader) readAll() error {
	if err := s.readHistoryFiles(); err != nil {
		return err
	}
	if _, err := s.prepare(); err != nil {
		return err
	}
	s.lost = s.losses.Ranges
	for name := range s.sizes {
		if err := s.mendFromParity(name); err != nil {
			return err
		}
		if info, err := s.dir.fs.Stat(s.dir.join(name)); err == nil {
			s.sizes[name] = info.Size()
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.tables)) {
		lost, err := s.readTable(name, func(sstable.Span) error { return nil }, s.take)
		if err != nil {
			return err
		}
		s.lost = append(s.lost, lost...)
	}
	return nil
}

// mendFromParity does not ask Pebble first, which takes seconds to find a large block bad.
func (s *stateReader) mendFromParity(name string) error {
	p, err := s.dir.readParity(name)
	if p == nil || err != nil {
		return err
	}
	data, err := s.dir.read(name)
	if err != nil {
		return err
	}
	if mended, wereBad, stillBad := p.mend(data); stillBad < wereBad {
		return s.dir.replaceDurably(name, mended)
	}
	return nil
}

func (s *stateReader) take(record tableRecord) (err error) {
	key, kind := record.key.UserKey, record.key.Kind()
	deleted := kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete
	found := FoundRecord{Sequence: uint64(record.key.SeqNum()), Value: record.value, Size: len(record.value)}
	if record.blob != "" {
		found.Size = int(record.handle.ValueLen)
		if found.Value, err = s.values.get(record.blob, record.handle.HandleSuffix); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if at, ok := parsePointer(key, found.Value); ok && !deleted {
		empty := appendHistoryRecord(nil, at.offset, key[prefixSize:], nil)
		found.Value, found.Size = nil, max(int(at.length)-len(empty)-binary.MaxVarintLen32, 1)
	}
	if err != nil || isPlaceholder(found.Value) {
		found.Value = nil
	}
	switch key[0] {
	case groupPrefix, holePrefix:
		if sequence := record.key.SeqNum(); sequence >= s.vital[string(key)].sequence {
			s.vital[string(key)] = vitalRecord{sequence, bytes.Clone(found.Value), deleted}
		}
	case clockKey[0]:
		if sequence := record.key.SeqNum(); sequence >= s.clock.sequence {
			s.clock = vitalRecord{sequence, bytes.Clone(found.Value), deleted}
		}
	case spacePrefix, ownCopyPrefix:
		if found.Space, found.Key = spaceOf(key), key[prefixSize:]; !deleted {
			return s.visit(found)
		}
	}
	return nil
}

func (s *stateReader) groups() (map[uint32]FoundGroup, error) {
	groups, lost := map[uint32]FoundGroup{}, union(s.lost)
	if len(lost.overlapping(Vital)) > 0 {
		return groups, nil // Any mark that is left may be an old one, or lack its holes.
	}
	for _, key := range slices.Sorted(maps.Keys(s.vital)) { // So the marks come before the holes.
		record, id := s.vital[key], binary.BigEndian.Uint32([]byte(key[1:]))
		group, marked := groups[id]
		hole := KeyRange{[]byte(key[prefixSize:]), append([]byte(nil), record.value...)}
		switch {
		case record.deleted:
		case key[0] == groupPrefix:
			if v, err := parseVersion(record.value); err == nil {
				groups[id] = FoundGroup{v.space, v.mark, lost.inSpace(v.space)}
			}
		case bytes.Equal(hole.Hi, OneKey(hole.Lo).Hi):
			if err := s.visit(FoundRecord{Key: hole.Lo, Size: 1}); err != nil {
				return nil, err
			}
		case marked:
			groups[id] = FoundGroup{group.Space, group.Mark, append(group.Unknown, hole)}
		}
	}
	return groups, nil
}
