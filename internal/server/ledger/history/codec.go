package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unsafe"
)

// ErrCorrupt is wrapped by the panic of a task whose records make no sense. The store has
// its own checksums, so the cause is a bug, or a format from a later release.
var ErrCorrupt = errors.New("ledger: a task's records are corrupt")

// Corrupt returns the error to panic with.
func Corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

var errEndsEarly, errMalformed = Corrupt("a record ends early"), Corrupt("a number is malformed")

// A Codec either writes or reads values. Each stored type has one method, code, that lists
// its fields for both, so the two cannot disagree.
//
//	uint, offset  an unsigned varint, as in encoding/binary
//	int           a signed varint
//	byte, bool    one byte
//	word32/64     little-endian
//	bytes, text   a uint length, then that many bytes
//	list          a uint count, then the items
//	ref           a uint: 0 for none, or 1 + the distance back from the fact that holds it
type Codec struct {
	Buf     []byte // What has been written, or what is left to read.
	Reading bool
}

// Decoder reads from buf. The zero Codec writes.
func Decoder(buf []byte) Codec { return Codec{Buf: buf, Reading: true} }

// Take reads n bytes without copying them.
func (c *Codec) Take(n uint64) []byte {
	if n > uint64(len(c.Buf)) {
		panic(errEndsEarly)
	}
	b := c.Buf[:n:n]
	c.Buf = c.Buf[n:]
	return b
}

// Uint codes an unsigned varint.
func (c *Codec) Uint(p *uint64) {
	if c.Reading {
		*p = c.readUint()
	} else {
		c.writeUint(*p)
	}
}

// readUint and writeUint are small enough to be inlined, which saves a call for each field of a fact.
func (c *Codec) readUint() (v uint64) {
	for i, b := range c.Buf {
		v |= uint64(b&0x7f) << (7 * i & 63)
		if b < 0x80 && (i < 9 || i == 9 && b < 2) { // A tenth byte has room for one bit.
			c.Buf = c.Buf[i+1:]
			return v
		}
	}
	panic(errMalformed)
}

// Unlike binary.AppendUvarint, this stores only Buf's length while there is room.
func (c *Codec) writeUint(v uint64) {
	for ; v >= 0x80; v >>= 7 {
		c.Buf = append(c.Buf, byte(v)|0x80)
	}
	c.Buf = append(c.Buf, byte(v))
}

// Int codes a signed varint.
func (c *Codec) Int(p *int64) {
	if c.Reading {
		zigzag := c.readUint()
		*p = int64(zigzag>>1) ^ -int64(zigzag&1)
	} else {
		c.writeUint(uint64(*p<<1) ^ uint64(*p>>63))
	}
}

// Number codes any other non-negative integer as a uint.
func Number[T ~uint16 | ~uint32 | ~uint64 | ~int](c *Codec, p *T) {
	v := uint64(*p)
	c.Uint(&v)
	if c.Reading {
		*p = T(v)
	}
}

// Optional codes a tag and a number, or nothing for 0.
func Optional[T ~uint64](c *Codec, tag uint8, p *T) {
	stored := c.Reading && len(c.Buf) > 0 && c.Buf[0] == tag
	if stored || *p > 0 {
		c.Byte(&tag)
		Number(c, p)
	}
}

// Fixed codes bytes whose length is known.
func (c *Codec) Fixed(b []byte) {
	if c.Reading {
		copy(b, c.Take(uint64(len(b))))
	} else {
		c.Buf = append(c.Buf, b...)
	}
}

// Byte codes one byte.
func (c *Codec) Byte(p *uint8) {
	if c.Reading {
		*p = c.Take(1)[0]
	} else {
		c.Buf = append(c.Buf, *p)
	}
}

// Bool codes one byte, of which 0 is false.
func (c *Codec) Bool(p *bool) {
	var b uint8
	if *p {
		b = 1
	}
	c.Byte(&b)
	if c.Reading {
		*p = b != 0
	}
}

// Word64 codes eight bytes.
func (c *Codec) Word64(p *uint64) {
	if c.Reading {
		*p = binary.LittleEndian.Uint64(c.Take(8))
	} else {
		c.Buf = binary.LittleEndian.AppendUint64(c.Buf, *p)
	}
}

// Word32 codes four bytes.
func (c *Codec) Word32(p *uint32) {
	if c.Reading {
		*p = binary.LittleEndian.Uint32(c.Take(4))
	} else {
		c.Buf = binary.LittleEndian.AppendUint32(c.Buf, *p)
	}
}

// Alias codes text. What it reads shares the record's memory, which must never change.
func (c *Codec) Alias(p *string) {
	if c.Reading {
		n := c.readUint()
		*p = unsafe.String(unsafe.SliceData(c.Take(n)), n)
	} else {
		c.writeUint(uint64(len(*p)))
		c.Buf = append(c.Buf, *p...)
	}
}

// Text is Alias for a string that will outlive the record.
func (c *Codec) Text(p *string) {
	c.Alias(p)
	if c.Reading {
		*p = strings.Clone(*p)
	}
}

// Ref codes the offset of an earlier fact, within the fact at holder.
func (c *Codec) Ref(p *Offset, holder Offset) {
	switch {
	case !c.Reading && *p == 0:
		c.writeUint(0)
	case !c.Reading:
		c.writeUint(uint64(holder-*p) + 1)
	default:
		distance := c.readUint()
		if distance > uint64(holder) {
			panic(Corrupt("the fact at %d refers to one before the first", holder))
		}
		if distance != 0 {
			*p = holder - Offset(distance-1)
		}
	}
}

// List codes a list's count, and returns the items for the caller to code. It reads into the room that the list has.
func List[T any](c *Codec, p *[]T) []T {
	n := uint64(len(*p))
	c.Uint(&n)
	if c.Reading {
		if n > uint64(len(c.Buf)) {
			panic(Corrupt("a list is longer than its record"))
		}
		*p = slices.Grow((*p)[:0], int(n))[:n]
		clear(*p)
	}
	return *p
}
