package storage

// A snapshot is of use only while its group's later entries are kept. But nothing bounds how long a follower takes
// to pull one. So the log has a ceiling, at which such a group must let its entries go.

// A Need says for how long a group's replica may need its entries.
type Need uint8

// The needs.
const (
	// Brief lasts until the state has been flushed.
	Brief Need = iota
	// FewForSnapshot and ManyForSnapshot last while a follower pulls. Few are worth carrying early.
	FewForSnapshot
	ManyForSnapshot
	// UntilMended cannot be given up.
	UntilMended
)

// SetNeed is Brief at first.
func (g *GroupLog) SetNeed(need Need) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.need = need
}

// NeedForSnapshot is the Need of a group that has logged so many bytes since its snapshot. Few fit under the ceiling twice.
func (g *GroupLog) NeedForSnapshot(bytes int64) Need {
	if bytes <= g.log.options.Ceiling/4 {
		return FewForSnapshot
	}
	return ManyForSnapshot
}

// Overfills reports whether the log is at its ceiling, and cannot shrink while the group keeps the entries past an index.
func (g *GroupLog) Overfills(index uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.log
	return l.size() >= l.ceiling() && g.needsOldest(index)
}

// ceiling is higher beside a damaged replica, for which the log grows anyway.
func (l *Log) ceiling() int64 {
	for _, g := range l.groups {
		if g.need == UntilMended {
			return l.options.Ceiling + (carryAtRetentions-1)*l.options.Retention
		}
	}
	return l.options.Ceiling
}

// needsOldest reports whether the oldest segment has an entry of the group past an index.
func (g *GroupLog) needsOldest(index uint64) bool {
	n := g.countThrough(g.log.segments[0].number)
	return n > 0 && g.base.Index+uint64(n) > index
}
