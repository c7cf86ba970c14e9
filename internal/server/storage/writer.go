package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"intentledger/internal/server/aio"
)

const (
	// pageSize is what writes are padded to, so that the kernel never has to read a page of a
	// recycled file in order to change a part of it.
	pageSize = 4 << 10
	// growth is how far a small write extends a file, with zeros. A sync that changes no metadata
	// needs no commit of the file system's journal, and the next ones will not.
	growth = 256 << 10
	// maxSpares bounds the files that wait to be recycled. Each Write removes one of any more.
	maxSpares = 4
	// A loop copies an ordinary write twice, and sums it. Beyond this size that is worth the hand-over to the lane.
	mostOrdinaryBytes = 64 << 10

	segmentSuffix = ".log"
	spareSuffix   = ".spare"
	// newFile numbers a spare that is created to become a segment. No segment has this number, so
	// none retires onto it.
	newFile = 0
)

var zeros [growth]byte

func segmentName(number uint32) string { return fileName(number, segmentSuffix) }

func spareName(number uint32) string { return fileName(number, spareSuffix) }

func fileName(number uint32, suffix string) string { return fmt.Sprintf("%010d%s", number, suffix) }

// fileNumber undoes fileName.
func fileNumber(name, suffix string) (uint32, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
	return uint32(n), err == nil && name == fileName(uint32(n), suffix)
}

// Write is a sealed frame on its way to the disk.
type Write struct {
	writer    *writer
	segment   *segment
	offset    int64
	blocks    []byte // The frame, and then its outline.
	frameSize int
	entries   []stagedEntry // Still to be put into the frame.
	end       location
	touched   []*GroupLog
	dropped   []*segment
	maxSpares int
	sum       uint64 // Of the frame, once it is finished.
	landed    bool   // See Ordinary.

	eraseThrough  uint32 // The files of segments up to this one must not be recycled.
	removesFile   bool   // It removes one such file.
	unwantedFiles int    // How many of them are left after Run.
}

// Run writes the frame, syncs it and tells the witness. After an error nothing is known about the
// file, so the node must stop, and every later Run fails too. LANE.
func (w *Write) Run() error {
	wr := w.writer
	if wr.err == nil {
		if err := wr.write(w, wr.witness); err != nil {
			wr.err = fmt.Errorf("write log segment %s: %w", segmentName(w.segment.number), err)
		}
	}
	return wr.err
}

// Ordinary finishes the frame and returns its pages, if they are all that the disk must be given, and the kernel can
// write them by itself. The caller may then have it do so, and call Landed. Run must follow in any case.
// This never waits for the disk, and neither does a Run after Landed.
func (w *Write) Ordinary() (pages aio.Write, ok bool) {
	wr, end := w.writer, w.offset+int64(len(w.blocks))
	padding := -end & (pageSize - 1)
	changesFiles := end+padding > wr.fileSize || len(w.dropped) > 0 || w.removesFile || len(wr.spares) > w.maxSpares
	if wr.err != nil || wr.lasting != nil || wr.written != w.segment || changesFiles || len(w.blocks) > mostOrdinaryBytes {
		return aio.Write{}, false
	}
	lay := pagesAfterLastWrite(w.segment.file, w.offset)
	if lay == nil {
		return aio.Write{}, false
	}
	wr.finish(w, wr.witness)
	return lay(append(w.blocks, zeros[:padding]...)), true
}

// Landed says that the pages of Ordinary are durable, or why nothing is known about them.
func (w *Write) Landed(err error) {
	w.landed = true
	if err != nil {
		w.writer.err = fmt.Errorf("write log segment %s: %w", segmentName(w.segment.number), err)
	}
}

// writer is the part of the log that belongs to the lane.
type writer struct {
	dir          Dir
	witness      *Witness
	afterWitness func()   // It follows each store into the witness.
	witnessFile  *os.File // That looks at this one. It may be nil.
	afterWrite   func(segment uint32) error
	segmentSize  int64
	lasting      *lasting // Nil until SwitchWitness, and without one.
	logID        uint64

	segment  *segment // Where the last frame went,
	lastAt   location // where it began,
	end      int64    // where it ended,
	sum      uint64   // and its sum.
	written  *segment // The same, but nil until the first write after Open.
	fileSize int64
	spares   []uint32 // By the number of the segment that each was.
	unwanted []uint32 // Spares that wait to be removed.
	err      error
}

// finish may be repeated.
func (wr *writer) finish(w *Write, witness *Witness) {
	frame := w.blocks[:w.frameSize]
	for _, e := range w.entries {
		e.putInto(frame)
	}
	w.sum = finishFrame(frame, frameHeader{salt: w.segment.salt, offset: uint32(w.offset), prev: wr.sum})
	finishOutline(w.blocks[w.frameSize:], frame)
	wr.lasting.prepare()
	witness.expect(w.sum)
	wr.afterWitness()
}

