package relay

import (
	"cmp"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A worker's renewal goes to nearly every leader. So renewals wait for a beat that all workers share, and then take
// one packet to each. See journal/relay.md.
const (
	longestBeat = 128 * time.Millisecond
	// A renewal waits for at most this fraction of the worker's shortest lease,
	beatsPerLease = 32
	// and of the time since its last renewal. That covers the attempts that began on an earlier stream.
	beatsPerRenewal = 8
)

// A Beat is what one stream shows of its worker's leases.
type Beat struct {
	shortestLease time.Duration // 0 until a Begin has stated one.
	renewedAt     time.Time     // At first, when the stream began.
}

// NewBeat is for a stream that begins now.
func NewBeat(now time.Time) *Beat { return &Beat{renewedAt: now} }

// Delay notes an operation, and returns how long it should wait.
func (b *Beat) Delay(op *v1.Op, now time.Time) time.Duration {
	if lease := time.Duration(op.GetBegin().GetLeaseMs()) * time.Millisecond; lease > 0 {
		b.shortestLease = min(lease, cmp.Or(b.shortestLease, lease))
	}
	if op.GetRenew() == nil {
		return 0
	}
	bearable := min(cmp.Or(b.shortestLease/beatsPerLease, longestBeat), now.Sub(b.renewedAt)/beatsPerRenewal)
	b.renewedAt = now
	for period := longestBeat; period > time.Millisecond; period /= 2 { // The shorter beats fall on the longer.
		if period <= bearable {
			return now.Truncate(period).Add(period).Sub(now)
		}
	}
	return 0
}
