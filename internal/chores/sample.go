package chores

import (
	"math"
	"time"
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

// A fading sample gives older latencies exponentially less weight.
type fading struct {
	sample
	at time.Duration
}

func (f *fading) add(now time.Duration, s sample, memorySeconds float64) {
	keep := math.Exp(-(now - f.at).Seconds() / memorySeconds)
	f.sample, f.at = sample{f.n*keep + s.n, f.sum*keep + s.sum, f.squares*keep + s.squares}, now
}