func (wr *writer) write(w *Write, witness *Witness) error {
	end := w.offset + int64(len(w.blocks))
	wr.withdrawSpares(w.eraseThrough)
	if !w.landed {
		wr.finish(w, witness)
		put := wr.put
		if w.offset == 0 {
			put = wr.roll
		}
		if err := put(w); err != nil {
			return err
		}
	}
	witness.confirm(w.sum)
	wr.afterWitness()
	wr.segment, wr.written, wr.end, wr.sum = w.segment, w.segment, end, w.sum
	wr.lastAt = location{segment: w.segment.number, offset: uint32(w.offset)}
	if err := wr.lasting.advance(wr.stamp()); err != nil {
		return err
	}
	if err := errors.Join(wr.afterWrite(w.segment.number), wr.retire(w.dropped)); err != nil {
		return err
	}
	return wr.removeSpare(w)
}

// pageFor returns pageSize, or less for the tiny segments of simulations.
func pageFor(segmentSize int64) int64 { return min(pageSize, segmentSize/8+1) }

// put writes and syncs a frame in its segment's file.
func (wr *writer) put(w *Write) error {
	end := w.offset + int64(len(w.blocks))
	page := pageFor(wr.segmentSize)
	padded := (end + page - 1) / page * page
	if padded > wr.fileSize && len(w.blocks) < growth/8 {
		padded = max(padded, min(padded+growth-pageSize, wr.segmentSize))
	}
	w.blocks = append(w.blocks, zeros[:padded-end]...)
	if _, err := w.segment.file.WriteAt(w.blocks, w.offset); err != nil {
		return err
	}
	wr.fileSize = max(wr.fileSize, padded)
	return w.segment.file.Sync()
}

// roll puts a segment's first frame into a spare file, and then gives the file its name.
func (wr *writer) roll(w *Write) (err error) {
	spare := spareName(newFile)
	if n := len(wr.spares); n > 0 {
		spare, wr.spares = spareName(wr.spares[n-1]), wr.spares[:n-1]
	}
	if w.segment.file, err = wr.dir.Open(spare); err != nil {
		return err
	}
	if wr.fileSize, err = w.segment.file.Size(); err != nil {
		return err
	}
	if err := wr.put(w); err != nil {
		return err
	}
	if err := wr.dir.Rename(spare, segmentName(w.segment.number)); err != nil {
		return err
	}
	if err := wr.dir.Sync(); err != nil || wr.segment == nil {
		return err
	}
	// The end mark needs no sync: the log is whole without it.
	mark := make([]byte, frameHeaderSize)
	finishFrame(mark, frameHeader{salt: wr.segment.salt, offset: uint32(wr.end), prev: wr.sum})
	_, err = wr.segment.file.WriteAt(mark, wr.end)
	return err
}

// retire turns segments that a synced frame has left behind into spares. The new names need no
// sync, because recovery never reads a segment before the oldest.
func (wr *writer) retire(dropped []*segment) error {
	for _, s := range dropped {
		if err := s.close(); err != nil {
			return err
		}
		if err := unlessGone(wr.dir.Rename(segmentName(s.number), spareName(s.number))); err != nil {
			return err
		}
		wr.spares = append(wr.spares, s.number)
	}
	return nil
}

// withdrawSpares keeps the files of segments up to a number from being recycled, which would leave
// their bytes beyond the end of a new segment.
func (wr *writer) withdrawSpares(through uint32) {
	wr.spares = slices.DeleteFunc(wr.spares, func(number uint32) bool {
		if number <= through {
			wr.unwanted = append(wr.unwanted, number)
		}
		return number <= through
	})
}

// removeSpare removes at most one file, because that holds up the lane for some milliseconds.
func (wr *writer) removeSpare(w *Write) (err error) {
	wr.withdrawSpares(w.eraseThrough)
	switch {
	case len(wr.spares) > w.maxSpares:
		err = unlessGone(wr.dir.Remove(spareName(wr.spares[0])))
		wr.spares = wr.spares[1:]
	case w.removesFile && len(wr.unwanted) > 0:
		err = unlessGone(wr.dir.Remove(spareName(wr.unwanted[0])))
		wr.unwanted = wr.unwanted[1:]
		if err == nil && len(wr.unwanted) == 0 {
			err = wr.dir.Sync()
		}
	}
	w.unwantedFiles = len(wr.unwanted)
	return err
}

// unlessGone forgives the removal, by an operator short of space, of a file that nothing needs.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
