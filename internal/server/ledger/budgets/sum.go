package budgets

import (
	"math"
	"math/bits"
)

// A Sum has 128 bits, because actual amounts and fees are recorded whatever their size.
type Sum struct{ hi, lo uint64 }

// SumOf takes a negative amount too.
func SumOf(n int64) Sum { return Sum{uint64(n >> 63), uint64(n)} }

// Add adds another sum to s.
func (s *Sum) Add(other Sum) {
	var carry uint64
	s.lo, carry = bits.Add64(s.lo, other.lo, 0)
	s.hi += other.hi + carry
}

// Shown is for a sum that is not negative. It stops at the highest int64.
func (s Sum) Shown() int64 {
	if s.hi != 0 {
		return math.MaxInt64
	}
	return int64(min(s.lo, math.MaxInt64))
}

// Signed is Shown for a sum that may be negative. It stops at the lowest int64 too.
func (s Sum) Signed() int64 {
	switch {
	case int64(s.hi) >= 0:
		return s.Shown()
	case s == SumOf(int64(s.lo)):
		return int64(s.lo)
	}
	return math.MinInt64
}
