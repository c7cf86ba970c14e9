package storage

import (
	"errors"
	"slices"
	"strings"
)

// readHistoryFiles needs no table, since each record has its key and a checksum. A group writes only what it has committed.
func (s *stateReader) readHistoryFiles() error {
	names, err := s.dir.List()
	if err != nil {
		return err
	}
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, paritySuffix) // A parity can bring a small file back.
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if id, ok := parseHistoryName(name); ok {
			// The tables tell which tasks had records in a file that cannot be read.
			if err := s.readHistoryFile(id); err != nil && !errors.Is(classify(err), ErrDamaged) {
				return err
			}
		}
	}
	return nil
}

func (s *stateReader) readHistoryFile(id historyID) error {
	if err := s.mendFromParity(id.name()); err != nil {
		return err
	}
	data, err := s.dir.read(id.name())
	for at := 0; at < len(data) && err == nil; {
		r, ok := id.chunkAt(data, at)
		if !ok { // The index, the start of a write, or damage.
			at++
			continue
		}
		err = s.visit(FoundRecord{Space: id.space, Key: r.key, Value: r.value, Size: len(r.value)})
		at += len(r.whole)
	}
	return err
}

// chunkAt is tried at every byte of a damaged stretch, so it comes to the checksum last.
func (id historyID) chunkAt(file []byte, at int) (historyRecord, bool) {
	d := decoder{rest: file[min(at+4, len(file)):]}
	if offset := d.number(); id.edition == 0 && offset != uint64(at) || !IsChunk(d.bytes()) {
		return historyRecord{}, false
	}
	return parseHistoryRecord(file[at:])
}
