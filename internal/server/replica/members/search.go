package members

import (
	"maps"
	"slices"

	"intentledger/internal/server/wire"
)

// Search works out where a group is, from the reports of a replica and of a placement's holders.
// After a recovery those may be of different histories.
type Search struct {
	Placement *wire.Placement
	self      uint64
	reports   map[uint64]*wire.Report
}

// NewSearch begins with no report. The replica's own must be noted before any question is asked.
func NewSearch(self uint64, p *wire.Placement) *Search {
	return &Search{Placement: p, self: self, reports: map[uint64]*wire.Report{}}
}

// Note takes a member's latest report.
func (s *Search) Note(member uint64, report *wire.Report) { s.reports[member] = report }

// Unheard lists those of some members that have not reported.
func (s *Search) Unheard(ids []uint64) []uint64 {
	return Without(ids, slices.Collect(maps.Keys(s.reports)))
}

// Newest returns the committed Config of the latest plan, of those that the group can still have. It is
// not sure of that if the replica's own history overrules it, and some of its voters have not reported.
func (s *Search) Newest() (config *wire.Config, sure bool) {
	reporters := Union([]uint64{s.self}, slices.Sorted(maps.Keys(s.reports))) // The first wins a tie.
	best := s.reports[slices.MaxFunc(reporters, func(a, b uint64) int { return slices.Compare(s.rank(a), s.rank(b)) })]
	return best.Config, !overrules(s.reports[s.self], best) || len(s.Unheard(Voters(best.Config))) == 0
}

// Pending lists the Configs in any reporter's log that can follow a committed one.
func (s *Search) Pending(committed *wire.Config) (pending []*wire.Config) {
	for _, id := range slices.Sorted(maps.Keys(s.reports)) {
		if report := s.reports[id]; !s.givenUp(report) {
			pending = append(pending, report.Pending...)
		}
	}
	return slices.DeleteFunc(pending, func(c *wire.Config) bool { return Overtaken(c, committed) })
}

// rank prefers, of two Configs of one plan, one that fits. An earlier release could issue a plan twice.
func (s *Search) rank(member uint64) []uint64 {
	switch c := s.reports[member].Config; {
	case c.GetPlan() == 0 || s.givenUp(s.reports[member]):
		return nil
	case Fits(c, s.Placement):
		return []uint64{c.Plan, 1, c.Index}
	default:
		return []uint64{c.Plan, 0, c.Index}
	}
}

// givenUp reports whether one of a Config's own voters has gone on without it. That voter's log wins every election.
func (s *Search) givenUp(report *wire.Report) bool {
	return slices.ContainsFunc(Voters(report.Config), func(id uint64) bool { return overrules(s.reports[id], report) })
}

// Supplanted reports whether another sole voter has gone on from an older copy than the replica's.
func (s *Search) Supplanted() bool {
	for id, report := range s.reports {
		if slices.Equal(Voters(report.Config), []uint64{id}) && overrules(report, s.reports[s.self]) {
			return true
		}
	}
	return false
}

// A recovery skips far more terms than this, and elections never add so many.
const termsOfARecovery = 1 << 15

// HasLatestTerm reports whether no reporter's log ends in a later term than the replica's. A learner counts only if
// its log is from after a recovery. Otherwise it is merely ahead, and since it cannot campaign, nobody would.
func (s *Search) HasLatestTerm() bool {
	own := s.reports[s.self].GetLast().GetTerm()
	for id, report := range s.reports {
		term := report.GetLast().GetTerm()
		if term > own && (Votes(report.Config, id) || term-own > termsOfARecovery) {
			return false
		}
	}
	return true
}

// overrules reports whether a's log has a later term than b's, and yet has not heard of the plan that b has
// committed. Within one history that cannot be, since a leader has all that was committed before its term.
func overrules(a, b *wire.Report) bool {
	return a.GetLast().GetTerm() > b.GetLast().GetTerm() && latestPlan(a) < b.Config.GetPlan()
}

func latestPlan(report *wire.Report) uint64 {
	if n := len(report.Pending); n > 0 {
		return report.Pending[n-1].Plan
	}
	return report.Config.GetPlan()
}

// Dismissed reports whether the group has committed a Config without the replica that is later than
// any with it, and no older than the last move that the directory has seen finished.
func (s *Search) Dismissed() bool {
	own := s.reports[s.self]
	c, sure := s.Newest()
	current := Current(c, nil, s.Placement)
	settledWithIt := own.Config.GetPlan() == c.GetPlan() && own.Config.GetSettled() && has(own.Config, s.self)
	return sure && current && !has(c, s.self) && c.Plan >= latestPlan(own) && !settledWithIt
}

func has(c *wire.Config, id uint64) bool { return Votes(c, id) || Learns(c, id) }
