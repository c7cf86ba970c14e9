package chores

import (
	"iter"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/waitlist"
	"intentledger/internal/server/wire"
)

// Each call to a provider that is down adds a claim in doubt, and an attempt that waits for it. So in an outage a
// partition grants that provider's claims only against credit, which calls earn by ending well. The same rule
// then lets the backlog through as fast as the provider takes it. journal/provider-outage.md has the reasons.
const (
	// An outage begins once so many of a partition's claims at a provider are in doubt, and its callers have
	// reported failedAhead more failures than commits. Doubts alone are no sign: dead workers and slow searches leave them too.
	outageDoubts, failedAhead = 128, 32
	// A failed call that is assumed leaves no doubt behind, and may be lost. So there it takes only this many more failures than commits.
	assumedAhead = 8
	// It is over once all who were refused have been due for this long.
	outageQuiet = 5 * time.Second

	// mostCredit bounds a burst of grants.
	mostCredit = 64
	// A call that takes this many times as long as usual has waited at the provider.
	slowCall = 1.5
	// Calls that are this far apart cannot be waiting for each other, so they show what is usual.
	loneCallGap = 500 * time.Millisecond
	// With no credit, one claim is granted now and then: after a probeShare of the time since the last commit.
	probeShare, leastProbeGap, mostProbeGap = 16, time.Second, 15 * time.Second

	// Refused callers come back to each shard at about this rate, which a backlog therefore drains at too.
	returnsPerS = 500
	// The ledger holds a claim for a wait of up to longestHeld. For a longer one its caller gets the refusal, and
	// can give its step back. The task then has no attempt, and leaves memory.
	leastPause, longestHeld = time.Second, 3 * time.Second
	// It holds them all at first, so that a short outage fails no step.
	allHeldFor = 10 * time.Second
	// No caller stays away for longer than this, nor for more than half of the outage so far.
	longestPause = 10 * time.Minute
)

// An outage lasts from a provider's failing until its backlog has gone.
type outage struct {
	began       time.Duration
	credit      float64
	grantedAt   time.Duration
	committedAt time.Duration
	usual       time.Duration // of a call
	refused     waitlist.List
}

func (o *outage) pause(now time.Duration) ledger.Pause {
	probeGap := min(max((now-o.committedAt)/probeShare, leastProbeGap), mostProbeGap)
	if o.credit >= 1 || now >= o.grantedAt+probeGap {
		return ledger.Pause{}
	}
	wait := max(o.refused.Wait(now), leastPause)
	return ledger.Pause{Ms: uint32(wait.Milliseconds()), Held: wait <= longestHeld || now < o.began+allHeldFor}
}

func (o *outage) earn(credit float64) { o.credit = min(o.credit+credit, mostCredit) }

// committed lets a prompt call bring two more, and two slow ones bring one. So the calls in flight double until the provider slows down.
func (o *outage) committed(now, took time.Duration) {
	if now-o.committedAt >= loneCallGap {
		o.usual = (o.usual + took) / 2
	}
	if o.committedAt = now; took.Seconds() <= slowCall*o.usual.Seconds() {
		o.earn(2)
	} else {
		o.earn(0.5)
	}
}

// callEnded follows a provider's health by a claim that has just ceased to be CLAIMED.
func (t *Tracker) callEnded(now time.Duration, l *link, c *ledger.ClaimView, took time.Duration) {
	switch {
	case jobFor(*c) != jobCheck:
		l.failed = max(l.failed-1, 0)
	case c.CallFailed:
		l.failed = min(l.failed+1, failedAhead)
		if l.outage == nil && l.failed == failedAhead && l.checks.Len()+1 >= outageDoubts {
			t.beginOutage(now, l, time.Duration(l.calls.usual.mean()*float64(time.Second)))
		}
		return
	default:
		return
	}
	switch {
	case l.outage == nil:
	case l.piled && took >= piledAfter:
		l.outage.committedAt = now
		l.outage.earn(1) // The provider keeps as many calls as it has, and gets no more.
	case c.State == v1.ClaimState_CLAIM_STATE_COMMITTED:
		l.outage.committed(now, took)
	default:
		l.outage.earn(1) // A decline is an answer, but shows no spare capacity.
	}
}

