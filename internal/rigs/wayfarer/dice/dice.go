// Package dice gives random streams that are named instead of shared, so that what one
// agent draws never depends on when another ran.
package dice

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Dice is a SplitMix64 stream. A copy repeats the original's draws.
type Dice uint64

// Fork returns the independent stream that the labels name. It draws nothing from d.
func (d Dice) Fork(labels ...uint64) Dice {
	for _, label := range labels {
		d = Dice(d.Uint64() ^ label)
	}
	return Dice(d.Uint64())
}

// Uint64 draws 64 bits.
func (d *Dice) Uint64() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Float draws from [0, 1).
func (d *Dice) Float() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

// Chance is true with probability p.
func (d *Dice) Chance(p float64) bool { return d.Float() < p }

// Between draws a whole number from low to high, both included.
func (d *Dice) Between(low, high int) int {
	n, _ := bits.Mul64(d.Uint64(), uint64(high-low+1))
	return low + int(n)
}

// Exponential draws from the exponential distribution with mean 1.
func (d *Dice) Exponential() float64 { return -math.Log(1 - d.Float()) }

// Poisson draws a count with the given mean.
func (d *Dice) Poisson(mean float64) int {
	n := 0
	for mean > 0 {
		if mean -= d.Exponential(); mean > 0 {
			n++
		}
	}
	return n
}

// Weighted draws an index in proportion to its weight, never the index except (-1 for
// none). It returns except if nothing else has any weight.
func (d *Dice) Weighted(weights []float64, except int) int {
	total := 0.0
	for i, w := range weights {
		if i != except {
			total += w
		}
	}
	rest, picked := d.Float()*total, except
	for i, w := range weights {
		if i != except && w > 0 && rest >= 0 {
			picked, rest = i, rest-w
		}
	}
	return picked
}

// Pad extends b with random bytes until it is size long. A longer b stays as it is.
func (d *Dice) Pad(b []byte, size int) []byte {
	size = max(size, len(b))
	padded := append(make([]byte, 0, size+7), b...)
	for len(padded) < size {
		padded = binary.LittleEndian.AppendUint64(padded, d.Uint64())
	}
	return padded[:size]
}
