package members

import (
	"slices"

	"intentledger/internal/server/wire"
)

// Fits reports whether a group can have a Config while the directory has a placement for it. If the
// newest of each do not fit, one of the two has gone back in time.
func Fits(c *wire.Config, p *wire.Placement) bool {
	inRange := p.Settled <= c.Plan && c.Plan <= p.Plan
	settledOnOthers := c.Plan == p.Plan && c.Settled && len(Without(c.Voters, p.Target)) > 0
	return inRange && !settledOnOthers && len(Without(Voters(c), p.Holders())) == 0
}

// RelistOf asks the directory to replace a placement with one that fits a Config.
func RelistOf(group uint32, c *wire.Config, seen *wire.Placement) *wire.Relist {
	return &wire.Relist{Group: group, Seen: seen, Plan: c.Plan, Voters: c.Voters, Outgoing: c.Outgoing}
}

// Relisted is that placement, still under the Config's own plan.
func Relisted(r *wire.Relist) *wire.Placement {
	return &wire.Placement{Target: slices.Clone(r.Voters), Leaving: Without(r.Outgoing, r.Voters), Plan: r.Plan, Settled: r.Plan - 1}
}
