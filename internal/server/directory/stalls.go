package directory

import (
	"slices"
	"time"

	"intentledger/internal/server/wire"
)

// A group that does not serve cannot move. Its move must not count against the limit of the node that it is to
// join, or it would keep other groups from being repaired. So the leader asks each group that has been moving for a while.
const askMovingEvery = 2 * time.Second

// A Stall is why a move does not end.
type Stall int

// The causes of a Stall.
const (
	DoesNotServe Stall = iota + 1
	CutOffFromJoiner
)

// A move is what the leader has found out about one.
type move struct {
	askAt   time.Duration
	asking  bool
	stalled bool
	// cutOffFrom is a member that the group's leader could not reach, although this node could.
	cutOffFrom uint64
}

func (m *Machine) watchMoves() {
	now := m.host.Now()
	if now < m.watchMovesAt {
		return
	}
	m.watchMovesAt = now + planEvery
	m.watchDisks()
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

// noteStall takes a leader's word that it cannot reach the member which is to join its group.
func (m *Machine) noteStall(s *wire.Sighting) {
	known := m.moves[s.GetStalledGroup()]
	switch {
	case m.host.Probe(s.Member):
		if !slices.Contains(m.absent, s.Member) {
			m.absent, m.planned = append(m.absent, s.Member), 0
		}
	case s.StalledGroup != nil && known != nil && known.cutOffFrom != s.Member:
		known.cutOffFrom, m.planned = s.Member, 0
	}
}

func (m *Machine) stalledGroups() map[uint32]Stall {
	stalls := map[uint32]Stall{}
	for group, known := range m.moves {
		if known.stalled {
			stalls[group] = DoesNotServe
		} else if known.cutOffFrom != 0 && known.cutOffFrom == m.state.Placements[group].Joining {
			stalls[group] = CutOffFromJoiner
		}
	}
	return stalls
}
