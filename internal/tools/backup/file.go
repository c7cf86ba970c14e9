package backup

import (
	"encoding/binary"
	"io"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger/taskstore"
)

// A file of facts holds changes in the order of compareChanges, and is never written to again:
//
//	block... | index
//
//	block   a facts.Entry
//	index   for each block: hash of its first task's name | its size | its XXH64
//	        then the number of blocks
//
// The index's numbers are 8 bytes, little-endian. The manifest has the file's size and the XXH64
// of its index. So every byte is under a checksum, and a range can be read without the rest.
const (
	blockBytes = 128 << 10
	// pieceBytes is the size up to which a task's consecutive changes are joined into one.
	pieceBytes = 64 << 10

	countBytes      = 8
	blockEntryBytes = 24
)

type blockEntry struct{ FirstHash, Size, Checksum uint64 }

func encodeIndex(blocks []blockEntry) []byte {
	index, _ := binary.Append(nil, binary.LittleEndian, blocks) // It fails only for a type of no fixed size.
	return binary.LittleEndian.AppendUint64(index, uint64(len(blocks)))
}

// A fileWriter writes one file of facts.
type fileWriter struct {
	file     unfinishedFile
	listed   File
	signer   *signer
	digests  blockDigests
	contents *contentsWriter
	index    []blockEntry
	block    facts.Entry
	data     []byte // The facts of the block's changes.
}

// add copies a change, which must not sort before the last.
func (w *fileWriter) add(c facts.Change) error {
	if taskstore.IsTombstone(c.Facts) {
		w.listed.HidesNothing = false
	} else {
		w.contents.add(hashOf(c.Task))
	}
	start := len(w.data)
	w.data = append(w.data, c.Facts...)
	if last := w.joinable(c); last != nil {
		last.Facts = w.data[start-len(last.Facts):]
	} else {
		c.Facts = w.data[start:]
		w.block.Changes = append(w.block.Changes, c)
	}
	if len(w.data) < blockBytes {
		return nil
	}
	return w.writeBlock()
}

// joinable returns the block's last change, if c continues it and the two are small.
func (w *fileWriter) joinable(c facts.Change) *facts.Change {
	if len(w.block.Changes) == 0 {
		return nil
	}
	last := &w.block.Changes[len(w.block.Changes)-1]
	if !continues(*last, c) || len(last.Facts)+len(c.Facts) > pieceBytes {
		return nil
	}
	return last
}

func (w *fileWriter) writeBlock() error {
	if len(w.block.Changes) == 0 {
		return nil
	}
	block := w.block.Encode()
	w.index = append(w.index, blockEntry{hashOf(w.block.Changes[0].Task), uint64(len(block)), xxhash.Sum64(block)})
	w.digests.add(w.signer.digest(block))
	w.block.Changes, w.data = w.block.Changes[:0], w.data[:0]
	return w.write(block)
}

func (w *fileWriter) write(data []byte) error {
	w.listed.Size += int64(len(data))
	return w.file.append(data)
}

// finish makes the file durable, and returns it. It returns none if nothing was added.
func (w *fileWriter) finish() ([]File, error) {
	if err := w.writeBlock(); err != nil {
		return nil, err
	}
	if len(w.index) == 0 {
		return nil, nil
	}
	index := encodeIndex(w.index)
	tail := slices.Concat(w.digests, index)
	w.listed.Checksum, w.listed.Digest = number(xxhash.Sum64(index)), w.signer.digest(tail)
	var list []byte
	list, w.listed.Contents = w.contents.finish(w.listed.Size)
	if err := w.write(append(list, tail...)); err != nil {
		return nil, err
	}
	if err := w.file.finish(); err != nil {
		return nil, err
	}
	w.file = nil
	return []File{w.listed}, nil
}

// discard removes the file, unless finish has returned it.
func (w *fileWriter) discard() {
	if w.file != nil {
		w.file.discard()
	}
}

// A fileReader returns a file's changes to the tasks in a range.
type fileReader struct {
	file    storedFile
	listed  File
	within  Range
	blocks  []blockEntry // Those that are still to be read.
	digests blockDigests
	offset  int64 // Of the first of them.
	changes []facts.Change
}

// start reads the index.
func (r *fileReader) start() error {
	index, err := r.readIndex(r.listed)
	if err == nil {
		r.digests, err = r.readDigests(r.listed, index)
	}
	if err != nil {
		return err
	}
	// The block before the first that starts in the range may end in it.
	first := sort.Search(len(index), func(i int) bool { return index[i].FirstHash >= uint64(r.within.First) })
	first = max(first-1, 0)
	end := sort.Search(len(index), func(i int) bool { return index[i].FirstHash > uint64(r.within.Last) })
	for _, skipped := range index[:first] {
		r.offset += int64(skipped.Size)
	}
	r.blocks = index[first:end]
	r.digests.skip(first)
	return nil
}

func (r *fileReader) readIndex(listed File) ([]blockEntry, error) {
	var count [countBytes]byte
	if _, err := r.file.ReadAt(count[:], listed.Size-countBytes); err != nil {
		return nil, err
	}
	blocks := binary.LittleEndian.Uint64(count[:])
	if blocks > uint64(listed.Size-countBytes)/blockEntryBytes {
		return nil, damaged(r.listed.Name, "its index has a wrong length")
	}
	// A wrong count must not cost its size in memory, so the checksum comes first.
	size := int64(blocks*blockEntryBytes + countBytes)
	sum := xxhash.New()
	if _, err := io.Copy(sum, io.NewSectionReader(r.file, listed.Size-size, size)); err != nil {
		return nil, err
	}
	if number(sum.Sum64()) != listed.Checksum {
		return nil, damaged(r.listed.Name, "its index has a wrong checksum")
	}
	index := make([]blockEntry, blocks)
	return index, binary.Read(io.NewSectionReader(r.file, listed.Size-size, size), binary.LittleEndian, index)
}

// next returns io.EOF after the last change. What it returns stays valid.
func (r *fileReader) next() (change, error) {
	for {
		for len(r.changes) > 0 {
			c := hashed(r.changes[0])
			r.changes = r.changes[1:]
			if r.within.holds(c.hash) {
				return c, nil
			}
		}
		if len(r.blocks) == 0 {
			return change{}, io.EOF
		}
		if err := r.readBlock(); err != nil {
			return change{}, err
		}
	}
}

func (r *fileReader) readBlock() error {
	block := make([]byte, r.blocks[0].Size)
	if _, err := r.file.ReadAt(block, r.offset); err != nil {
		return err
	}
	if xxhash.Sum64(block) != r.blocks[0].Checksum {
		return damaged(r.listed.Name, "the block at byte %d has a wrong checksum", r.offset)
	}
	if err := checkDigest(r.listed.Name, block, r.digests.next()); err != nil {
		return err
	}
	r.blocks, r.offset = r.blocks[1:], r.offset+int64(len(block))
	var err error
	r.changes, err = decode(block)
	return err
}
