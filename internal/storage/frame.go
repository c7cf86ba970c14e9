package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A segment is a run of frames, one for each sync, followed by zeros or by whatever the file held
// before it was recycled.
//
//	+-------+-------+-------+-----+----------+----------------------+
//	| frame | frame | frame | ... | end mark | zeros or stale bytes |
//	+-------+-------+-------+-----+----------+----------------------+
//
//	0        8        16         20         24       32
//	+--------+--------+----------+----------+--------+---------+
//	| sum    | salt   | offset   | length   | prev   | records |
//	+--------+--------+----------+----------+--------+---------+
//
// Numbers are little-endian. sum is the XXH64 of the rest of the frame, which includes prev, the
// sum of the frame before, so it stands for the log's whole history. salt is random for each
// segment and never leaves the disk, and offset is the frame's own place in the file: neither a
// payload nor a stale frame has both. length counts the records' bytes.
//
// A file gets its segment name only after its first frame is synced, and a frame is begun only
// after the one before is synced. So a crash can tear only the last frame of the last segment, and
// not if it is also the first. A bad frame anywhere else is damage, which shows as a later header
// in the same file, or as a next segment whose prev does not match.
//
// The end mark is a frame with no records, outside the chain. It is written once the next segment
// is durable, and so proves that one existed.
//
// The loss of a log's very end looks like a crash, or like an older copy. The witness or the
// node's peers catch that.
const (
	frameHeaderSize = 32

	// Together these keep an offset within 32 bits.
	maxSegmentSize = 1 << 30
	maxFrameSize   = 1<<31 - 1
)

var le = binary.LittleEndian

type frameHeader struct {
	salt   uint64
	offset uint32
	prev   uint64
}

// finishFrame fills in the header, for which frame has room at its start, and returns the sum.
func finishFrame(frame []byte, h frameHeader) uint64 {
	le.PutUint64(frame[8:], h.salt)
	le.PutUint32(frame[16:], h.offset)
	le.PutUint32(frame[20:], uint32(len(frame)-frameHeaderSize))
	le.PutUint64(frame[24:], h.prev)
	sum := xxhash.Sum64(frame[8:])
	le.PutUint64(frame, sum)
	return sum
}

// parseFrame returns the frame at the start of data, or nil if there is no intact one.
func parseFrame(data []byte) (frame []byte, h frameHeader, sum uint64) {
	if len(data) < frameHeaderSize {
		return nil, h, 0
	}
	size := frameHeaderSize + uint64(le.Uint32(data[20:]))
	if size > uint64(len(data)) || xxhash.Sum64(data[8:size]) != le.Uint64(data) {
		return nil, h, 0
	}
	return data[:size], frameHeader{le.Uint64(data[8:]), le.Uint32(data[16:]), le.Uint64(data[24:])}, le.Uint64(data)
}

// headerAfter reports whether a frame was begun in the segment anywhere past offset.
func headerAfter(segment []byte, salt uint64, offset int) bool {
	needle := le.AppendUint64(nil, salt)
	for at := offset + 1; at+20 <= len(segment); at++ {
		skip := bytes.Index(segment[at+8:len(segment)-4], needle)
		if skip < 0 {
			break
		}
		at += skip
		if le.Uint32(segment[at+16:]) == uint32(at) {
			return true
		}
	}
	return false
}
