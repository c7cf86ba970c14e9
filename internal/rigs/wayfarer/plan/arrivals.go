package plan

import (
	"iter"
	"time"
)

// Arrivals yields the times at which trips are due: in a closed loop only the first ones.
func (p *Planner) Arrivals() iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		w := p.w
		if w.ClosedTrips > 0 {
			for i := range w.ClosedTrips {
				if !yield(time.Duration(float64(w.Warmup) * float64(i) / float64(w.ClosedTrips))) {
					return
				}
			}
			return
		}
		// The process has no memory, so it may start afresh wherever the rate changes.
		d := p.seed.Fork(forArrivals)
		for from := time.Duration(0); from < w.Duration; {
			rate, until := p.rate(from)
			for at := from.Seconds() + d.Exponential()/rate; at < until.Seconds(); at += d.Exponential() / rate {
				if !yield(time.Duration(at * 1e9)) {
					return
				}
			}
			from = until
		}
	}
}

// rate returns the trips a second at a time, and until when that holds.
func (p *Planner) rate(at time.Duration) (rate float64, until time.Duration) {
	rate, until = p.w.TripsPerS(), p.w.Duration
	for _, b := range p.w.Bursts {
		if at < b.At {
			until = min(until, b.At)
		} else if at < b.At+b.For {
			rate, until = rate*b.Times, min(until, b.At+b.For)
		}
	}
	return rate, until
}