// doubtEnded is for a claim that has just ceased to be IN_DOUBT.
func (t *Tracker) doubtEnded(now time.Duration, l *link, c *ledger.ClaimView) {
	switch lost := c.Assumed && c.CallFailed; {
	case lost && l.outage == nil && l.failed >= assumedAhead:
		t.beginOutage(now, l, time.Duration(l.calls.usual.mean()*float64(time.Second)))
	case !lost && l.outage != nil:
		l.outage.earn(1) // Its call has ended at last.
	}
}

func (t *Tracker) beginOutage(now time.Duration, l *link, usual time.Duration) *outage {
	l.outage = &outage{began: now, grantedAt: now, committedAt: now, usual: usual}
	l.outage.refused.Join(now, 0, 0)
	t.outages++
	return l.outage
}

func (t *Tracker) endOutageIfOver(now time.Duration, l *link) {
	if l.outage != nil && !l.piled && l.outage.refused.EmptyFor(now) > outageQuiet {
		l.outage = nil
		t.outages--
	}
}

// outageAt is nil for most providers.
func (t *Tracker) outageAt(p Provider) *outage {
	if t.outages == 0 || t.links[p] == nil {
		return nil
	}
	return t.links[p].outage
}

// Pause says how long a provider's new claims must wait. It changes nothing.
func (t *Tracker) Pause(now time.Duration, p Provider) ledger.Pause {
	if o := t.outageAt(p); o != nil {
		return o.pause(now)
	}
	return ledger.Pause{}
}

// Granted takes note of a grant as soon as it is judged, since the next claim may be in the same entry.
func (t *Tracker) Granted(now time.Duration, p Provider) {
	if o := t.outageAt(p); o != nil {
		o.credit, o.grantedAt = max(o.credit-1, 0), now
	}
}

// Refused takes note of a caller who was given a Pause, at a shard that leads so many partitions.
func (t *Tracker) Refused(now time.Duration, p Provider, partitions int) {
	if o := t.outageAt(p); o != nil {
		o.refused.Join(now, time.Duration(max(partitions, 1))*time.Second/returnsPerS, min((now-o.began)/2, longestPause))
	}
}

// Outages yields each provider that has one, and how long it has lasted.
func (t *Tracker) Outages(now time.Duration) iter.Seq2[Provider, time.Duration] {
	return func(yield func(Provider, time.Duration) bool) {
		for _, l := range t.linkOrder {
			if l.outage != nil && !yield(l.provider, now-l.outage.began) {
				return
			}
		}
	}
}

// FailedCalls yields how many more of each provider's calls have lately failed than not, as long as so many are in doubt.
// A partition needs 128 for an outage, but their sum over all partitions shows a small service's too.
func (t *Tracker) FailedCalls() iter.Seq2[Provider, int] {
	return func(yield func(Provider, int) bool) {
		for _, l := range t.linkOrder {
			if failed := min(l.failed, l.checks.Len()); failed > 0 && !yield(l.provider, failed) {
				return
			}
		}
	}
}

// HandOverOutages describes them for a successor, which would otherwise grant every claim that has waited for it.
func (t *Tracker) HandOverOutages(now time.Duration) (all []*wire.Outage) {
	for p, lasted := range t.Outages(now) {
		o := t.links[p].outage
		all = append(all, &wire.Outage{
			Namespace: p.Namespace, Provider: p.Name, Credit: uint32(o.credit),
			LastedMs: uint64(lasted.Milliseconds()), WaitMs: uint64(o.refused.Wait(now).Milliseconds()), UsualMs: uint64(o.usual.Milliseconds()),
		})
	}
	return all
}

// InheritOutage carries on what HandOverOutages has described.
func (t *Tracker) InheritOutage(now time.Duration, from *wire.Outage) {
	const ms = time.Millisecond
	o := t.beginOutage(now, t.link(now, Provider{from.Namespace, from.Provider}), time.Duration(from.UsualMs)*ms)
	o.began, o.credit = now-time.Duration(from.LastedMs)*ms, float64(from.Credit)
	o.refused.Join(now, time.Duration(from.WaitMs)*ms, longestPause)
}
