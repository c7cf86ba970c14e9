package relay

import (
	"cmp"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/waitlist"
)

// A node sheds new work when its own queue is long. It cannot see one in the workers' machine or in the network. There
// attempts would outlast their first lease, and their renewals would make the queue longer. So a relay sheds too. See journal/relay.md.
const (
	// An answer is slow after the limit on silence, which its user raises for a long way.
	defaultSlowAfter = 300 * time.Millisecond
	judgeEvery       = 250 * time.Millisecond
	// The way is congested once most answers have been slow in so many periods in a row. A failover is over sooner.
	slowPeriods = 2
	// With fewer operations on their way, on average, it is not this relay's load that makes them slow.
	leastUnderWay = 512
	// New work is then let in at a share of the rate at which it gets through, a smaller one if the queue is long.
	leastShare, mostShare = 0.5, 0.9
	// That rate is remembered, and fades by this in each slow period. The door itself lowers what is seen of it.
	fullFades = 0.9
	// The limit rises in each other period, and ends after a calm. A starved relay has periods with no answers, which show nothing.
	risePerPeriod, calmAfter = 1.05, 5 * time.Second
	leastPerS                = 100
	// It may come in bursts of this part of a second's worth.
	burstsPerS = 20

	leastRetryAfter, mostRetryAfter = 50 * time.Millisecond, 30 * time.Second
)

// A Door lets in the new work of one uplink's workers. It refuses nothing that continues or ends an attempt.
type Door struct {
	slowAfter time.Duration

	mu                    sync.Mutex
	judgedAt              time.Time
	quick, slow           int           // Answers in this period to operations that cannot be parked.
	waited                time.Duration // For those, in all.
	opened, shed, slowRun int
	limiter               *rate.Limiter // Nil while the door is wide open.
	fullPerS              float64
	troubledAt            time.Time
	closedAt              time.Time
	back                  waitlist.List
}

// NewDoor takes the relay's limit on silence, or 0.
func NewDoor(silence time.Duration) *Door { return &Door{slowAfter: cmp.Or(silence, defaultSlowAfter)} }

// An Arrival is what a relay remembers of an operation.
type Arrival struct {
	at                   time.Time
	waits, opens, renews bool // It may be parked; it opens work; it is a Renew.
}

// ArrivalOf is for an operation that has come just now.
func ArrivalOf(op *v1.Op, now time.Time) Arrival {
	return Arrival{at: now, waits: op.WaitMs() > 0, opens: op.GetBegin() != nil || op.GetSetTask() != nil, renews: op.GetRenew() != nil}
}

// EndsWithItsWorker is false for what cannot be parked. A worker that dies just after it has sent a Mark or a Commit still wants that to land.
func (a Arrival) EndsWithItsWorker() bool { return a.waits }

// Admit returns nil, or the refusal that a node would give.
func (d *Door) Admit(a Arrival) *v1.Error {
	if !a.opens {
		return nil
	}
	now := a.at
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.judge(now); d.limiter == nil || d.limiter.AllowN(now, 1) {
		return nil
	}
	d.shed++
	// They are asked back at twice the rate of the door, so that some are always at hand.
	gap := time.Duration(float64(time.Second) / (2 * float64(d.limiter.Limit())))
	retryAfter := leastRetryAfter + d.back.Join(now.Sub(d.closedAt), gap, mostRetryAfter-leastRetryAfter)
	return &v1.Error{
		Code: uint32(connect.CodeResourceExhausted), Message: "the relay's machine or its network is overloaded, so it begins fewer attempts for now",
		Refusal: &v1.Refusal{RetryAfterMs: uint32(retryAfter.Milliseconds())},
	}
}

// Answered notes the result of an operation that was let in.
func (d *Door) Answered(a Arrival, res *v1.Result, now time.Time) {
	if connect.Code(res.GetError().GetCode()) == connect.CodeUnavailable { // An outage is no congestion.
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.judge(now); a.opens {
		d.opened++
	}
	if a.waits || a.renews {
		return
	}
	took := now.Sub(a.at)
	if d.waited += took; took > d.slowAfter {
		d.slow++
	} else {
		d.quick++
	}
}

// judge needs d.mu, and ends the period if that is due.
func (d *Door) judge(now time.Time) {
	period := now.Sub(d.judgedAt)
	if period < judgeEvery {
		return
	}
	openedPerS, congested := float64(d.opened)/period.Seconds(), d.slow > d.quick && d.waited >= leastUnderWay*period
	if d.slowRun++; !congested {
		d.slowRun = 0
	}
	if congested || d.shed > 0 {
		d.troubledAt = now
	}
	switch {
	case congested && (d.slowRun >= slowPeriods || d.limiter != nil):
		usual := d.waited / time.Duration(d.slow+d.quick)
		d.fullPerS = max(openedPerS, fullFades*d.fullPerS)
		d.limit(now, d.fullPerS*min(max(d.slowAfter.Seconds()/usual.Seconds(), leastShare), mostShare))
	case d.limiter == nil:
	case now.Sub(d.troubledAt) > calmAfter:
		d.limiter, d.fullPerS = nil, 0
	case d.slow+d.quick > 0:
		d.limit(now, min(risePerPeriod*float64(d.limiter.Limit()), max(2*openedPerS, float64(d.limiter.Limit()))))
	}
	d.judgedAt, d.quick, d.slow, d.waited, d.opened, d.shed = now, 0, 0, 0, 0, 0
}

func (d *Door) limit(now time.Time, perS float64) {
	if d.limiter == nil {
		d.limiter, d.closedAt, d.back = rate.NewLimiter(0, 0), now, waitlist.List{}
	}
	perS = max(perS, leastPerS)
	d.limiter.SetLimitAt(now, rate.Limit(perS))
	d.limiter.SetBurstAt(now, int(perS/burstsPerS))
}
