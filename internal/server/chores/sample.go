package chores

import (
	"math"
	"time"

	"intentledger/internal/server/wire"
)

// A sample sums up latencies, in seconds.
type sample struct{ n, sum, squares float64 }

func (s *sample) observe(seconds float64) {
	s.n++
	s.sum += seconds
	s.squares += seconds * seconds
}

func (s sample) mean() float64 {
	if s.n == 0 {
		return 0
	}
	return s.sum / s.n
}

func (s sample) deviation() float64 {
	if s.n == 0 {
		return 0
	}
	return math.Sqrt(max(s.squares/s.n-s.mean()*s.mean(), 0))
}

func (s sample) encode() *wire.Latencies {
	return &wire.Latencies{Weight: uint64(1e3 * s.n), SumMs: uint64(1e3 * s.sum), SquaresMs: uint64(1e6 * s.squares)}
}

func decode(l *wire.Latencies) sample {
	return sample{float64(l.GetWeight()) / 1e3, float64(l.GetSumMs()) / 1e3, float64(l.GetSquaresMs()) / 1e6}
}

// A fading sample gives older latencies exponentially less weight.
type fading struct {
	sample
	at time.Duration
}

func (f *fading) add(now time.Duration, s sample, memorySeconds float64) {
	keep := math.Exp(-(now - f.at).Seconds() / memorySeconds)
	f.sample, f.at = sample{f.n*keep + s.n, f.sum*keep + s.sum, f.squares*keep + s.squares}, now
}
