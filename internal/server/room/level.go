// Package room keeps a node's disk from filling up, and the node alive if it does.
// journal/full-disks.md has the reasons for its sizes.
package room

// Space is what is left on the data folder's file system, in bytes. The zero value is ample.
type Space struct {
	Free, Reserve int64
	// Refused says that a write has just found no room. Free shows neither a quota nor a lack of inodes.
	Refused bool
}

// Level says what a node gives up for lack of room. Each level includes those before it.
type Level uint8

// The levels. Peers send each other these numbers.
const (
	Ample  Level = iota
	Tight        // Below twice the reserve, the log is kept short.
	Short        // Below the reserve, no task begins.
	Scarce       // Below half of it, no step begins either.
	Levels
)

// After returns the level that follows l. A level is left only with some room to spare, since compactions make Free waver.
func (l Level) After(s Space) Level {
	below := func(level Level, limit int64) bool {
		if l >= level {
			limit += s.Reserve / 16
		}
		return s.Free < limit
	}
	switch {
	case s.Refused || below(Scarce, s.Reserve/2):
		return Scarce
	case below(Short, s.Reserve):
		return Short
	case below(Tight, 2*s.Reserve):
		return Tight
	}
	return Ample
}

// Census counts a group's members that answer, by level.
type Census [Levels]int

// OfMajority returns the level of the roomiest majority of so many members. A full disk that the group can do
// without then costs no more than a dead node.
func (c *Census) OfMajority(members int) (level Level) {
	needed := members/2 + 1
	for each, count := range c {
		if count > 0 && needed > 0 {
			level, needed = Level(each), needed-count
		}
	}
	return level
}
