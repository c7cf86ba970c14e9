package client

import (
	"context"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client/internal/ready"
)

const (
	// futureTolerance is how far a claim's stamp may be ahead of this clock before one of them must be wrong.
	futureTolerance = 5 * time.Second
	// stampTolerance is how much older than its stamp a claim may seem with no wrong clock, as after a long poll.
	stampTolerance = time.Minute
)

// choreAges tells the age of the claims that one poll brought.
type choreAges struct {
	wallClock func() time.Time
	polled    time.Time         // When the poll was sent. It has a monotonic reading.
	byToken   map[string]uint64 // In ms, as the cluster gave them.
}

type choreAgesKey struct{}

func newChoreAges(wallClock func() time.Time, polled time.Time, chores []*v1.Chore) *choreAges {
	ages := &choreAges{wallClock: wallClock, polled: polled, byToken: make(map[string]uint64, len(chores))}
	for _, chore := range chores {
		ages.byToken[chore.Claim.GetToken()] = chore.AgeMs
	}
	return ages
}

// Age returns the greatest age that the claiming worker's clock, the cluster's and this one's
// suggest for a claim. Call it with the context of a Check. A check may repeat a call only while
// this is well within the key's lifetime, and never if the claim is SearchOnly.
func Age(ctx context.Context, c *Claim) time.Duration {
	ages, inCheck := ctx.Value(choreAgesKey{}).(*choreAges)
	if !inCheck {
		return ageByStamps(c, time.Now())
	}
	return ages.of(c)
}

func ageByStamps(c *Claim, now time.Time) time.Duration {
	return now.Sub(time.UnixMilli(c.ClaimedAtMs - int64(c.WorkerLagMs)))
}

func (a *choreAges) of(c *Claim) time.Duration {
	byCluster := time.Duration(a.byToken[c.Token])*time.Millisecond + time.Since(a.polled)
	return max(byCluster, ageByStamps(c, a.wallClock()))
}

func (a *choreAges) stampedInFuture(c *Claim) bool {
	return time.UnixMilli(c.ClaimedAtMs).Sub(a.wallClock()) > futureTolerance
}

// forCheck returns a claim as a check should see it. One that was written by hand may go by
// ClaimedAtMs alone, so it is shown a stamp that makes the claim look no younger than it is.
func (a *choreAges) forCheck(c *Claim, p *Provider) *Claim {
	shown := c.CloneVT()
	if c.Part.GetStated() { // As in its grant: a repeat of a refund of 80 from 300 must send 80, and not the 220 that remain.
		shown.Amount = c.Part.Amount
	}
	shown.SearchOnly = c.SearchOnly || c.AmountUnknown || c.RequestUnknown || a.stampedInFuture(c)
	if p.CheckBatch == nil && ready.Is(p.Check) {
		return shown
	}
	earliest := a.wallClock().Add(-a.of(c))
	switch {
	case shown.SearchOnly:
		shown.ClaimedAtMs, shown.WorkerLagMs = 0, 0
	case time.UnixMilli(c.ClaimedAtMs).Sub(earliest) > stampTolerance:
		shown.ClaimedAtMs, shown.WorkerLagMs = earliest.UnixMilli(), 0
	}
	return shown
}
