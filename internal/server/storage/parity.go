package storage

import (
	"bufio"
	"crypto/subtle"
	"io"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A parity lets a damaged file be mended from what is left of it. The file is cut into sectors, and
// each is hashed. Sector i is XORed into stripe i mod stripes, so a stripe gives back any one of its
// sectors. A file with no more sectors than stripes is simply copied. Numbers are little-endian:
//
//	+---------+------------+-------------------------+----------------------------+-------------+
//	| size, 8 | stripes, 8 | XXH64 of each sector, 8 | XXH64 of all before it, 8  | the stripes |
//	+---------+------------+-------------------------+----------------------------+-------------+
//
// The stripes need no checksum, because a mended sector must match its own hash.
type parity struct {
	size    int64
	width   int      // How many stripes there can be.
	hashes  []uint64 // The last may be of a part of a sector.
	stripes [][]byte
	last    xxhash.Digest // Of the last sector so far.
}

const (
	sectorSize = 4 << 10
	// With 32 stripes, any run of up to 124 KiB can be mended, for 0.6% of a file of 32 MiB.
	usualWidth = 32
	fullCopy   = math.MaxInt32
	// Trying every value of every byte takes a third of a second, so it is for a few sectors only.
	maxSectorsToSearch = 8
	paritySuffix       = ".parity"
)

// add takes the file's next bytes.
func (p *parity) add(data []byte) {
	for len(data) > 0 {
		sector, offset := int(p.size/sectorSize), int(p.size%sectorSize)
		piece := data[:min(len(data), sectorSize-offset)]
		if offset == 0 {
			p.hashes = append(p.hashes, 0)
			p.last.Reset()
			if sector < p.width {
				p.stripes = append(p.stripes, make([]byte, sectorSize))
			}
		}
		stripe := p.stripes[sector%p.width][offset:]
		subtle.XORBytes(stripe, stripe[:len(piece)], piece)
		_, _ = p.last.Write(piece) // It never fails.
		p.hashes[sector] = p.last.Sum64()
		p.size, data = p.size+int64(len(piece)), data[len(piece):]
	}
}

// clone returns a copy, to which nothing can be added.
func (p *parity) clone() *parity {
	c := &parity{size: p.size, width: p.width, hashes: slices.Clone(p.hashes)}
	c.stripes = slices.Collect(slices.Chunk(slices.Concat(p.stripes...), sectorSize))
	return c
}

func (p *parity) writeTo(w io.Writer) error {
	header := le.AppendUint64(le.AppendUint64(make([]byte, 0, 8*(len(p.hashes)+3)), uint64(p.size)), uint64(p.width))
	for _, hash := range p.hashes {
		header = le.AppendUint64(header, hash)
	}
	out := bufio.NewWriterSize(w, int(min(p.size+sectorSize, 32<<10)))
	_, _ = out.Write(le.AppendUint64(header, xxhash.Sum64(header))) // Flush reports the error.
	for i, stripe := range p.stripes {
		_, _ = out.Write(stripe[:min(sectorSize, p.size-int64(i)*sectorSize)])
	}
	return out.Flush()
}

// parseParity returns nil unless the hashes are intact. Nothing can be added to the result.
func parseParity(b []byte) *parity {
	if len(b) < 24 {
		return nil
	}
	size, width := le.Uint64(b), le.Uint64(b[8:])
	if size > uint64(len(b))*sectorSize || width == 0 || width > fullCopy {
		return nil
	}
	sectors := int(size+sectorSize-1) / sectorSize
	end := 16 + 8*sectors
	if len(b) < end+8 || le.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return nil
	}
	p := &parity{size: int64(size), width: int(width)}
	for hash := range slices.Chunk(b[16:end], 8) {
		p.hashes = append(p.hashes, le.Uint64(hash))
	}
	stripes := make([]byte, min(sectors, p.width)*sectorSize)
	copy(stripes, b[end+8:])
	p.stripes = slices.Collect(slices.Chunk(stripes, sectorSize))
	return p
}

// mend returns the file's first p.size bytes as well as they can be restored, and how many sectors
// were bad before and are still. It may change data. A sector changes only to match its hash.
func (p *parity) mend(data []byte) (mended []byte, wereBad, stillBad int) {
	mended = append(data, make([]byte, max(0, p.size-int64(len(data))))...)[:p.size]
	sectors := slices.Collect(slices.Chunk(mended, sectorSize))
	var bad []int
	for i, sector := range sectors {
		if xxhash.Sum64(sector) != p.hashes[i] {
			bad = append(bad, i)
		}
	}
	wereBad = len(bad)
	bad = p.rebuildLoneOnes(sectors, bad)
	if len(bad) <= maxSectorsToSearch {
		bad = slices.DeleteFunc(bad, func(i int) bool { return correctOneByte(sectors[i], p.hashes[i]) })
		bad = p.rebuildLoneOnes(sectors, bad) // One may now be the only bad sector of its stripe.
	}
	return mended, wereBad, len(bad)
}

// rebuildLoneOnes restores each bad sector that is the only one of its stripe, and returns the rest.
func (p *parity) rebuildLoneOnes(sectors [][]byte, bad []int) []int {
	badInStripe := make([]int, len(p.stripes))
	for _, i := range bad {
		badInStripe[i%p.width]++
	}
	return slices.DeleteFunc(bad, func(i int) bool { return badInStripe[i%p.width] == 1 && p.rebuild(sectors, i) })
}

// rebuild restores a sector from its stripe, if the stripe and its other sectors are intact.
func (p *parity) rebuild(sectors [][]byte, i int) bool {
	sector := slices.Clone(p.stripes[i%p.width])
	for other := i % p.width; other < len(sectors); other += p.width {
		if other != i {
			subtle.XORBytes(sector, sector, sectors[other])
		}
	}
	sector = sector[:len(sectors[i])]
	if xxhash.Sum64(sector) != p.hashes[i] {
		return false
	}
	copy(sectors[i], sector)
	return true
}

// correctOneByte tries 2^20 changes against a hash of 64 bits, so about one search in 2^44 accepts a
// wrong one. Pebble's own CRC, which is independent, would then have to pass too.
func correctOneByte(sector []byte, hash uint64) bool {
	var before xxhash.Digest
	before.Reset()
	for at, original := range sector {
		for value := range 256 {
			sector[at] = byte(value)
			whole := before
			_, _ = whole.Write(sector[at:]) // It never fails.
			if whole.Sum64() == hash {
				return true
			}
		}
		sector[at] = original
		_, _ = before.Write(sector[at : at+1])
	}
	return false
}
