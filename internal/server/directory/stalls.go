package directory

import "time"

// A group that does not serve cannot move. Its move must not count against the limit of the node that it is to
// join, or it would keep other groups from being repaired. So the leader asks each group that has been moving for a while.
const askMovingEvery = 2 * time.Second

// A move is what the leader has found out about one.
type move struct {
	askAt   time.Duration
	asking  bool
	stalled bool
}

func (m *Machine) watchMoves() {
	now := m.host.Now()
	if now < m.watchMovesAt {
		return
	}
	m.watchMovesAt = now + planEvery
	for i, placement := range m.state.Placements {
		group := uint32(i)
		switch known := m.moves[group]; {
		case !placement.Moving():
			delete(m.moves, group)
		case known == nil:
			m.moves[group] = &move{askAt: now + askMovingEvery}
		case !known.asking && now >= known.askAt:
			known.asking, known.askAt = true, now+askMovingEvery
			m.host.Serves(group, func(serves bool) {
				if known.stalled == serves {
					m.planned = 0
				}
				known.asking, known.stalled = false, !serves
			})
		}
	}
}

func (m *Machine) stalledGroups() (groups []uint32) {
	for group, known := range m.moves {
		if known.stalled {
			groups = append(groups, group)
		}
	}
	return groups
}
