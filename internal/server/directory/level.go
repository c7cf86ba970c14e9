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
	level     uint32
	since, at time.Duration // The first and the last time of an unbroken run of saying so.
}

// LevelOf is the cluster's level.
func LevelOf(d *wire.Directory) uint32 { return max(d.Level, release.FirstLevel) }

func (m *Machine) noteLevel(q *call.Request) {
	told := q.Command.GetKnownLevel()
	known, now := m.known[told.Member], m.host.Now()
	if known.level != told.Level || now-known.at > levelKnownFor {
		known.since = now
	}
	m.known[told.Member] = knownLevel{told.Level, known.since, now}
	if m.commonLevel(m.judged) > LevelOf(m.judged) {
		m.replica.Propose(q) // Judge raises it.
		return
	}
	q.Answer(&wire.Reply{})
}

func (m *Machine) raiseLevel(d *wire.Directory) { d.Level = max(d.Level, m.commonLevel(d)) }

// commonLevel is the highest that every member has lately said that it knows, or 0. Each must have said it
// since the last of them began to, or it may have gone down before that, to be rolled back.
func (m *Machine) commonLevel(d *wire.Directory) uint32 {
	now := m.host.Now()
	all := knownLevel{level: math.MaxUint32, at: now}
	for _, member := range d.Members {
		if known := m.known[member.Id]; !member.Removed {
			all = knownLevel{min(all.level, known.level), max(all.since, known.since), min(all.at, known.at)}
		}
	}
	if all.at < all.since || now-all.at > levelKnownFor {
		return 0
	}
	return all.level
}
