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
		panic(Corrupt("a record ends early"))
	}
	b := c.Buf[:n:n]
	c.Buf = c.Buf[n:]
	return b
}

// Uint codes an unsigned varint.
func (c *Codec) Uint(p *uint64) {
	if !c.Reading {
		v := *p
		for ; v >= 0x80; v >>= 7 { // Unlike binary.AppendUvarint, this stores only Buf's length while there is room.
			c.Buf = append(c.Buf, byte(v)|0x80)
		}
		c.Buf = append(c.Buf, byte(v))
		return
	}
	if len(c.Buf) > 0 && c.Buf[0] < 0x80 { // Most are one byte.
		*p, c.Buf = uint64(c.Buf[0]), c.Buf[1:]
		return
	}
	v, n := binary.Uvarint(c.Buf)
	if n <= 0 {
		panic(Corrupt("a number is malformed"))
	}
	*p, c.Buf = v, c.Buf[n:]
}

// Int codes a signed varint.
func (c *Codec) Int(p *int64) {
	zigzag := uint64(*p<<1) ^ uint64(*p>>63)
	c.Uint(&zigzag)
	if c.Reading {
		*p = int64(zigzag>>1) ^ -int64(zigzag&1)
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
	n := uint64(len(*p))
	c.Uint(&n)
	if c.Reading {
		*p = unsafe.String(unsafe.SliceData(c.Take(n)), n)
	} else {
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
	var distance uint64
	if *p != 0 {
		distance = uint64(holder-*p) + 1
	}
	c.Uint(&distance)
	if c.Reading && distance != 0 {
		if distance > uint64(holder) {
			panic(Corrupt("the fact at %d refers to one before the first", holder))
		}
		*p = holder - Offset(distance-1)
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
