package storage

import "slices"

// A group whose replica applies nothing, or sends a snapshot, would pin the oldest segment, and with it every other group's entries from
// there on. So its entries are carried to the end of the log, in records that a repair writes too:
//
//  1. Each is written again as a recordSupply, a part at each Compact. A crash here only leaves unused copies.
//  2. One frame then has a recordReset to the group's base, and a summary. After those, all its positions are
//     vacant and have copies, whichever segment the log is read from.
const (
	// carryBytes bound what one Compact reads while it holds the log.
	carryBytes = 4 << 20
	// Short of an expiry, many entries are carried once the log is this many times its retention. They may
	// be a retention's worth themselves, and would otherwise be carried without pause.
	carryAtRetentions = 4
)

// carrying is a group's part in that.
type carrying struct {
	need Need
	// carriedTo is the segment in which the present round of copies began. It is stale once that is the oldest.
	carriedTo uint32
}

// CarriedPast reports whether some group's entries have been copied to a later segment than one that EndSegment returned.
func (l *Log) CarriedPast(through uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.usedGroups(), func(id uint32) bool { return l.groups[id].carriedTo > through })
}

// carry goes on with a stuck group's entries, and reports whether it has none left in the oldest segment.
func (l *Log) carry(g *GroupLog) (done bool) {
	oldest := l.segments[0].number
	isDue := g.need == FewForSnapshot && l.size() >= l.options.Ceiling/2 ||
		oldest <= l.expiry.expireThrough || l.size()/carryAtRetentions >= l.options.Retention
	if g.need == Brief || !isDue {
		return false
	}
	if g.carriedTo <= oldest {
		g.carriedTo = l.active().number
	}
	if !g.copyEntries() {
		return false
	}
	g.touch(true).stage(recordReset, uint64(g.id), g.base.Index, g.base.Term)
	l.stageSummary() // At once, since the group's next append follows from it.
	for n := range g.locations {
		g.locations[n] = location{segment: g.carriedTo}
	}
	g.vacancies = true
	return true
}

// copyEntries reports whether each entry has a copy in carriedTo or later, or is missing. It stops at one that may
// be torn, which only its own segment can tell, and at one that cannot be read, which is for the scrub to report.
func (g *GroupLog) copyEntries() (done bool) {
	for i, room := g.base.Index+1, carryBytes; i <= g.lastIndex(); i++ {
		p := g.point(i)
		if g.elsewhere[p].segment >= g.carriedTo || g.isMissing(p) && !g.mayBeTorn(p) {
			continue
		}
		e, err := g.read(i)
		if err != nil || room <= 0 {
			return false
		}
		g.stageCopy(e)
		room -= entryHeaderSize + len(e.GetData())
	}
	return true
}
