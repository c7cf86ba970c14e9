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

// Current reports whether a committed Config, with the later ones in some logs, has got as far as the last move
// that the directory has seen finished. c may be nil.
func Current(c *wire.Config, pending []*wire.Config, p *wire.Placement) bool {
	settles := func(c *wire.Config) bool { return c.GetPlan() == p.Settled && c.GetSettled() }
	return c.GetPlan() > p.Settled || settles(c) || slices.ContainsFunc(pending, settles)
}

// Suits is Fits for a group that may have been copied in the middle of a move. Its next leader may need
// any of its joiners, and nobody is vouched for under a Config that is not Current.
func Suits(c *wire.Config, pending []*wire.Config, p *wire.Placement) bool {
	return Fits(c, p) && Current(c, pending, p) && len(Without(joiners(c, pending), p.Holders())) == 0
}

// joiners lists a Config's learners, and the voters of the later ones.
func joiners(c *wire.Config, pending []*wire.Config) []uint64 {
	ids := learners(c)
	for _, later := range pending {
		ids = Union(ids, Voters(later))
	}
	return ids
}

// Excused lists the removed voters of a Config, if the group has no majority without them. It then goes by a
// majority of the others, of whom each set of voters needs one.
//
// A replica that has only missed those removals must not do so. But a member can be removed only while it holds
// nothing, so a placement lists it only once a search has found that the group has no later Config.
func Excused(c *wire.Config, p *wire.Placement, removed func(uint64) bool) []uint64 {
	if !slices.ContainsFunc(c.Voters, removed) && !slices.ContainsFunc(c.Outgoing, removed) || !Fits(c, p) {
		return nil
	}
	allRemoved := func(voters []uint64) bool { return len(voters) > 0 && countLeft(voters, removed) == 0 }
	if allRemoved(c.Voters) || allRemoved(c.Outgoing) || !LacksMajority(c, removed) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(Voters(c)), func(id uint64) bool { return !removed(id) })
}

// LacksMajority reports whether a Config has no majority without its removed voters.
func LacksMajority(c *wire.Config, removed func(uint64) bool) bool {
	lacks := func(voters []uint64) bool { return len(voters) > 0 && countLeft(voters, removed) <= len(voters)/2 }
	return lacks(c.Voters) || lacks(c.Outgoing)
}

func countLeft(voters []uint64, removed func(uint64) bool) int {
	return len(slices.DeleteFunc(slices.Clone(voters), removed))
}

// RelistOf asks the directory to replace a placement with one that suits a Config. Its joiners are listed as leaving.
func RelistOf(group uint32, c *wire.Config, pending []*wire.Config, seen *wire.Placement) *wire.Relist {
	return &wire.Relist{Group: group, Seen: seen, Plan: c.Plan, Voters: c.Voters, Outgoing: Union(c.Outgoing, joiners(c, pending))}
}

// Relisted is that placement, still under the Config's own plan.
func Relisted(r *wire.Relist) *wire.Placement {
	return &wire.Placement{Target: slices.Clone(r.Voters), Leaving: Without(r.Outgoing, r.Voters), Plan: r.Plan, Settled: r.Plan - 1}
}
