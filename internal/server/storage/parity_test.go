package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// protect returns random bytes and their parity file, to which they were added in uneven pieces.
func protect(t *testing.T, size int, rng *rand.Rand) (data, stored []byte) {
	data = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rng.Uint32())}).Read(data)
	p := &parity{width: usualWidth}
	for rest := data; len(rest) > 0; {
		n := min(len(rest), rng.IntN(3*sectorSize))
		p.add(rest[:n])
		rest = rest[n:]
	}
	var file bytes.Buffer
	check(t, p.writeTo(&file))
	return data, file.Bytes()
}

func TestAParityMendsAnyShortRun(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		data, stored := protect(t, 1+rng.IntN(1<<rng.IntN(21)), rng)
		hurt := bytes.Clone(data)
		run := hurt[rng.IntN(len(hurt)):]
		for i := range run[:min(len(run), 1+rng.IntN((usualWidth-1)*sectorSize))] {
			run[i]++
		}
		mended, wereBad, stillBad := parseParity(stored).mend(hurt)
		if wereBad == 0 || stillBad != 0 || !bytes.Equal(mended, data) {
			t.Fatalf("of %d bytes, %d sectors were bad and %d still are", len(data), wereBad, stillBad)
		}
	}
}

func TestTwoBadSectorsOfAStripeAreMendedIfOneHasOneBadByte(t *testing.T) {
	data, stored := protect(t, 1<<20, rand.New(rand.NewPCG(1, 1)))
	for badBytes, wantBad := range map[int]int{1: 0, 2: 2} {
		hurt := bytes.Clone(data)
		clear(hurt[:sectorSize])
		for i := range badBytes {
			hurt[usualWidth*sectorSize+i] ^= 0x5a
		}
		want := map[int][]byte{0: data, 2: bytes.Clone(hurt)}[wantBad]
		mended, _, stillBad := parseParity(stored).mend(hurt)
		if stillBad != wantBad || !bytes.Equal(mended, want) {
			t.Errorf("with %d bad bytes, %d sectors are still bad, or others changed", badBytes, stillBad)
		}
	}
}

func TestADamagedParityNeverHarmsAFile(t *testing.T) {
	data, stored := protect(t, 5000, rand.New(rand.NewPCG(1, 1)))
	for at := range stored {
		flipped := bytes.Clone(stored)
		flipped[at] ^= 1 << (at % 8)
		for _, p := range []*parity{parseParity(flipped), parseParity(stored[:at])} {
			if p == nil {
				continue
			}
			mended, wereBad, _ := p.mend(bytes.Clone(data))
			if wereBad != 0 || !bytes.Equal(mended, data) {
				t.Fatalf("damage at %d of the parity changed the file", at)
			}
		}
	}
}

func BenchmarkParity(b *testing.B) {
	block := make([]byte, 8<<10+5)
	b.SetBytes(4096 * int64(len(block)))
	for b.Loop() {
		p := &parity{width: usualWidth}
		for range 4096 {
			p.add(block)
		}
	}
}
