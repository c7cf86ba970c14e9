package storage

import (
	"errors"
	"fmt"
	"slices"
)

// A snapshot of a space with history files copies Pebble's keys with their pointers, and then the files byte for byte. So both
// ends read and write in order, and the copy keeps tasks of one age together. The first byte of a cursor says what comes next.
const (
	atKeys    = 1 // Then the first key.
	atFiles   = 2 // Then a fileCursor.
	atPreface = 3 // One record: the space's next number, and its wholeAfter.
)

// A fileCursor is a place in a space's files. If the file has another edition by now, it stands for the file's start.
type fileCursor struct {
	number, edition uint32
	offset          int64
}

func (c fileCursor) appendTo(b []byte) []byte {
	return appendNumbers(b, uint64(c.number), uint64(c.edition), uint64(c.offset))
}

func (d *decoder) fileCursor() fileCursor {
	return fileCursor{uint32(d.number()), uint32(d.number()), int64(d.number())}
}

// cursorAt the end of a file is in the next one, so that a later edition is not read as well.
func (f historyFile) cursorAt(offset int64) fileCursor {
	if offset == f.size {
		return fileCursor{number: f.number + 1}
	}
	return fileCursor{f.number, f.edition, offset}
}

// seek returns the first of the files at or after the cursor, and where to read it. It is false after the last.
func (c fileCursor) seek(files []historyFile) (f historyFile, offset int64, ok bool) {
	for _, f := range files {
		switch {
		case f.number > c.number, f.number == c.number && f.edition != c.edition:
			return f, 0, true
		case f.number == c.number && c.offset >= 0 && c.offset < f.size:
			return f, c.offset, true
		}
	}
	return historyFile{}, 0, false
}

// frozenFiles is the catalog of one space in a snapshot.
type frozenFiles struct {
	historySnapshot
	files      []historyFile
	next       uint32
	wholeAfter uint64
	buffer     []byte
}

// catalogOf returns nil if the space has no files.
func (s historySnapshot) catalogOf(space uint32) (*frozenFiles, error) {
	c := &frozenFiles{historySnapshot: s}
	err := s.raw.Scan(appendKey(nil, filePrefix, space, nil), appendKey(nil, filePrefix, space+1, nil), false, func(key, value []byte) bool {
		if d := (decoder{rest: value}); len(key) == prefixSize {
			c.wholeAfter = d.number()
		} else {
			c.files, c.next = append(c.files, d.historyFile(space, fileNumberOf(key))), fileNumberOf(key)+1
		}
		return true
	})
	if len(c.files) == 0 {
		return nil, err
	}
	return c, err
}

func (c *frozenFiles) appendPreface(page []byte) []byte {
	return appendBytes(appendBytes(page, nil), appendNumbers(nil, uint64(c.next), c.wholeAfter))
}

// appendPiece adds one record: a description of a file, and a piece of it. next is nil after the last.
func (c *frozenFiles) appendPiece(page []byte, at fileCursor, maxBytes int) (_, next []byte, err error) {
	defer c.readers.enter().Done()
	// A rewrite keeps what this snapshot points to, so its edition serves as well, and no erasure has to wait.
	for i, frozen := range c.files {
		if now, _ := c.file(frozen.space, frozen.number); now.historyID != frozen.historyID || now.size == 0 {
			now.dead++ // It may hold records from after the snapshot.
			c.files[i] = now
		}
	}
	c.files = slices.DeleteFunc(c.files, func(f historyFile) bool { return f.size == 0 })
	f, offset, ok := at.seek(c.files)
	if !ok {
		return page, nil, nil
	}
	piece, _, err := c.readPiece(f, offset, maxBytes, &c.buffer)
	about := append(fileCursor{f.number, f.edition, offset}.appendTo(nil), f.encode()...)
	next = f.cursorAt(offset + int64(len(piece))).appendTo([]byte{atFiles})
	return appendBytes(appendBytes(page, about), piece), next, err
}

// fileImport receives what frozenFiles sends. A file joins the catalog once it is whole. Its pointers have all come
// before it, so an erasure may then rewrite it like any other.
type fileImport struct {
	*histories
	into   uint32 // The space.
	writer *historyWriter
}

// addPreface gives the folder format 3, if it lacks it. The sender has it, so the cluster's level allows it.
func (im *fileImport) addPreface(preface []byte) error {
	if err := im.UseHistoryFiles(); err != nil {
		return err
	}
	return im.change(func(c *historyChange) error {
		d := decoder{rest: preface}
		c.reserve(im.into, uint32(d.number())) // The sender's chunks of format 2 go into files of their own.
		c.setWholeAfter(im.into, d.number())
		return nil
	})
}

// addPiece reports whether it completed a file that holds dead records.
func (im *fileImport) addPiece(about, piece []byte) (hasDead bool, err error) {
	d := decoder{rest: about}
	at := d.fileCursor()
	f := d.historyFile(im.into, at.number)
	if at.offset == 0 {
		if err := im.discard(); err != nil {
			return false, err
		}
		if im.writer, err = createHistory(im.dir, f.historyID); err != nil {
			return false, err
		}
	}
	w := im.writer
	if d.bad || w == nil || w.id != f.historyID || w.parity.size != at.offset {
		return false, fmt.Errorf("%w: it does not continue %s", ErrBadPage, f.name())
	}
	if _, err := w.Write(slices.Clone(piece)); err != nil || w.parity.size < f.size {
		return false, err
	}
	im.writer = nil
	if err := errors.Join(w.sync(im.files), w.file.Close(), im.dir.Sync()); err != nil {
		return false, err
	}
	return f.dead > 0, im.change(func(c *historyChange) error { c.note(f); return nil })
}

// discard removes a file that is not whole, as when the sender has rewritten it meanwhile.
func (im *fileImport) discard() error {
	w := im.writer
	if im.writer = nil; w == nil {
		return nil
	}
	return errors.Join(w.file.Close(), im.files.removeHistory(w.id.name()))
}
