package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"unsafe"
)

// ErrCorrupt is wrapped by the panic of a task whose records make no sense. The store has
// its own checksums, so the cause is a bug, or a format from a later release.
var ErrCorrupt = errors.New("ledger: a task's records are corrupt")

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// A codec either writes or reads values. Each stored type has one method, code, that lists
// its fields for both, so the two cannot disagree.
//
//	uint, offset  an unsigned varint, as in encoding/binary
//	int           a signed varint
//	byte, bool    one byte
//	word32/64     little-endian
//	bytes, text   a uint length, then that many bytes
//	list          a uint count, then the items
//	ref           a uint: 0 for none, or 1 + the distance back from the fact that holds it
type codec struct {
	buf     []byte // What has been written, or what is left to read.
	reading bool
}

func decoder(buf []byte) codec { return codec{buf: buf, reading: true} }

// encoder writes to the scratch buffer, and must be ended by encoded.
func (e *Env) encoder() codec { return codec{buf: e.scratch[:0]} }

// encoded returns what c wrote, which is valid until the next encoder.
func (e *Env) encoded(c codec) []byte {
	if cap(c.buf) > cap(e.scratch) && cap(c.buf) <= maxScratchBytes {
		e.scratch = c.buf
	}
	return c.buf
}

const maxScratchBytes = 64 << 10

// take reads n bytes without copying them.
func (c *codec) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		panic(corrupt("a record ends early"))
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

func (c *codec) uint(p *uint64) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, *p)
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 { // Most are one byte.
		*p, c.buf = uint64(c.buf[0]), c.buf[1:]
		return
	}
	v, n := binary.Uvarint(c.buf)
	if n <= 0 {
		panic(corrupt("a number is malformed"))
	}
	*p, c.buf = v, c.buf[n:]
}

func (c *codec) int(p *int64) {
	zigzag := uint64(*p<<1) ^ uint64(*p>>63)
	c.uint(&zigzag)
	if c.reading {
		*p = int64(zigzag>>1) ^ -int64(zigzag&1)
	}
}

// number codes any other non-negative integer as a uint.
func number[T ~uint16 | ~uint32 | ~uint64 | ~int](c *codec, p *T) {
	v := uint64(*p)
	c.uint(&v)
	if c.reading {
		*p = T(v)
	}
}

// optional codes a tag and a number, or nothing for 0.
func optional[T ~uint64](c *codec, tag uint8, p *T) {
	stored := c.reading && len(c.buf) > 0 && c.buf[0] == tag
	if stored || *p > 0 {
		c.byte(&tag)
		number(c, p)
	}
}

func (c *codec) fixed(b []byte) {
	if c.reading {
		copy(b, c.take(uint64(len(b))))
	} else {
		c.buf = append(c.buf, b...)
	}
}

func (c *codec) byte(p *uint8) {
	if c.reading {
		*p = c.take(1)[0]
	} else {
		c.buf = append(c.buf, *p)
	}
}

func (c *codec) bool(p *bool) {
	b := uint8(count(*p))
	c.byte(&b)
	if c.reading {
		*p = b != 0
	}
}

func (c *codec) word64(p *uint64) {
	if c.reading {
		*p = binary.LittleEndian.Uint64(c.take(8))
	} else {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, *p)
	}
}

func (c *codec) word32(p *uint32) {
	if c.reading {
		*p = binary.LittleEndian.Uint32(c.take(4))
	} else {
		c.buf = binary.LittleEndian.AppendUint32(c.buf, *p)
	}
}

// alias codes text. What it reads shares the record's memory, which must never change.
func (c *codec) alias(p *string) {
	n := uint64(len(*p))
	c.uint(&n)
	if c.reading {
		*p = unsafe.String(unsafe.SliceData(c.take(n)), n)
	} else {
		c.buf = append(c.buf, *p...)
	}
}

// text is alias for a string that will outlive the record.
func (c *codec) text(p *string) {
	c.alias(p)
	if c.reading {
		*p = strings.Clone(*p)
	}
}

func (c *codec) ref(p *offset, holder offset) {
	var distance uint64
	if *p != 0 {
		distance = uint64(holder-*p) + 1
	}
	c.uint(&distance)
	if c.reading && distance != 0 {
		if distance > uint64(holder) {
			panic(corrupt("the fact at %d refers to one before the first", holder))
		}
		*p = holder - offset(distance-1)
	}
}

// list codes a list's count, and returns the items for the caller to code.
func list[T any](c *codec, p *[]T) []T {
	n := uint64(len(*p))
	c.uint(&n)
	if c.reading {
		if n > uint64(len(c.buf)) {
			panic(corrupt("a list is longer than its record"))
		}
		*p = make([]T, n)
	}
	return *p
}
