package report

import (
	"math"
	"slices"
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// Forever is the wait of what never got through. A histogram holds it as its top value.
	Forever = (1 << 36) * time.Microsecond
	// Infinite stands for Forever in a report, since JSON has no infinity.
	Infinite = 1e308

	// WindowLength is how long before and after an event its waits are summed up.
	WindowLength = 30 * time.Second
)

// In gives a duration in a unit, to three decimals.
func In(unit, d time.Duration) float64 {
	if d >= Forever {
		return Infinite
	}
	return math.Round(1000*float64(d)/float64(unit)) / 1000
}

type histogram struct{ *hdr.Histogram }

func newHistogram(digits int) histogram { return histogram{hdr.New(1, Forever.Microseconds(), digits)} }

func (h histogram) add(d time.Duration) {
	if err := h.RecordValue(min(max(d, 0), Forever).Microseconds()); err != nil {
		panic(err)
	}
}

func (h histogram) waits() Waits {
	n := h.TotalCount()
	if n == 0 {
		return Waits{}
	}
	ms := func(us int64) float64 { return In(time.Millisecond, time.Duration(us)*time.Microsecond) }
	return Waits{ms(h.ValueAtPercentile(50)), ms(h.ValueAtPercentile(99)), ms(h.ValueAtPercentile(99.9)), ms(h.Max()), n, h}
}

// WaitsOf summarizes a list of durations.
func WaitsOf(list []time.Duration) Waits {
	h := newHistogram(3)
	for _, d := range list {
		h.add(d)
	}
	return h.waits()
}

// The two waits of new work.
const (
	atLedger = iota
	atProvider
)

type pair [2]histogram

func newPair(digits int) pair { return pair{newHistogram(digits), newHistogram(digits)} }

// Wait is how long an effect waited, with the times at which the longest part of that began
// and ended. They place it in the series and the events' windows, so that an effect counts
// when it was held up, however long its step thought before or after.
type Wait struct{ For, From, To time.Duration }

// Sample is one effect.
type Sample struct {
	Ledger, Provider Wait
	Called           bool // otherwise it has no provider wait
}

// Meter collects waits. It is safe for concurrent use.
type Meter struct {
	mu                       sync.Mutex
	warmup                   time.Duration
	shapes, seconds          []pair
	begun                    []histogram // the ledger's wait, by the second in which it began
	late                     []histogram // the generator's lateness, by the second in which the trip was due
	retries, reads, lateness histogram
	windows                  []window // by time
}

type window struct {
	event *Event
	from  time.Duration
	pair
}

// NewMeter leaves work due before warmup out of the totals.
func NewMeter(shapes int, warmup time.Duration) *Meter {
	m := &Meter{warmup: warmup, retries: newHistogram(3), reads: newHistogram(3), lateness: newHistogram(3)}
	for range shapes {
		m.shapes = append(m.shapes, newPair(3))
	}
	return m
}

// Attempt adds the effects of one attempt.
func (m *Meter) Attempt(shape int, first bool, due time.Duration, samples []Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range samples {
		if !first {
			if due >= m.warmup {
				m.retries.add(s.Ledger.For)
			}
			continue
		}
		m.newWork(atLedger, shape, due, s.Ledger)
		inSecond(&m.begun, int(s.Ledger.From/time.Second)).add(s.Ledger.For)
		if s.Called {
			m.newWork(atProvider, shape, due, s.Provider)
		}
	}
}

func (m *Meter) newWork(where, shape int, due time.Duration, w Wait) {
	if due >= m.warmup {
		m.shapes[shape][where].add(w.For)
	}
	m.second(int(w.To / time.Second))[where].add(w.For)
	for _, window := range slices.Backward(m.windows) {
		if window.from+WindowLength <= w.From {
			break
		}
		if window.from <= w.To {
			window.pair[where].add(w.For)
		}
	}
}

func (m *Meter) second(i int) pair {
	for len(m.seconds) <= i {
		m.seconds = append(m.seconds, newPair(2))
	}
	return m.seconds[i]
}

func inSecond(series *[]histogram, second int) histogram {
	for len(*series) <= second {
		*series = append(*series, newHistogram(2))
	}
	return (*series)[second]
}

// Read adds the wait of a read.
func (m *Meter) Read(due, wait time.Duration) { m.add(m.reads, due, wait) }

// Arrival adds how late the generator started a trip.
func (m *Meter) Arrival(due, late time.Duration) {
	m.add(m.lateness, due, late)
	m.mu.Lock()
	defer m.mu.Unlock()
	inSecond(&m.late, int(due/time.Second)).add(late)
}

func (m *Meter) add(h histogram, due, d time.Duration) {
	if due >= m.warmup {
		m.mu.Lock()
		defer m.mu.Unlock()
		h.add(d)
	}
}

// Watch adds an event that is about to happen.
func (m *Meter) Watch(e *Event, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.windows = append(m.windows, window{e, now, newPair(2)})
}

// Recent returns new work's ledger wait in the seconds from first up to last.
func (m *Meter) Recent(first, last int) Waits {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.merge(atLedger, first, last)
}

func (m *Meter) merge(where, first, last int) Waits {
	sum := newHistogram(2)
	for i := max(first, 0); i < last; i++ {
		sum.Merge(m.second(i)[where].Histogram)
	}
	return sum.waits()
}

// Fill writes the waits and events into a report, whose Series must have its seconds.
func (m *Meter) Fill(r *Report, shapeNames, gates []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r.Shapes, r.Events = map[string]Shape{}, []*Event{}
	all := newPair(3)
	for i, p := range m.shapes {
		all[atLedger].Merge(p[atLedger].Histogram)
		all[atProvider].Merge(p[atProvider].Histogram)
		r.Shapes[shapeNames[i]] = Shape{gates[i], p[atLedger].waits(), p[atProvider].waits()}
	}
	r.LedgerWait, r.ProviderWait = all[atLedger].waits(), all[atProvider].waits()
	r.RetryLedgerWait, r.ReadWait = m.retries.waits(), m.reads.waits()
	r.Generator.Lateness = m.lateness.waits()
	for i := range r.Series {
		r.Series[i].LedgerWait, r.Series[i].ProviderWait = m.second(i)[atLedger].waits(), m.second(i)[atProvider].waits()
		r.Series[i].BegunWait, r.Series[i].Lateness = inSecond(&m.begun, i).waits(), inSecond(&m.late, i).waits()
	}
	for _, w := range m.windows {
		e, first, last := w.event, int((w.from-WindowLength)/time.Second), int(w.from/time.Second)
		e.LedgerWaitPrior, e.ProviderWaitPrior = m.merge(atLedger, first, last), m.merge(atProvider, first, last)
		e.LedgerWaitNext = w.pair[atLedger].waits()
		e.ProviderWaitNext = w.pair[atProvider].waits()
		r.Events = append(r.Events, e)
	}
	r.explainTails()
	r.encodeHistograms()
}
