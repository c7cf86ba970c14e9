package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A segment holds a frame and its outline for each sync, followed by zeros or by whatever the file
// held before it was recycled. Format 1 wrote no outlines.
//
//	+-------+---------+-------+---------+-----+----------+----------------------+
//	| frame | outline | frame | outline | ... | end mark | zeros or stale bytes |
//	+-------+---------+-------+---------+-----+----------+----------------------+
//
// All three are blocks:
//
//	0        8        16         20         24       32
//	+--------+--------+----------+----------+--------+------+
//	| sum    | salt   | offset   | length   | prev   | body |
//	+--------+--------+----------+----------+--------+------+
//
// Numbers are little-endian. sum is the XXH64 of the rest of the block. A frame's body is records,
// and its prev is the sum of the frame before, so a sum stands for the log's whole history. salt
// differs for each segment and never leaves the disk, and offset is the block's own place in the
// file: neither a payload nor a stale block has both. length counts the body's bytes.
//
// A file gets its segment name only after its first frame is synced, and a frame is begun only
// after the one before is synced. So a crash can tear only the last frame of the last segment, and
// not if it is also the first. A bad frame anywhere else is damage. Damage costs only the data of
// the entries that it touched, because all else is written again: in the frame's outline
// (outline.go), and in a later summary (summary.go).
//
// The end mark has no body, and is outside the chain. It is written once the next segment is
// durable, and so proves that one existed.
//
// The loss of a log's very end looks like a crash, or like an older copy. The witness or the
// node's peers catch that.
const (
	frameHeaderSize = 32

	// outlineSaltMask turns a segment's salt into that of its outlines. It changes only the last
	// byte, so one search finds both.
	outlineSaltMask = 0xff << 56

	// Together these keep an offset within 32 bits, even if an outline is as long as its frame.
	maxSegmentSize = 1 << 30
	maxFrameSize   = 1 << 30
)

var le = binary.LittleEndian

// segmentSalt can be worked out again when a segment's first frame is lost. A log's id is as
// secret as a salt. Format 1 drew each salt at random.
func segmentSalt(logID uint64, number uint32) uint64 {
	return xxhash.Sum64(le.AppendUint32(le.AppendUint64(nil, logID), number))
}

type frameHeader struct {
	salt   uint64
	offset uint32
	prev   uint64
}

// finishFrame fills in the header, for which the block has room at its start, and returns the sum.
func finishFrame(b []byte, h frameHeader) uint64 {
	le.PutUint64(b[8:], h.salt)
	le.PutUint32(b[16:], h.offset)
	le.PutUint32(b[20:], uint32(len(b)-frameHeaderSize))
	le.PutUint64(b[24:], h.prev)
	sum := xxhash.Sum64(b[8:])
	le.PutUint64(b, sum)
	return sum
}

// logBlock is the bytes of a frame, an outline or an end mark. It has a whole header, which means
// something only if the block is intact.
type logBlock []byte

// blockAt returns the block at the start of data, as far as data holds it, or nil if not even its
// header fits.
func blockAt(data []byte) logBlock {
	if len(data) < frameHeaderSize {
		return nil
	}
	return data[:min(logBlock(data).size(), int64(len(data)))]
}

func (b logBlock) sum() uint64   { return le.Uint64(b) }
func (b logBlock) salt() uint64  { return le.Uint64(b[8:]) }
func (b logBlock) offset() int64 { return int64(le.Uint32(b[16:])) }
func (b logBlock) size() int64   { return frameHeaderSize + int64(le.Uint32(b[20:])) }
func (b logBlock) prev() uint64  { return le.Uint64(b[24:]) }
func (b logBlock) body() []byte  { return b[frameHeaderSize:] }

func (b logBlock) intact() bool {
	return b != nil && b.size() == int64(len(b)) && xxhash.Sum64(b[8:]) == b.sum()
}

// findBlock returns the first block, intact or not, that was begun at or after an offset of the
// segment. It returns nil if there is none.
func findBlock(segment []byte, salt uint64, from int64) logBlock {
	needle := le.AppendUint64(make([]byte, 0, 8), salt)[:7]
	for at := from; at+frameHeaderSize <= int64(len(segment)); at++ {
		skip := bytes.Index(segment[at+8:], needle)
		if skip < 0 {
			break
		}
		at += int64(skip)
		b := blockAt(segment[at:])
		if b != nil && b.offset() == at && (b.salt() == salt || b.salt() == salt^outlineSaltMask) {
			return b
		}
	}
	return nil
}
