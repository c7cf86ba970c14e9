package relay

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

func TestARenewalWaitsForTheBeatOnlyAsLongAsItsLeaseAllows(t *testing.T) {
	const ms = time.Millisecond
	now := time.Unix(1000, 0).Truncate(longestBeat).Add(ms)
	for _, c := range []struct {
		name             string
		leasesMs         []uint32
		sinceLast, waits time.Duration
	}{
		{"a usual lease", []uint32{5000}, 1600 * ms, 127 * ms},
		{"the default lease", []uint32{0}, 1600 * ms, 127 * ms},
		{"a short lease among long ones", []uint32{5000, 300, 0, 60_000}, time.Minute, 7 * ms},
		{"a short lease from an earlier stream", []uint32{60_000}, 75 * ms, 7 * ms},
		{"the first thing on a stream", nil, ms, 0},
	} {
		b := NewBeat(now.Add(-c.sinceLast))
		for _, lease := range c.leasesMs {
			if wait := b.Delay(&v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{LeaseMs: lease}}}, now); wait != 0 {
				t.Errorf("%s: a Begin waits %v", c.name, wait)
			}
		}
		if wait := b.Delay(&v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{}}}, now); wait != c.waits {
			t.Errorf("%s: the renewal waits %v, want %v", c.name, wait, c.waits)
		}
	}
}
