package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// An outline is a second copy of its frame, less the entries, which have checksums of their own.
// The two copies lie on either side of the entries. Its prev is its frame's sum, and its body is:
//
//	the frame's offset: 4 | the frame's prev: 8 | copied bytes | skipped length | ... | copied bytes
//
// The pieces run through the frame's body in order.
const outlinePrefixSize = frameHeaderSize + 4 + 8

// outliner builds the pieces of the staged frame's outline.
type outliner struct {
	pieces  []byte
	covered int // How much of the frame's body the pieces stand for.
}

// skipLast leaves the last n bytes of body out of the outline.
func (o *outliner) skipLast(body []byte, n int) {
	o.pieces = appendBytes(o.pieces, body[o.covered:len(body)-n])
	o.pieces = binary.AppendUvarint(o.pieces, uint64(n))
	o.covered = len(body)
}

// appendTo puts the outline after its frame, ready for finishOutline, and starts a new one.
func (o *outliner) appendTo(frame []byte) []byte {
	o.pieces = appendBytes(o.pieces, logBlock(frame).body()[o.covered:])
	frame = append(append(frame, zeros[:outlinePrefixSize]...), o.pieces...)
	o.pieces, o.covered = o.pieces[:0], 0
	return frame
}

// finishOutline fills in what depends on the frame's finished header.
func finishOutline(outline []byte, frame logBlock) {
	le.PutUint32(outline[frameHeaderSize:], uint32(frame.offset()))
	le.PutUint64(outline[frameHeaderSize+4:], frame.prev())
	finishFrame(outline, frameHeader{
		salt:   frame.salt() ^ outlineSaltMask,
		offset: uint32(frame.offset() + frame.size()),
		prev:   frame.sum(),
	})
}

// outlinedOffset returns where an intact outline's frame begins, or -1 if it makes no sense.
func outlinedOffset(outline logBlock) int64 {
	if len(outline) < outlinePrefixSize {
		return -1
	}
	offset := int64(le.Uint32(outline.body()))
	if offset+frameHeaderSize >= outline.offset() {
		return -1
	}
	return offset
}

// rebuildFrame returns a copy of an intact outline's frame in which only entries can be wrong.
func rebuildFrame(segment []byte, outline logBlock) logBlock {
	offset := outlinedOffset(outline)
	frame := logBlock(bytes.Clone(segment[offset:outline.offset()]))
	body := frame.body()
	for d := (decoder{rest: outline[outlinePrefixSize:]}); len(d.rest) > 0; {
		body = body[copy(body, d.bytes()):]
		body = body[min(d.number(), uint64(len(body))):]
	}
	finishFrame(frame, frameHeader{outline.salt() ^ outlineSaltMask, uint32(offset), le.Uint64(outline.body()[4:])})
	le.PutUint64(frame, outline.prev())
	return frame
}

// correctFlippedBits mends each entry of a rebuilt frame that is wrong in one bit. It can
// miscorrect, so the result counts only if the frame is then intact.
func correctFlippedBits(frame logBlock) {
	var r record
	for d := (decoder{rest: frame.body()}); d.next(&r); {
		for _, e := range r.entries {
			correctFlippedBit(e.bytes, uint32(r.subject), e.Point)
		}
	}
}

func correctFlippedBit(entry []byte, group uint32, at Point) {
	if len(entry) < entryHeaderSize {
		return
	}
	sum := entrySum(group, at, entry[4:])
	difference := sum ^ le.Uint32(entry)
	if difference&(difference-1) == 0 { // The data is right, and at most one bit of its checksum is not.
		le.PutUint32(entry, sum)
		return
	}
	// A CRC is linear. A flip of the last bit changes it by the polynomial, and a flip of each
	// earlier bit by one more step of the division.
	change := uint32(crc32.Castagnoli)
	for bit := len(entry)*8 - 1; bit >= 4*8; bit-- {
		if change == difference {
			entry[bit/8] ^= 1 << (bit % 8)
			return
		}
		change = change>>1 ^ (change&1)*crc32.Castagnoli
	}
}
