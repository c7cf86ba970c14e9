package directory

import (
	"math"
	"time"

	"intentledger/internal/common/release"
	"intentledger/internal/server/call"
	"intentledger/internal/server/wire"
)

// A member that knows a higher level than the cluster's says so again and again. Only the leader
// keeps that, and not for long: a member that is rolled back, or down, just stops saying it.
const (
	TellLevelEvery = 500 * time.Millisecond
	levelKnownFor  = 3 * TellLevelEvery
)

type knownLevel struct {
	level uint32
	at    time.Duration
}

// LevelOf is the cluster's level.
func LevelOf(d *wire.Directory) uint32 { return max(d.Level, release.FirstLevel) }

func (m *Machine) noteLevel(q *call.Request) {
	told := q.Command.GetKnownLevel()
	m.known[told.Member] = knownLevel{told.Level, m.host.Now()}
	if m.commonLevel(m.judged) > LevelOf(m.judged) {
		m.replica.Propose(q) // Judge raises it.
		return
	}
	q.Answer(&wire.Reply{})
}

func (m *Machine) raiseLevel(d *wire.Directory) { d.Level = max(d.Level, m.commonLevel(d)) }

// commonLevel is the highest that every member has lately said that it knows, or 0.
func (m *Machine) commonLevel(d *wire.Directory) uint32 {
	common := uint32(math.MaxUint32)
	for _, member := range d.Members {
		switch known := m.known[member.Id]; {
		case member.Removed:
		case m.host.Now()-known.at > levelKnownFor:
			return 0
		default:
			common = min(common, known.level)
		}
	}
	return common
}
