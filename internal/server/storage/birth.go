package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// A reboot clears the witness, and an old copy of a folder then looks like the folder itself. But no tool that copies
// a file can give it the original's birth time. So the folder has an empty file whose name says when the log's newest
// segment was born. That segment changes with every write, so even rsync makes it anew.
//
// The note needs no sync. One that is left from before a power cut is true of an earlier segment, and a missing one proves nothing.
const (
	birthPrefix = "intentledger-born-"
	birthFormat = birthPrefix + "%x-%d-%d" // The log's id, the segment's number, and the time in nanoseconds.
)

// births keeps a folder's note. After Open it belongs to the log's lane.
type births struct {
	folder  folder
	logID   uint64
	notes   []string // A copy that was made over the folder may have left several.
	segment uint32   // The one that was last noted.
}

// watchBirths marks the log as an old copy if a note is untrue. The notes stay until the log's first write has recorded that.
func (l *Log) watchBirths(f folder) error {
	names, err := f.List()
	b := &births{folder: f, logID: l.id}
	for _, name := range names {
		if strings.HasPrefix(name, birthPrefix) {
			b.notes = append(b.notes, name)
			l.copied = l.copied || b.isUntrue(name)
		}
	}
	l.writer.afterWrite = b.note
	return err
}

func (b *births) isUntrue(note string) bool {
	var logID uint64
	var segment uint32
	var noted int64
	if _, err := fmt.Sscanf(note, birthFormat, &logID, &segment, &noted); err != nil || logID != b.logID {
		return false
	}
	born, err := b.birthOf(segment)
	return err == nil && born != noted
}

func (b *births) birthOf(segment uint32) (int64, error) {
	return birthTime(filepath.Join(b.folder.path, logDir, segmentName(segment)))
}

// note follows each write. An untrue note must not come back, or one move of the folder would count twice.
func (b *births) note(segment uint32) error {
	if segment == b.segment {
		return nil
	}
	born, err := b.birthOf(segment)
	if err != nil {
		return err
	}
	name := fmt.Sprintf(birthFormat, b.logID, segment, born)
	if len(b.notes) == 0 {
		err = b.folder.mark(name)
	}
	for _, old := range b.notes {
		err = errors.Join(err, unlessGone(b.folder.Rename(old, name)))
	}
	if b.segment == 0 {
		err = errors.Join(err, b.folder.Sync())
	}
	b.notes, b.segment = []string{name}, segment
	return err
}
