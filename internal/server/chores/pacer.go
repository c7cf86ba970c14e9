package chores

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

const (
	// The batches out may double, and grow by openingBatches more, in each rampStep. That
	// leaves time for THROTTLED and for the Trackers' reports to come in.
	rampStep = 100 * time.Millisecond

	// THROTTLED stops all starts for this long, doubling until the provider serves one.
	firstPause = 50 * time.Millisecond
	maxPause   = stormQuiet - time.Second // or the limiter would forget its cuts meanwhile

	// A provider that failed this many batches in a row is down. It gets one batch in each
	// probeGap until it serves one.
	downAfter = 32
	probeGap  = 200 * time.Millisecond

	// Every chore ends in a write to the ledger. A provider that answers at once would let thousands
	// queue there, ahead of all other work. So a provider's chores go out at most this fast.
	leastChoresPerS     = 5000
	choresPerSPartition = 400
	// They may go faster while the ledger has room to spare. They never go slower, even in an
	// overload, since they are what frees blocked tasks.
	spareChoresPerS = 12_000
	// When a provider has been down, each finding frees an attempt that claims again, just as the refused callers
	// come back. So that pace then starts low, and doubles so many times. See journal/provider-outage.md.
	returnDoublings, returnDoublesIn = 5, 2 * time.Second

	// max_checks_per_s may make up for this much lost time, since starts come only at ticks.
	rateSlack = 10 * time.Millisecond
)

// A pacer decides how soon batches may start, as the limiter decides how many may be out.
type pacer struct {
	rateAt   time.Duration // the next start under max_checks_per_s
	ledgerAt time.Duration // the next start that spares the ledger

	ledgerHasRoom bool
	wholePaceAt   time.Duration // See returnDoublings.

	stepAt           time.Duration
	peak, peakBefore int // batches out, in this rampStep and the last

	pauses    int
	resumeAt  time.Duration
	failures  int
	startedAt time.Duration
}

// mayStart reports whether a batch may start beside those that are out.
func (p *pacer) mayStart(now time.Duration, out int, s *v1.SetProviderRequest) bool {
	if since := now - p.stepAt; since >= rampStep {
		if since >= 2*rampStep {
			p.peak = 0
		}
		p.stepAt, p.peakBefore, p.peak = now, max(p.peak, out), out
	}
	tooSoon := now < p.resumeAt || now < p.ledgerAt || out >= 2*p.peakBefore+openingBatches ||
		p.failures >= downAfter && now < p.startedAt+probeGap
	overRate := s.MaxChecksPerS > 0 && now < p.rateAt
	return !overRate && (!tooSoon || s.StormControlOff)
}

// started counts a batch that mayStart has just allowed.
func (p *pacer) started(now time.Duration, out int, s *v1.SetProviderRequest) {
	if s.MaxChecksPerS > 0 {
		p.rateAt = max(p.rateAt, now-rateSlack) + time.Second/time.Duration(s.MaxChecksPerS)
	}
	p.peak, p.startedAt = max(p.peak, out+1), now
}

// handedOut counts the chores of a batch, whose findings will go to so many partitions.
func (p *pacer) handedOut(now time.Duration, chores, partitions int) {
	perS := max(leastChoresPerS, choresPerSPartition*partitions)
	if p.ledgerHasRoom {
		perS = max(perS, spareChoresPerS)
	}
	doublingsLeft := max(p.wholePaceAt-now+returnDoublesIn-1, 0) / returnDoublesIn
	p.ledgerAt = max(p.ledgerAt, now-rateSlack) + time.Duration(chores)*time.Second/time.Duration(perS>>doublingsLeft)
}

func (p *pacer) throttled(now time.Duration) {
	p.resumeAt = now + doubled(firstPause, p.pauses, maxPause)
	p.pauses++
}

func (p *pacer) served(now time.Duration) {
	if p.failures >= downAfter {
		p.wholePaceAt = now + returnDoublings*returnDoublesIn
	}
	p.pauses, p.failures = 0, 0
}

func (p *pacer) failed() { p.failures++ }
